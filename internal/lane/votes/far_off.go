package votes

import "example.com/freezeframe/internal/diagnosis/incident"

// Trouble on a time that has expired, or is far in the future, is forgotten at the next pruning. A log can have a million
// such notes before that, so a book that has many takes no more of them.
//
// Release 5.0.0 takes them all, and each takes a serial number. Its copies then number all later notes otherwise, and would
// never forget those that a leader has judged. So all copies number their notes anew once the upgrade is complete.

const (
	// manyTroubles is some 15 MB.
	manyTroubles = 100_000
	// renumberedFrom is beyond the serial numbers of any earlier release.
	renumberedFrom = 1<<50 + 1
)

// spurns reports whether trouble in a second is not worth its memory.
func (b *Book) spurns(second int64) bool {
	if len(b.troubles) < manyTroubles {
		return false
	}
	// A report's notes reach some minutes back.
	const margin = 600_000
	return second*1000 > b.advanced+FarFuture+margin || second*1000 < b.expired-margin
}

// Renumber must come at the same entry on all copies. It does nothing the second time.
func (b *Book) Renumber() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.serial >= renumberedFrom {
		return
	}
	b.serial = renumberedFrom
	b.troublesMu.Lock()
	defer b.troublesMu.Unlock()
	for _, t := range b.troubles {
		t.Signs.Broad = signsNumbered(b.serial).Broad + ReportsIn(t.Signs.Broad)
	}
	for place, c := range b.changes {
		c.Serial = b.serial
		b.changes[place] = c
	}
}

func signsNumbered(serial uint64) incident.Signs {
	return incident.Signs{Broad: int(serial % (1 << numberBits) << countBits)}
}
