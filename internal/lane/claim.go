package lane

import (
	"slices"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/votes"
	"example.com/freezeframe/internal/lane/watermark"
)

// VoteAs has the lane's new reports counted for their relays.
func (l *Lane) VoteAs(voter votes.Voter) { l.voter = voter }

// Claim returns what the lane's sessions owe their relays. It must directly follow Advance.
func (l *Lane) Claim(logTime watermark.LogTime) votes.Claim {
	c := votes.Claim{Watermark: l.watermark, Frontier: l.watermark, Unheard: clock.Always.To, Registered: l.registered}
	if l.watermark >= logTime.Horizon() {
		c.Frontier = l.Watermark(watermark.LogTime{Now: clock.Always.To, Overdue: logTime.Overdue})
	}
	if l.registered <= logTime.Overdue {
		return c
	}
	for seat, irregular := range l.irregular {
		if !irregular || l.frontiers[seat] >= c.Unheard {
			continue
		}
		if s := &l.sessions[seat]; s.registered > logTime.Overdue && l.unheard(s) {
			c.Unheard = l.frontiers[seat]
		}
	}
	return c
}

// Unended reports whether any session has joined, and has neither ended nor left. It must directly follow Advance.
func (l *Lane) Unended() bool {
	for seat, frontier := range l.frontiers {
		if frontier <= l.logTime && (!l.irregular[seat] || l.sessions[seat].leftAt == 0) {
			return true
		}
	}
	return l.silent > 0
}

// Ahead returns, in order, the times within a span from which sessions owe their first report, if they were registered before then.
func (l *Lane) Ahead(within clock.Span) (joins []int64) {
	for seat, irregular := range l.irregular {
		if !irregular || !within.Contains(l.frontiers[seat]) {
			continue
		}
		s, from := &l.sessions[seat], l.frontiers[seat]
		if from > s.registered && l.unheard(s) && from <= l.roster.Stay(l.numberOf(uint32(seat))).JoinedAt {
			joins = append(joins, from)
		}
	}
	slices.Sort(joins)
	return slices.Clone(slices.Compact(joins))
}

// unheard reports whether a session has yet to say where it began. One that sends its newest reports first may have moved since.
func (l *Lane) unheard(s *session) bool {
	return s.ledger.Next() == 0 || l.voter.HoldsByAll() && !s.ledger.Has(0)
}
