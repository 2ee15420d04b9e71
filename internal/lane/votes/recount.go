package votes

import (
	"maps"
	"slices"

	"example.com/freezeframe/internal/diagnosis/cohort"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/clock"
)

// Recount is how far the reports that were saved before votes were counted have been gone through.
type Recount struct {
	_ struct{} `cbor:",toarray"`
	// Step grows with each change, so that none is made twice.
	Step uint64
	Pass Pass
	// After is the last lane that the pass is done with.
	After uint64
}

// Pass is one way through those reports.
type Pass uint8

// The passes. Troubles come second, as they cannot be judged without the votes, and would pile up.
const (
	CountingVotes Pass = iota
	NotingTroubles
	Recounted
)

// Recount returns how far that has got.
func (b *Book) Recount() Recount {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.recount
}

// Deferred is a lane that a pass could not read, and must come back to.
type Deferred struct {
	_    struct{} `cbor:",toarray"`
	Lane uint64
	Pass Pass
	// Span covers the seconds in which it can have voted.
	Span clock.Span
}

// Deferred returns those that wait. The caller must not change them.
func (b *Book) Deferred() []Deferred {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.deferred
}

// Defer says whether a pass must come back to a lane.
func (b *Book) Defer(d Deferred, waits bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.deferred = slices.DeleteFunc(slices.Clone(b.deferred), func(o Deferred) bool { return o.Lane == d.Lane && o.Pass == d.Pass })
	if waits {
		b.deferred = append(b.deferred, d)
	}
}

// AddEarlier counts some of a lane's earlier reports, by relay, and moves the recount on.
// No verdict on the seconds before awaited has been final without them. Later ones, which only a wrong clock gives, can be late.
func (b *Book) AddEarlier(lane uint64, byRelay map[string]relayvote.Tallies, awaited int64, next Recount) {
	for _, name := range slices.Sorted(maps.Keys(byRelay)) {
		r := b.named(name)
		for _, t := range byRelay[name] {
			for i, counts := range t.Counts {
				if counts == (relayvote.Counts{}) {
					continue
				}
				second := t.First + int64(i)
				key := pageID{relay: name, lane: lane, first: second - second%pageSeconds}
				if second >= awaited {
					key.lateness = b.latenessOn(r, second)
				}
				if key.lateness != (lateness{}) {
					b.noteBehind(name, second, key.late)
				}
				b.mu.Lock()
				b.openPage(key).counts[second%pageSeconds].Add(counts)
				b.mu.Unlock()
			}
		}
	}
	b.endRun(&b.lateRelay)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.recount = next
	if next.Pass == Recounted {
		b.wanted = nil
	}
}

// AddEarlierMarks adds marks that a lane's earlier reports should have left. It must come before AddEarlier, which announces those that are late.
func (b *Book) AddEarlierMarks(lane uint64, marks []cohort.Mark) {
	for _, m := range marks {
		b.Voter(lane, false).noteMark(&m)
		b.mu.Lock()
		b.marks.Add(&m)
		b.mu.Unlock()
	}
}

// DropVotes is for a book that is kept only for its troubles. It must follow a Flush.
func (b *Book) DropVotes() {
	b.Seal()
	b.Stored(0)
}

// CountsSessions reports whether CountSessions has been called.
func (b *Book) CountsSessions() bool { return b.bySession }

// Flushed reports whether readers see every report that has been counted.
func (b *Book) Flushed() bool { return !b.unflushed.Load() }

// Relays returns those that have counts, in order.
func (all *EveryRelay) Relays() []string { return slices.Sorted(maps.Keys(all.Counted)) }

// Periods returns the seconds of each made-up lane that holds some of the tallies, in order. They must each lie in one page.
func Periods(counted []Counted) (periods []relayvote.Seconds) {
	firsts := map[int64]bool{}
	for _, c := range counted {
		firsts[c.First-c.First%periodSeconds] = true
	}
	for _, first := range slices.Sorted(maps.Keys(firsts)) {
		periods = append(periods, relayvote.Seconds{First: first, Next: first + periodSeconds})
	}
	return periods
}

// Corrections returns what must be added to the votes that have been counted of some seconds of one lane, to get those that its reports give.
//
// Release 4.0.0 gave a vote to each report, so a session could have two in a second. A correction may therefore take votes back, but no
// more than that release's count of the same reports has over today's. Any others are of reports that were not read, and stay.
func Corrections(lane uint64, seconds relayvote.Seconds, reported, byRelease4, counted []Counted) relayvote.Tally {
	sum := func(list []Counted) []relayvote.Counts {
		counts := make([]relayvote.Counts, seconds.Len())
		for _, c := range list {
			if t := c.Within(seconds); c.Lane == lane && len(t.Counts) > 0 {
				relayvote.AddCounts(counts[t.First-seconds.First:], t.Counts)
			}
		}
		return counts
	}
	rest, earlier := relayvote.Tally{First: seconds.First, Counts: sum(reported)}, sum(byRelease4)
	for i, have := range sum(counted) {
		for sign, n := range have {
			right := &rest.Counts[i][sign]
			*right -= min(n, max(*right, earlier[i][sign])) // which wraps around to take back
		}
	}
	return rest.Within(seconds)
}
