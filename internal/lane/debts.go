package lane

import (
	"math/bits"
	"slices"
	"strings"
	"sync"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/ledger"
	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/report"
)

// Clients gather healthy reports, so nearly every session owes some, and each ticket of a storm counts them in every lane.
// A large lane that is asked therefore keeps its debtors in a form that does not grow with it. Saving a report only sets a bit
// for its seat, and the next question moves those sessions.

const (
	// keptDebtorsFrom is the size of the lanes whose debtors are worth keeping between questions.
	keptDebtorsFrom = 256
	// namedWithin is how many sessions, in order of id, are tried before all the awaited are offered to a Namer.
	namedWithin = 256
	// Once one session in commonFrom is awaited, the first few of them are among the lane's first by id, which the roster has at hand.
	commonFrom = 32
)

// debtors is the sessions of a lane that may owe reports.
type debtors struct {
	// mu is held by a reader of the lane. Whoever changes the lane has it alone.
	mu sync.Mutex
	of seatingPlan
	// changed has a bit for each seat that must be read again.
	changed    []uint64
	anyChanged bool

	// calendar has the steady sessions that are only seconds behind. recent has the same by seat, and owes nothing for other seats.
	calendar ledger.Calendar
	recent   []ledger.Steady
	// laggards were steady and further behind when the list was made. They are in order of id, and lagging has their places by slot.
	laggards []ledger.Steady
	lagging  map[uint32]int
	// others is the rest, and listed has their places by slot.
	others []debtor
	listed map[uint32]int
	// awaited is memory for one question's count of the others.
	awaited everyAwaited
}

// seatingPlan changes whenever a session that has no seat does, or seats are numbered anew.
type seatingPlan struct {
	roster      *roster.Roster
	departed    *departed
	count, void int
}

// debtor is a copy of all that its debts need of a session. It shares the ledger's lists.
type debtor struct {
	reach            clock.Span
	slot             uint32
	joinedAt, leftAt int64
	ledger           ledger.Ledger
}

// noteChange must follow every change of a seat.
func (l *Lane) noteChange(seat uint32) {
	if d := l.debtors.Load(); d != nil {
		d.anyChanged = true
		if word := int(seat / 64); word < len(d.changed) { // a newer seat is read anyway
			d.changed[word] |= 1 << (seat % 64)
		}
	}
}

// CountDebts adds what every session owes, and gives the namer at least the first of the awaited. It counts as a read.
func (l *Lane) CountDebts(sum *ledger.Debts, names ledger.Namer) {
	if l.dormant != nil || l.Len() < keptDebtorsFrom || len(l.sessions) > ledger.CalendarSessions {
		l.countEachDebtor(sum, names)
		return
	}
	if l.debtors.Load() == nil {
		l.debtors.CompareAndSwap(nil, new(debtors))
	}
	d := l.debtors.Load()
	d.mu.Lock()
	defer d.mu.Unlock()
	switch plan := (seatingPlan{l.roster, l.departed, l.departed.count, l.departed.void}); {
	case d.of != plan || !d.calendar.Serves(sum.Now):
		d.of = plan
		l.listDebtors(d, sum.Now)
	case d.anyChanged:
		l.updateDebtors(d)
	}
	d.countLaggards(sum, names)
	l.countOthers(d, sum, names)
	l.countRecent(d, sum, names)
}

func (l *Lane) countEachDebtor(sum *ledger.Debts, names ledger.Namer) {
	slots := l.MayOwe(sum.Before())
	if l.dormant != nil {
		slots = slices.Values(l.mayOweFrom(clock.Span{From: min(sum.Ends.From, sum.Open.From), To: sum.Before()}))
	}
	for slot := range slots {
		sum.Add(slot, l.Ledger(slot), l.roster.Stay(slot), names)
	}
}

