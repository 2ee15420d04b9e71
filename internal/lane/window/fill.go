package window

import (
	"sync"

	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/lib/prefetch"
)

var spareBatches = sync.Pool{New: func() any { return new(summary.Batch) }}

// addAll fills an empty table from some sets, with each slot in its row. It asks admits about each interval that stands alone, and leaves out some slots.
func (t *table) addAll(sets []mapped, admits func(*summary.Interval) bool, limit *trackLimit) {
	batch := spareBatches.Get().(*summary.Batch)
	defer spareBatches.Put(batch)
	wanted := func(one *summary.Interval) bool {
		return int(one.Slot) < len(t.rows) && !limit.excludes(one.Slot) && (one.Traits&summary.Alone == 0 || admits(one))
	}
	for _, s := range sets {
		s.set.Watching.Batches(t.covers, batch, func(runs []summary.Interval) {
			for i := range runs {
				if run := &runs[i]; wanted(run) {
					t.attend(run.Slot, s, run)
				}
			}
		})
	}
	t.seatRows()
	for _, s := range sets {
		s.set.Marks.Batches(t.covers, batch, func(marks []summary.Interval) {
			for i := range marks {
				if mark := &marks[i]; wanted(mark) {
					t.mark(mark.Slot, s, mark)
				}
			}
		})
	}
}

// addColumns gives the table, which has all that the sets say, the columns that it lacks for a probe.
func (t *table) addColumns(j *judge, sets []mapped) {
	added := make([]*column, len(t.bySender))
	for sender, read := range j.kinds {
		if j.lacksColumn(t, uint32(sender)) {
			t.bySender[sender] = append(t.bySender[sender], column{kinds: read})
			added[sender] = j.columnFor(t, uint32(sender))
		}
	}
	batch := spareBatches.Get().(*summary.Batch)
	defer spareBatches.Put(batch)
	for _, s := range sets {
		s.set.Marks.Batches(t.covers, batch, func(marks []summary.Interval) {
			for i := range marks {
				mark := &marks[i]
				if of := s.trackOf(mark); of != noTrack && added[of.sender()] != nil && added[of.sender()].has(t.kindOf(of)) {
					t.markPlain(added[of.sender()], of, mark)
				}
			}
		})
	}
}

// markPlain adds a mark to one of a sender's columns, if that is where it goes.
func (t *table) markPlain(c *column, of track, mark *summary.Interval) {
	if int(mark.Slot) >= len(t.rows) || isSilence(mark) {
		return
	}
	if r := &t.rows[mark.Slot]; r.seat != 0 && t.takes(r.view, of) {
		t.bitmap.drawMark(c, r.seat-1, t.strokeOf(mark))
	}
}

// addSessions is addAll for some slots, each in the row that rowOf gives for its index. Those must be empty.
func (t *table) addSessions(slots []uint32, rowOf func(int) uint32, sets []mapped, wanted func(*summary.Interval) bool) {
	for list, add := range [lists]func(uint32, mapped, *summary.Interval){t.attend, t.mark} {
		for _, s := range sets {
			s.list(list).OfSessions(slots, t.covers, func(i int, one *summary.Interval) {
				if wanted(one) {
					add(rowOf(i), s, one)
				}
			})
		}
		t.seatRows()
	}
}

// fetchSigns asks the processor for the memory that some marks will be drawn on. For one alone, it would wait at each step of the way.
func (t *table) fetchSigns(s mapped, marks []summary.Interval) {
	if len(t.bitmap.banks) < leastBanksToFetch {
		return
	}
	for i := range marks {
		mark := &marks[i]
		if of := s.trackOf(mark); of != noTrack && int(mark.Slot) < len(t.rows) {
			if tile := t.bySender[of.sender()][0].tile(int((t.rows[mark.Slot].seat - 1) / bankSeats)); tile != nil {
				prefetch.Of(&tile[t.firstTickOf(mark)%len(tile)]).Fetch()
			}
		}
	}
}

// fetchRows is the same for the rows of some intervals.
func (t *table) fetchRows(some []summary.Interval) {
	for i := range some {
		prefetch.Of(&t.rows[some[i].Slot]).Fetch()
	}
}

// A bitmap of fewer banks stays in the processor's caches.
const leastBanksToFetch = 32
