package observation

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

const (
	// mostSenders is how many senders' reports are read for an observation. Of more, no one explains a complaint.
	mostSenders = 4
	// slowRoundTripMs is the round trip above which people talk over each other.
	slowRoundTripMs = 1000
	// unplayedMs is the shortest stretch of sound that counts as not played.
	unplayedMs = 2000
)

// senderAbsent observes a time in which the person got nothing, because all whom they had been taking in had left.
func (o *observer) senderAbsent() error {
	empty := o.self.longest(o.Span, func(r *account.Placed) bool { return linked(r) && !receives(r) })
	if empty.Length() < noticedMs || o.isEpisode(empty) {
		return nil
	}
	if onAnotherDevice := o.self.ever(empty.Widen(-handOverMs/2, -handOverMs/2), receives); onAnotherDevice {
		return nil
	}
	before := o.self.latestBy(empty.From+handOverMs, receives)
	if before == nil {
		return nil
	}
	senders, err := o.senders(sendersIn(before, o.Participant))
	if err != nil || len(senders) == 0 {
		return err
	}
	for i := range senders {
		empty = empty.Intersect(senders[i].absenceAfter(before.At.End))
	}
	if empty.Length() >= noticedMs {
		// It has no side, as the relay may have thrown them out.
		o.note(verdict.SenderAbsent, empty, absentWords(senders, empty), verdict.OfNoSound)
	}
	return nil
}

// isEpisode reports whether most of a span is one. The rules have then read the senders, and found that there was something to receive.
func (o *observer) isEpisode(span clock.Span) bool {
	return slices.ContainsFunc(episodesOf(o.verdict), func(e clock.Span) bool { return 2*e.Intersect(span).Length() > span.Length() })
}

// absenceAfter returns the time from the end of the person's stay at a moment until their next.
// It is empty unless that stay ended with a last report, as silence may be a straggler's.
func (p *person) absenceAfter(t int64) clock.Span {
	absence := clock.Always
	for i := range p.accounts {
		switch a := &p.accounts[i]; {
		case a.Session.JoinedAt > t:
			absence.To = min(absence.To, a.Session.JoinedAt)
		case saidLast(a):
			absence.From = max(absence.From, extent(a).To)
		case extent(a).To > t-overdueMs:
			return clock.Span{}
		}
	}
	if absence.From < t-overdueMs {
		return clock.Span{}
	}
	return absence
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

func (o *observer) ownDelay() error {
	o.delayOf(o.self)
	return nil
}

func (o *observer) delayOf(p person) {
	// In an outage the round trip goes stale, so it counts only while the relay is heard.
	span := p.longest(o.Span, func(r *account.Placed) bool {
		return r.RTT.Int() > slowRoundTripMs && r.UnheardMs.Int() <= 0 && (len(r.Received) == 0 || receives(r))
	})
	least := int64(lastingMs)
	if o.complainsOf(verdict.OfDelay) {
		least = noticedMs
	}
	if span.Length() < least {
		return
	}
	var trips []int64
	for _, a := range p.accounts {
		for i := range a.Reports {
			if r := &a.Reports[i]; r.Interval().Overlaps(span) && r.RTT.Int() > slowRoundTripMs {
				trips = append(trips, r.RTT.Int())
			}
		}
	}
	slices.Sort(trips)
	o.note(verdict.Delay, span, delayWords(p, trips[len(trips)/2], span), verdict.OfDelay)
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
	last := o.self.latestBy(o.Span.To, func(r *account.Placed) bool { return len(r.Received) > 0 })
	if last == nil {
		return nil
	}
	senders, err := o.senders(sendersIn(last, o.Participant))
	if err != nil {
		return err
	}
	for _, sender := range senders {
		if late {
			o.delayOf(sender)
		}
		if !soundless {
			continue
		}
		// With another voice to hear, one muted sender is no reason for silence.
		off := sender.longest(o.Span, microphone.off)
		spoke := func(other person) bool {
			return other.ever(off, microphone.on) && other.participant != sender.participant
		}
		if !slices.ContainsFunc(senders, spoke) {
			o.switchedOff(sender, microphone, noticedMs, verdict.OfNoSound)
		}
	}
	return nil
}
