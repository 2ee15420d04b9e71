package observation

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

const (
	// mostSenders is how many senders' reports are read for an observation. Of more, no one explains a complaint.
	mostSenders = 4
	// unplayedMs is the shortest stretch of sound that counts as not played.
	unplayedMs = 2000
)

// senderAbsent observes a time in which the person got nothing, because all whom they had been taking in had left.
func (o *observer) senderAbsent() error {
	idle := o.self.when(o.Span, linked).without(o.self.when(o.Span, receives))
	empty := idle.longest()
	if empty.Length() >= noticedMs && o.isEpisode(empty) {
		// In an outage the tracks stay listed. The platform takes them away once their sender has gone.
		empty = idle.without(o.self.when(o.Span, listsTracks)).longest()
	}
	if empty.Length() < noticedMs {
		return nil
	}
	before := o.self.latestBy(empty.From+handOverMs, receives)
	if before == nil {
		return nil
	}
	senders := sendersIn(before, o.Participant)
	if len(senders) == 0 || len(senders) > mostSenders {
		return nil
	}
	stays, err := o.room.Stays(senders)
	if err != nil {
		return err
	}
	var names []string
	for _, sender := range senders {
		absence, name := absenceAfter(stays, sender, before.At.End)
		empty, names = empty.Intersect(absence), append(names, name)
	}
	// An old stay that never ended may be a crashed app's, or an encoder's that is still sending. Only the audience can tell.
	if empty.Length() >= noticedMs && slices.ContainsFunc(stays, func(s Stay) bool { return s.Open && s.From < empty.To }) {
		grid := window.Grid{Span: empty, From: senders}
		series, err := o.room.Grid(grid)
		if err != nil {
			return err
		}
		empty = times{empty}.without(takenIn(grid, series, func(s window.Stream) bool { return slices.Contains(senders, s.From) })).longest()
	}
	if empty.Length() >= noticedMs {
		// It has no side, as the relay may have thrown them out.
		o.note(verdict.SenderAbsent, empty, absentWords(names, empty), verdict.OfNoSound)
	}
	return nil
}

func listsTracks(r *account.Placed) bool { return len(r.Received) > 0 }

// isEpisode reports whether most of a span is one.
func (o *observer) isEpisode(span clock.Span) bool {
	return slices.ContainsFunc(episodesOf(o.verdict), func(e clock.Span) bool { return 2*e.Intersect(span).Length() > span.Length() })
}

// absenceAfter returns the time from the end of a participant's stay at a moment until their next, and their name.
// It is empty unless their app or the backend has told of that end, as silence may be a straggler's.
func absenceAfter(stays []Stay, participant string, t int64) (absence clock.Span, name string) {
	absence, name = clock.Always, participant
	for _, s := range stays {
		if s.Participant != participant {
			continue
		}
		switch {
		case s.From > t:
			absence.To = min(absence.To, s.From)
		case s.To <= t-overdueMs:
		case s.Open:
			return clock.Span{}, name
		default:
			absence.From, name = max(absence.From, s.To), cmp.Or(s.Name, name)
		}
	}
	if absence.From == clock.Always.From {
		return clock.Span{}, name
	}
	return absence, name
}

// witnesses reads the reports of the first few of some participants, but for one.
func (o *observer) witnesses(participants []string, but string) ([]person, error) {
	participants = slices.DeleteFunc(participants, func(p string) bool { return p == but })
	slices.Sort(participants)
	participants = slices.Compact(participants)
	return o.senders(participants[:min(len(participants), mostSenders)])
}

// senders reads the reports of a few participants, and of nobody if they are more.
func (o *observer) senders(participants []string) (senders []person, _ error) {
	if len(participants) == 0 || len(participants) > mostSenders {
		return nil, nil
	}
	accounts, err := o.room.Accounts(participants)
	for _, participant := range participants {
		senders = append(senders, personOf(participant, accounts, false))
	}
	return senders, err
}

func (o *observer) notPlayed() error {
	span := o.self.longest(o.Span, func(r *account.Placed) bool {
		for i := range r.Received {
			if t := &r.Received[i]; t.Unplayed.On() && t.Kind == report.Audio {
				return true
			}
		}
		return false
	})
	if span.Length() >= unplayedMs {
		o.blameAsJudged(o.note(verdict.NotPlayed, span, notPlayedWords(o.self, span), verdict.OfNoSound))
	}
	return nil
}

// sendersSide looks among the senders for what the person's own reports do not explain. It takes a round, so only a complaint starts it.
func (o *observer) sendersSide() error {
	// Words that were not recognised may mean either, unless an episode explains them.
	anything := o.complainsOf(verdict.OfOther) && o.verdict.Side == verdict.None
	open := func(c verdict.Complaint) bool { return (anything || o.complainsOf(c)) && o.answering(c) == nil }
	late, soundless := open(verdict.OfDelay), open(verdict.OfNoSound)
	if !late && !soundless {
		return nil
	}
	last := o.self.latestBy(o.Span.To, listsTracks)
	if last == nil {
		return nil
	}
	senders, err := o.senders(sendersIn(last, o.Participant))
	if err != nil {
		return err
	}
	var silent times
	if soundless {
		silent = o.silenceOf(senders)
	}
	for _, sender := range senders {
		if late {
			err = cmp.Or(err, o.delayOf(sender))
		}
		o.switchedOff(sender, microphone, silent, noticedMs, verdict.OfNoSound)
	}
	return err
}

// silenceOf returns when the person was there and had no voice to hear. With another voice, one muted sender is no reason for silence.
// A muted track may still bring packets, so a sender's word counts for the tracks that it lists, and arrival for the rest.
func (o *observer) silenceOf(senders []person) times {
	silent, reported := o.self.when(o.Span, anyReport), map[string]map[string]bool{}
	for _, sender := range senders {
		silent, reported[sender.participant] = silent.without(sender.when(o.Span, microphone.on)), sender.tracks(microphone)
	}
	return silent.without(o.self.when(o.Span, func(r *account.Placed) bool {
		return slices.ContainsFunc(r.Received, func(t report.Received) bool {
			return t.Kind == report.Audio && arrives(&t) && t.Expected() && !reported[t.From][t.Track]
		})
	}))
}
