package summary

import (
	"math"
	"slices"
	"sync/atomic"
)

// Change says that a report has told of a session, from a time on.
type Change struct {
	From int64
	Slot uint32
	// OldestMark is an index in Marks.All. The report has changed no mark before it.
	OldestMark uint32
	// prolonged says that it did no more to Watching than prolong the session's newest interval.
	prolonged bool
}

// noMark is the OldestMark of a report with no sign.
const noMark = math.MaxUint32

// changes is the log by which what was worked out from an open set is kept up to date.
type changes struct {
	// followed is set by readers. Most sets never have one, and keep no log.
	followed atomic.Bool
	// log has the latest changes, and dropped counts those before them.
	log     []Change
	dropped int
	// seen is how many changes any reader has had.
	seen atomic.Int64
}

// mostChanges is eight seconds of a full lane whose sessions send each report at once.
const mostChanges = 1 << 17

func (c *changes) add(one Change) {
	if !c.followed.Load() {
		return
	}
	if last := len(c.log) - 1; c.dropped+last >= int(c.seen.Load()) && c.log[last].Slot == one.Slot {
		c.reachBack(one.From, one.OldestMark)
		c.log[last].prolonged = c.log[last].prolonged && one.prolonged
		return
	}
	if len(c.log) == mostChanges {
		c.log, c.dropped = slices.Delete(c.log, 0, mostChanges/2), c.dropped+mostChanges/2
	} else if len(c.log) == cap(c.log) {
		c.log = slices.Grow(c.log, len(c.log)) // append would copy a large one five times as often
	}
	c.log = append(c.log, one)
}

// reachBack notes that the latest report told of an earlier time too, or changed an older mark.
func (c *changes) reachBack(from int64, mark uint32) {
	if last := len(c.log) - 1; last >= 0 {
		c.log[last].From, c.log[last].OldestMark = min(c.log[last].From, from), min(c.log[last].OldestMark, mark)
	}
}

// ChangesSince lists, in order, the reports that were added since the call that returned seen. Those that a session sent together
// may be one Change. It is not complete if they were too many, or if seen is negative. It counts as a read, of a set that must be Open.
func (s *Set) ChangesSince(seen int) (_ []Change, nowSeen int, complete bool) {
	c := &s.open.changes
	nowSeen = c.dropped + len(c.log)
	if !c.followed.Load() || int(c.seen.Load()) != nowSeen { // a store would take the cache line from the other readers
		c.followed.Store(true)
		c.seen.Store(int64(nowSeen))
	}
	if seen < c.dropped {
		return nil, nowSeen, false
	}
	return c.log[seen-c.dropped:], nowSeen, true
}

// Open reports whether the set has the form that can take more reports. Sealed says whether it may get any.
func (s *Set) Open() bool { return s.open != nil }
