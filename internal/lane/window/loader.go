package window

import (
	"iter"
	"slices"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/lib/prefetch"
)

// loader fills a batch with what some sets say of a ruler's time. It goes through the slots in order.
type loader struct {
	*batch
	legend  *legend
	ruler   Ruler
	limit   trackLimit
	cursors []cursor
	// admits reports whether an interval that stands alone is read.
	admits func(*summary.Interval) bool
}

// cursor is a place in one of a set's lists.
type cursor struct {
	set   *summary.Set
	of    *mapping
	marks bool
	// It is in a list that is being built, or in a bucket, of which it has the rest of the records.
	open   *summary.Intervals
	bucket *summary.Bucket
	rest   []byte
}

// newLoader returns a loader of no set. The legend must have all its tracks, and the batch must be released.
func newLoader(l *legend, ruler Ruler, admits func(*summary.Interval) bool) *loader {
	return &loader{batch: newBatch(len(l.tracks)), legend: l, ruler: ruler, admits: admits}
}

// readBy admits the intervals of the reports that end in a span.
func readBy(ends clock.Span) func(*summary.Interval) bool {
	return func(s *summary.Interval) bool { return s.ReadBy(ends) }
}

// add has the loader read the lists of a set that may tell of the ruler's time.
func (c *loader) add(s *summary.Set, of *mapping) {
	for _, list := range [...]*summary.Intervals{&s.Watching, &s.Marks} {
		marks := list == &s.Marks
		if len(list.All) > 0 {
			c.cursors = append(c.cursors, cursor{set: s, of: of, marks: marks, open: list})
		}
		for j := range list.Buckets {
			if bucket := &list.Buckets[j]; bucket.Overlaps(c.ruler.Span) {
				c.cursors = append(c.cursors, cursor{set: s, of: of, marks: marks, bucket: bucket, rest: bucket.Bytes()})
			}
		}
	}
}

// load fills the batch with the intervals of the slots from first up to end, and moves the cursors past them.
func (c *loader) load(first, end uint32) {
	c.begin(first, end-first)
	c.loadInto(end)
}

// loadInto is load for a batch that has begun.
func (c *loader) loadInto(end uint32) {
	first := c.first
	for i := range c.cursors {
		k := &c.cursors[i]
		if k.open != nil {
			c.putOpen(k, first, end)
			continue
		}
		for k.rest = k.bucket.Seek(k.rest, first); len(k.rest) > 0 && k.bucket.Base.Slot+summary.RecordAt(k.rest).Slot() < end; {
			// The quick loops stop at any record that is out of the ordinary.
			var ordinary int
			if k.marks {
				ordinary = c.putStoredMarks(k, &c.ruler, end)
			} else {
				ordinary = c.putStoredPresence(k, &c.ruler, end)
			}
			if ordinary == 0 {
				one := k.bucket.IntervalOf(summary.RecordAt(k.rest))
				c.put(k, &one, end)
				ordinary = summary.RecordBytes
			}
			k.rest = k.rest[ordinary:]
		}
	}
	for _, slot := range c.limit.over {
		if first <= slot && slot < end {
			c.rows[slot-first] = row{}
		}
	}
}

// putOpen follows the sessions' chains side by side. For one alone, the processor would wait for memory at every step.
func (c *loader) putOpen(k *cursor, first, end uint32) {
	list := k.open
	var all [batchSessions]uint32
	slots := uint32(len(list.Newest))
	for chains := all[:copy(all[:], list.Newest[min(first, slots):min(end, slots)])]; len(chains) > 0; {
		for _, at := range chains {
			if at != 0 {
				prefetch.Of(&list.All[at-1]).Fetch()
				prefetch.Of(&list.Previous[at-1]).Fetch()
			}
		}
		going := chains[:0]
		for _, at := range chains {
			if at != 0 {
				c.put(k, &list.All[at-1], end)
				going = append(going, list.Previous[at-1])
			}
		}
		chains = going
	}
}

