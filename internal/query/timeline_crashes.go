package query

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
)

// mostRejoinedMs bounds the reports of the senders who are read again. It is an hour of ten.
const mostRejoinedMs = 36_000_000

// followCrashes tells an estimate what neither its counts nor any one session's reports show of a sender whose app has died.
// It takes no round for a room that is being watched, and whose lost senders have each kept their session.
func (v *visit) followCrashes(s *sight) (err error) {
	if s.flooded || s.InventsTracks() {
		return nil
	}
	if q := s.RemovalQuery(&s.census); q != nil && s.extent.From < s.span.From {
		answer, err := v.ask.Ask(q)
		if err != nil {
			return err
		}
		s.NoteRemoval(q, answer)
	}
	s.Rejoined, err = v.rejoined(s)
	return err
}

// rejoined returns when the streams of the lost senders who began a session were off, as a verdict reads it.
// By itself, a new session excuses the seconds before it, in which the old one may still have been dead with its tracks on.
func (v *visit) rejoined(s *sight) (map[window.Stream][]clock.Span, error) {
	ends := timeline.SenderReads(v.grid)
	newcomers := slices.DeleteFunc(s.Senders(), func(sender string) bool {
		return !slices.ContainsFunc(s.senders, func(u timeline.Uplink) bool { return u.Participant == sender && ends.Contains(u.Joined) })
	})
	lost := s.lostDuring(s.span, newcomers)
	lost = lost[:min(int64(len(lost)), mostRejoinedMs/ends.Length())]
	if len(lost) == 0 {
		return nil, nil
	}
	answer, err := s.room.Round(rules.Question{People: lost, Ends: ends, Dispensable: true})
	if err != nil {
		return nil, err
	}
	offOf, off := episode.SourcesOf(answer.Accounts).Off, map[window.Stream][]clock.Span{}
	for i := range s.series {
		if err := outOfTime(v.ctx); err != nil {
			return nil, err
		}
		stream := s.series[i].Stream
		if _, known := off[stream]; !known && slices.Contains(lost, stream.From) {
			off[stream] = offOf(stream)
		}
	}
	return off, nil
}
