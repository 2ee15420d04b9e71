package lane

import (
	"iter"

	"example.com/freezeframe/internal/diagnosis/relaysign"
	"example.com/freezeframe/internal/lane/ledger"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/report"
)

// This file serves only the tail of a log from before release 4.0.0. Those releases waited for less than today's does,
// and have served the watermarks that they reached. So over the tail a lane asks only for what they surely waited for too.

// forgivenLast, in ms, is the longest last report that any earlier release gave up once it had the session's left_at.
const forgivenLast = 900

// ForgiveDoubtfulDebts moves each frontier as far as any release can have put it. It must precede the Advance of a tick.
func (l *Lane) ForgiveDoubtfulDebts() {
	for seat := range l.sessions {
		saved, stay := l.sessions[seat].ledger, *l.roster.Stay(l.numberOf(uint32(seat)))
		saved.Dur = report.DefaultDur // so that dropped seqs count for all that they may have lasted
		if stay.LeftAt != 0 {
			stay.LeftAt -= forgivenLast + saved.Tip.End - saved.Tip.Reach
		}
		furthest := saved.Frontier(&stay)
		if saved.Gaps() == 0 && saved.Tip.First == 0 && saved.Next() > 1 {
			furthest = max(furthest, saved.Tip.Reach) // even if no exchange has confirmed the client's clock yet
		}
		l.moveFrontier(uint32(seat), max(l.frontiers[seat], furthest))
	}
}

// Claim is how far one session lets the watermark of the relay that it last named go.
type Claim struct {
	// Relay is empty if the session has named none, and so could be on any.
	Relay string
	Limit int64
	// Voteless says that its reports cast no vote, and Silent that it has sent none for the whole allowance.
	Voteless, Silent bool
}

// Claims returns those of the seated sessions that may owe reports.
func (l *Lane) Claims(logTime watermark.LogTime) iter.Seq[Claim] {
	return func(yield func(Claim) bool) {
		limit := l.Limit(logTime)
		if limit >= logTime.Horizon() {
			return
		}
		for seat := range l.frontiers {
			claim, owes := l.claimOf(seat, limit, logTime)
			if owes && !yield(claim) {
				return
			}
		}
	}
}

func (l *Lane) claimOf(seat int, laneLimit int64, logTime watermark.LogTime) (_ Claim, owes bool) {
	if l.frontiers[seat] == ledger.Settled {
		return Claim{}, false
	}
	s := l.seated(seat)
	if s.form == nil {
		return Claim{Limit: l.frontiers[seat]}, s.ledger.Next() == 0 && s.registered > logTime.Overdue
	}
	relay := s.form.outline.Shape.Relay
	claim := Claim{Relay: relay, Limit: laneLimit, Voteless: relay == "" || !relaysign.Votes(s.form.layout())}
	if s.heard > logTime.Overdue && s.ledger.Tip.End >= l.watermark {
		return claim, true
	}
	claim.Limit, claim.Silent = l.holdAt(seat).Limit(logTime), true
	return claim, relay != ""
}

// seated returns a copy of a seat's session, without waking a dormant lane.
func (l *Lane) seated(seat int) session {
	if l.dormant == nil {
		return l.sessions[seat]
	}
	r := l.dormant.read(uint32(seat))
	r.form = l.dormant.forms[r.layout]
	return r.session
}