func (d *debtors) countLaggards(sum *ledger.Debts, names ledger.Namer) {
	before := sum.Awaited
	sum.AddSteady(d.laggards...)
	for i := 0; i < len(d.laggards) && sum.Awaited > before; i++ {
		if !sum.AwaitsSteady(d.laggards[i]) {
			continue
		}
		if !names.Wants(d.laggards[i].Slot) {
			return
		}
		names.Take(d.laggards[i].Slot)
	}
}

// countOthers names nobody until it has counted all. A look at an id costs as much as counting a session with gaps, and most of those are awaited.
func (l *Lane) countOthers(d *debtors, sum *ledger.Debts, names ledger.Namer) {
	d.awaited = d.awaited[:0]
	asked := clock.Span{From: min(sum.Ends.From, sum.Open.From), To: max(sum.Ends.To, sum.Open.To)}
	for i := range d.others {
		o := &d.others[i]
		if !o.reach.Overlaps(asked) {
			continue
		}
		sum.Add(o.slot, &o.ledger, &report.Session{JoinedAt: o.joinedAt, LeftAt: o.leftAt}, &d.awaited)
	}
	l.nameFirst(d.awaited, names)
}

// everyAwaited is a ledger.Namer that lists all the slots that it is offered.
type everyAwaited []uint32

func (a *everyAwaited) Wants(uint32) bool { return true }
func (a *everyAwaited) Take(slot uint32)  { *a = append(*a, slot) }

// nameFirst gives the namer at least the first of some awaited sessions by id. Of many, it offers only those.
func (l *Lane) nameFirst(awaited []uint32, names ledger.Namer) {
	if len(awaited)*commonFrom < l.Len() {
		for _, slot := range awaited {
			if names.Wants(slot) {
				names.Take(slot)
			}
		}
		return
	}
	isAwaited := make([]uint64, (l.Len()+63)/64)
	for _, slot := range awaited {
		isAwaited[slot/64] |= 1 << (slot % 64)
	}
	for slot := range l.roster.InOrder() {
		if isAwaited[slot/64]>>(slot%64)&1 == 0 {
			continue
		}
		if !names.Wants(slot) {
			return
		}
		names.Take(slot)
	}
}

func (l *Lane) countRecent(d *debtors, sum *ledger.Debts, names ledger.Namer) {
	before := sum.Awaited
	counted := sum.AddCalendar(&d.calendar)
	if !counted {
		sum.AddSteady(d.recent...)
	}
	if sum.Awaited == before {
		return
	}
	tried := 0
	for slot := range l.roster.InOrder() {
		// A look at an id costs far more than one at a debt, so it is taken only now and then while nobody is awaited.
		const lookEvery = 32
		seat, seated := l.seats.of(slot)
		awaited := seated && sum.AwaitsSteady(d.recent[seat])
		tried++
		if (awaited || tried%lookEvery == 0) && !names.Wants(slot) {
			return
		}
		if awaited {
			names.Take(slot)
		}
		if tried == namedWithin {
			break
		}
	}
	for _, s := range d.recent {
		if sum.AwaitsSteady(s) && names.Wants(s.Slot) {
			names.Take(s.Slot)
		}
	}
}

func (l *Lane) listDebtors(d *debtors, now int64) {
	d.calendar.Reset(now)
	d.recent, d.laggards, d.others = d.recent[:0], d.laggards[:0], d.others[:0]
	d.lagging, d.listed = map[uint32]int{}, map[uint32]int{}
	d.changed, d.anyChanged = d.changed[:0], false
	d.seatUpTo(len(l.sessions))
	for seat := range l.sessions {
		s := &l.sessions[seat]
		switch steady, is := l.steadyDebts(s); {
		case !is:
			l.listOther(d, s.slot, &s.ledger)
		case d.calendar.Takes(steady):
			d.calendar.Enter(steady)
			d.recent[seat] = steady
		default:
			d.laggards = append(d.laggards, steady)
		}
	}
	for slot := range l.unfinishedDeparted {
		saved := l.Ledger(slot)
		if steady, is := saved.Steady(slot, l.roster.Stay(slot)); is {
			d.laggards = append(d.laggards, steady)
		} else {
			l.listOther(d, slot, saved)
		}
	}
	l.sortByID(d.laggards)
	for place, s := range d.laggards {
		d.lagging[s.Slot] = place
	}
	d.calendar.Sum()
}