// put adds any interval to the batch.
func (c *loader) put(k *cursor, s *summary.Interval, end uint32) {
	ticks, session := c.ruler.Ticks(s.Span()), s.Slot-c.first
	switch {
	case ticks == 0 || session >= end-c.first || c.limit.excludes(s.Slot) || s.Traits&summary.Alone != 0 && !c.admits(s):
	case k.marks && s.ID < uint32(len(k.of.tracks)):
		if t := k.of.tracks[s.ID]; t != noTrack {
			c.mark(session, t, kindOfSign[s.Traits%(1<<summary.TraitBits)], ticks)
		}
	case !k.marks && s.ID < uint32(len(k.of.views)):
		if k.of.views[s.ID].subscription == 0 {
			k.of.views[s.ID] = c.legend.viewOfShape(k.of, k.set, &k.set.Shapes[s.ID])
		}
		c.attend(session, k.of.views[s.ID], ticks)
	}
}

// putStoredMarks and putStoredPresence are a scan's inner loops: put, for the usual record. They return the bytes read.
func (d *batch) putStoredMarks(k *cursor, ruler *Ruler, end uint32) int {
	base, rest := &k.bucket.Base, k.rest
	if base.Length != 0 {
		return 0
	}
	// The loop keeps all that it needs in registers, and stores nothing that the next record waits for but its marks.
	tracks, first, rows := k.of.tracks[base.ID:], d.first-base.Slot, d.rows[:end-d.first]
	start, length, shift := base.From-ruler.Span.From, ruler.Span.Length(), ruler.Shift
	signs, stride, written := d.signs, d.tracks, d.written
	for ; len(rest) >= summary.RecordBytes; rest = rest[summary.RecordBytes:] {
		r := summary.RecordAt(rest)
		session, from := r.Slot()-first, start+r.From()
		if session >= uint32(len(rows)) || r.Traits()&summary.Alone != 0 || int(r.ID()) >= len(tracks) {
			break
		}
		if t, from, to := tracks[r.ID()], max(from, 0), min(from+r.Length(), length); from < to && t != noTrack {
			at := (session*stride+t.index())*signKinds + uint32(kindOfSign[r.Traits()])
			signs[at] |= ticksOf(from, to, shift)
			rows[session].marked |= t.senderBit()
			written = append(written, at)
		}
	}
	d.written = written
	return len(k.rest) - len(rest)
}

func (d *batch) putStoredPresence(k *cursor, ruler *Ruler, end uint32) int {
	base, rest := &k.bucket.Base, k.rest
	views, first, rows := k.of.views[base.ID:], d.first-base.Slot, d.rows[:end-d.first]
	start, length, shift := base.From-ruler.Span.From, ruler.Span.Length(), ruler.Shift
	for ; len(rest) >= summary.RecordBytes && base.Length == 0; rest = rest[summary.RecordBytes:] {
		r := summary.RecordAt(rest)
		session, from := r.Slot()-first, start+r.From()
		if session >= uint32(len(rows)) || r.Traits() != 0 || int(r.ID()) >= len(views) {
			break
		}
		if from, to := max(from, 0), min(from+r.Length(), length); from < to {
			if v := views[r.ID()]; v.subscription == 0 || !rows[session].addPresence(v, ticksOf(from, to, shift)) {
				break
			}
		}
	}
	return len(k.rest) - len(rest)
}

// visit loads some slots, which are in order, and yields each with its place among the batch's rows.
// Many neighbours share a batch, so that even a visit to most of a lane costs no more than a scan.
func (c *loader) visit(slots []uint32) iter.Seq2[uint32, uint32] {
	const worthABatch = 12
	return func(yield func(slot, session uint32) bool) {
		for len(slots) > 0 {
			first := slots[0]
			n, _ := slices.BinarySearch(slots, first+uint32(len(c.rows)))
			if n < worthABatch {
				n = 1
			}
			c.load(first, slots[n-1]+1)
			for _, slot := range slots[:n] {
				if !yield(slot, slot-first) {
					return
				}
			}
			slots = slots[n:]
		}
	}
}
