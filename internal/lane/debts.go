package lane

import (
	"unsafe"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/ledger"
	"example.com/freezeframe/internal/lib/prefetch"
	"example.com/freezeframe/report"
)

// CountDebts adds what every session owes. When reports back up, all sessions owe and each ticket goes through
// them all, so this must stay cheap: of a steady session it reads two cache lines, which it asks for ahead.
func (l *Lane) CountDebts(d *ledger.Debts) {
	add := func(slot uint32) { d.Add(slot, l.Ledger(slot), l.roster.Stay(slot)) }
	if l.dormant != nil {
		for _, slot := range l.mayOweFrom(clock.Span{From: min(d.Ends.From, d.Open.From), To: d.Before()}) {
			add(slot)
		}
		return
	}
	const batch = 16
	behind, seats := d.Before()-report.DefaultDur, make([]int, 0, batch)
	for seat := 0; seat < len(l.frontiers); {
		for seats = seats[:0]; seat < len(l.frontiers) && len(seats) < batch; seat++ {
			if l.mayOwe(seat, behind) {
				s := &l.sessions[seat]
				prefetch.Front(s, unsafe.Offsetof(s.ledger)+unsafe.Offsetof(s.ledger.Ends)).Fetch()
				seats = append(seats, seat)
			}
		}
		for _, seat := range seats {
			if s := &l.sessions[seat]; s.steady && s.ledger.Unbroken() {
				d.AddSteady(s.slot, &s.ledger)
			} else {
				add(s.slot)
			}
		}
	}
	for slot := range l.unfinishedDeparted {
		add(slot)
	}
}

func (l *Lane) mayOwe(seat int, behind int64) bool {
	return l.frontiers[seat] < behind || l.irregular[seat]
}

func (l *Lane) unfinishedDeparted(yield func(slot uint32) bool) {
	for _, d := range l.departed.unfinished {
		if l.seats[d.slot] == unseated+d.number && !yield(d.slot) {
			return
		}
	}
}