// sortByID looks each id up once. After a fault thousands lag, and each look waits for the roster's memory.
func (l *Lane) sortByID(sessions []ledger.Steady) {
	type named struct {
		id string
		ledger.Steady
	}
	all := make([]named, len(sessions))
	for i, s := range sessions {
		all[i] = named{l.roster.ID(s.Slot), s}
	}
	slices.SortFunc(all, func(a, b named) int { return strings.Compare(a.id, b.id) })
	for i := range all {
		sessions[i] = all[i].Steady
	}
}

// steadyDebts spares most sessions a wait for the roster's memory.
func (l *Lane) steadyDebts(s *session) (ledger.Steady, bool) {
	if s.steady {
		return s.ledger.Steady(s.slot, &report.Session{})
	}
	return s.ledger.Steady(s.slot, l.roster.Stay(s.slot))
}

// seatUpTo adds seats that owe nothing.
func (d *debtors) seatUpTo(seats int) {
	var nobody ledger.Steady
	nobody.Forgive()
	for d.recent = slices.Grow(d.recent, seats-len(d.recent)); len(d.recent) < seats; {
		d.recent = append(d.recent, nobody)
	}
	d.changed = append(d.changed, make([]uint64, (seats+63)/64-len(d.changed))...)
}

func (l *Lane) updateDebtors(d *debtors) {
	known := len(d.recent)
	d.seatUpTo(len(l.sessions))
	for seat := known; seat < len(l.sessions); seat++ {
		l.noteChange(uint32(seat))
	}
	for i, word := range d.changed {
		for ; word != 0; word &= word - 1 {
			l.updateDebtor(d, 64*i+bits.TrailingZeros64(word))
		}
	}
	clear(d.changed)
	d.anyChanged = false
	d.calendar.Sum()
}

func (l *Lane) updateDebtor(d *debtors, seat int) {
	s := &l.sessions[seat]
	if d.recent[seat].Owes() {
		d.calendar.Strike(d.recent[seat])
		d.recent[seat].Forgive()
	} else {
		d.unlist(s.slot)
	}
	steady, is := l.steadyDebts(s)
	if is && d.calendar.Takes(steady) {
		d.calendar.Enter(steady)
		d.recent[seat] = steady
	} else if place, lagged := d.lagging[s.slot]; is && lagged {
		d.laggards[place] = steady
	} else {
		l.listOther(d, s.slot, &s.ledger)
	}
}

func (d *debtors) unlist(slot uint32) {
	if place, lagged := d.lagging[slot]; lagged {
		d.laggards[place].Forgive()
	}
	if place, listed := d.listed[slot]; listed {
		last := d.others[len(d.others)-1]
		d.others[place], d.listed[last.slot] = last, place
		d.others = d.others[:len(d.others)-1]
		delete(d.listed, slot)
	}
}

func (l *Lane) listOther(d *debtors, slot uint32, saved *ledger.Ledger) {
	if stay := l.roster.Stay(slot); !saved.Finished() && !stay.Unmeasured() {
		d.listed[slot], d.others = len(d.others), append(d.others, debtor{saved.MayOweIn(stay), slot, stay.JoinedAt, stay.LeftAt, *saved})
	}
}

func (l *Lane) unfinishedDeparted(yield func(slot uint32) bool) {
	for _, d := range l.departed.unfinished {
		if l.seats[d.slot] == unseated+d.number && !yield(d.slot) {
			return
		}
	}
}
