package window

import (
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/summary"
)

// sweepRows is how many neighbouring rows are filled from all the sets before the next. They stay in the processor's nearest cache meanwhile.
const sweepRows = 64

// cursor is a place in one of a set's lists.
type cursor struct {
	mapped
	list *summary.Intervals
	// Unless the list is still being built, it is in a bucket, of which it has the rest of the records.
	bucket *summary.Bucket
	rest   []byte
}

// addAll adds the intervals of some sets, each to the row of its slot. It asks admits about each that stands alone, and leaves out some slots.
func (t *table) addAll(sets []mapped, admits func(*summary.Interval) bool, limit *trackLimit) {
	// Runs come first, as a row's view decides where its marks go.
	var cursors []cursor
	for _, s := range sets {
		cursors = t.appendCursors(cursors, s, &s.set.Watching)
	}
	for _, s := range sets {
		cursors = t.appendCursors(cursors, s, &s.set.Marks)
	}
	var k *cursor
	add := func(one *summary.Interval) {
		switch {
		case limit.excludes(one.Slot) || one.Traits&summary.Alone != 0 && !admits(one):
		case k.list == &k.set.Marks:
			t.mark(one.Slot, k.mapped, one)
		default:
			t.attend(one.Slot, k.mapped, one)
		}
	}
	var slots [sweepRows]uint32
	var one summary.Interval
	for first := uint32(0); int(first) < len(t.views); first += sweepRows {
		end := min(first+sweepRows, uint32(len(t.views)))
		for i := range slots {
			slots[i] = first + uint32(i)
		}
		for i := range cursors {
			if k = &cursors[i]; k.bucket == nil {
				k.list.FetchSessions(slots[:end-first])
				for slot := first; slot < end; slot++ {
					k.list.OfSession(slot, t.covers, add)
				}
			}
			for t.addUsualMarks(k, first, end); len(k.rest) > 0; t.addUsualMarks(k, first, end) {
				if one = k.bucket.IntervalOf(summary.RecordAt(k.rest)); one.Slot >= end {
					break
				}
				if k.rest = k.rest[summary.RecordBytes:]; one.Slot >= first && one.Span().Overlaps(t.covers) {
					add(&one)
				}
			}
		}
	}
}

func (t *table) appendCursors(cursors []cursor, s mapped, list *summary.Intervals) []cursor {
	if len(list.All) > 0 {
		cursors = append(cursors, cursor{mapped: s, list: list})
	}
	for i := range list.Buckets {
		if bucket := &list.Buckets[i]; bucket.Overlaps(t.covers) {
			cursors = append(cursors, cursor{s, list, bucket, bucket.Bytes()})
		}
	}
	return cursors
}

// addUsualMarks is the inner loop of a fault's page, which has several marks for each session and sender. It gathers
// those that go on one joined trail, and writes them together. It stops at any record that is out of the ordinary.
func (t *table) addUsualMarks(k *cursor, first, end uint32) {
	if k.bucket == nil || k.list != &k.set.Marks {
		return
	}
	base, rest := &k.bucket.Base, k.rest
	var gathered trail
	row := end // none yet
	for ; len(rest) >= summary.RecordBytes; rest = rest[summary.RecordBytes:] {
		r := summary.RecordAt(rest)
		slot, id, traits := base.Slot+r.Slot(), base.ID+r.ID(), r.Traits()
		if slot-first >= end-first || int(id) >= len(k.tracks) || traits&summary.Alone != 0 || traits.Sign() == symptom.Quiet {
			break
		}
		from, of := base.From+r.From(), k.tracks[id]
		to := min(from+int64(base.Length)+r.Length(), t.covers.To)
		if from = max(from, t.covers.From); from >= to {
			continue
		}
		if only := t.views[slot]; only == severalViews || !t.joins(only, of) {
			break
		}
		if slot != row || of.sender() != gathered.track.sender() {
			t.addJoined(row, &gathered)
			row, gathered = slot, trail{track: of}
		}
		early, late := t.ticks(from, to)
		gathered.touched.add(early, late)
		gathered.add(traits, early, late)
	}
	t.addJoined(row, &gathered)
	k.rest = rest
}

// addJoined adds a trail to a row's joined trail on its sender, unless it is empty.
func (t *table) addJoined(row uint32, more *trail) {
	if !more.touched.empty() {
		t.bySender[more.track.sender()].add(row, more)
	}
}
