package summary

import (
	"slices"

	"example.com/freezeframe/internal/lane/clock"
)

// Withdraw takes all of one session's reports out of a set that is never stored. The function must Add each of them once more, as it was.
// The set then answers as if it had never had them, but still has their names, and its Ends and Covers do not shrink.
// Its reports must all end within a few minutes: a longer tally may have a second twice, and one of the two would go negative.
//
// What is cached of a kept set counts on a lane's intervals only ever growing. So each report must come back at the same placement,
// to this set or to another of the lane's. If one does not, the set must be let go.
func (s *Set) Withdraw(slot uint32, addAgain func()) {
	s.open.weight = -1
	addAgain()
	s.open.weight = 1
	// Intervals are unions, so nothing can be subtracted from them. All of the session's go instead.
	for _, list := range s.lists() {
		list.withdraw(slot)
	}
	s.open.instalments.startOver()
}

// LetGo undoes Keep. What was cached of the set is not used again.
func (s *Set) LetGo() { s.serial = 0 }

func (a *arrivals) remove(end int64) {
	second := secondOf(end)
	s, ms := &a.seconds[a.places[second]], uint16(end-second*1000)
	if s.many != nil {
		s.many.pages[ms/32]--
		s.many.at[ms/32][ms%32]--
	} else {
		at := slices.Index(s.few, ms)
		s.few = slices.Delete(s.few, at, at+1)
	}
	s.reports, a.reports = s.reports-1, a.reports-1
}

// withdraw takes out a session's intervals. They keep their places until they are half of all, since moving one means finding its link.
func (l *Intervals) withdraw(slot uint32) {
	if int(slot) >= len(l.Newest) {
		return
	}
	for at := l.Newest[slot]; at != 0; at = l.Previous[at-1] {
		l.All[at-1] = Interval{From: clock.Always.To}
		l.withdrawn++
	}
	// Without latest, an interval may go unjoined. That costs space, and changes no answer.
	l.Newest[slot], l.latest = 0, nil
	if 2*l.withdrawn > len(l.All) {
		l.compact()
	}
}

// compact drops the withdrawn intervals. A session's are listed from its oldest to its newest, so its chain can be made again in one pass.
func (l *Intervals) compact() {
	l.All = slices.DeleteFunc(l.All, func(s Interval) bool { return s.From == clock.Always.To })
	l.Previous, l.withdrawn = l.Previous[:len(l.All)], 0
	for i := range l.All {
		l.Newest[l.All[i].Slot] = 0
	}
	for i := range l.All {
		newest := &l.Newest[l.All[i].Slot]
		l.Previous[i], *newest = *newest, uint32(i)+1
	}
}

// startOver has the next instalment be the first again, and hold all the tallies. An instalment cannot have negative amounts.
func (in *instalments) startOver() {
	for _, one := range in.changed {
		one.listed = false
	}
	in.made, in.changed = nil, in.changed[:0]
}
