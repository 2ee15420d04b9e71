package episode

import (
	"maps"
	"slices"

	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// A session whose reports stop listing streams shows no loss. That is health only if its senders had stopped too.

// leftWithNothing returns the longest time in the span for which all that a connected session had been taking in was gone from its reports,
// if one of those senders went on sending.
func (q *Search) leftWithNothing(a *account.Account) ([]Unserved, error) {
	gone, before := longestWithNothing(a, q.Span)
	if gone.Intersect(q.Span).Length() <= connectMs {
		return nil, nil
	}
	var streams []window.Stream
	senders := map[string]bool{}
	for i := range before.Received {
		// An app that only watches may drop its pictures by choice, as it does in the background.
		wanted := func(t *report.Received) bool { return t.Kind == report.Audio || sends(a) }
		if t := &before.Received[i]; symptom.Watched(t, before.Hidden.On()) && wanted(t) && t.From != q.Person && len(streams) < mostSentTracks {
			streams, senders[t.From] = append(streams, streamOf(t)), true
		}
	}
	if err := q.read(slices.Sorted(maps.Keys(senders)), q.Reads); err != nil {
		return nil, err
	}
	for _, stream := range streams {
		if from := q.Senders[stream.From]; from.sendsLike(stream).Overlap(gone.Intersect(q.Span)) > connectMs {
			u := Unserved{Span: gone, Session: &a.Session, Relay: before.Relay, Missed: true, Unforwarded: from.strandedAt(gone)}
			// An app that sends may have a connection for each way, and give up one.
			u.Unattached = sends(a)
			u.mayBeByChoice = !u.Unattached && from.sendingOf(stream).on.Overlap(gone) > connectMs
			return []Unserved{u}, nil
		}
	}
	return nil, nil
}

// longestWithNothing returns the run of reports that list no stream and have a connection, of which most lies in a span, and the last report before it that lists any.
func longestWithNothing(a *account.Account, span clock.Span) (longest clock.Span, before *account.Placed) {
	var run clock.Span
	var playing *account.Placed
	for i := range a.Reports {
		switch r := &a.Reports[i]; {
		case len(r.Received) > 0:
			playing, run = r, clock.Span{}
		case playing == nil || !showsLink(r):
			run = clock.Span{}
		default:
			if run = run.Cover(r.Interval()); run.Intersect(span).Length() > longest.Intersect(span).Length() {
				longest, before = run, playing
			}
		}
	}
	return longest, before
}

// sendsLike returns when the sender had a track of a stream's kind on and in use. A sender who reloads comes back with other ids.
func (s *Sender) sendsLike(stream window.Stream) spans {
	return s.sendingOf(window.Stream{From: stream.From, Kind: stream.Kind}).on
}

func (s *Sender) strandedAt(span clock.Span) *Stranded {
	a := s.SessionAt(span)
	return &Stranded{Session: &a.Session, Relay: linkOf(a, span, true).Relay}
}
