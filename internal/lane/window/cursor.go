package window

import "example.com/freezeframe/internal/lane/summary"

// cursor is a place in one of a set's lists, which a scanner goes through in order of slot.
type cursor struct {
	of    *mapping
	marks bool
	// It is in a list that is being built, or in a bucket, of which it has the rest of the records.
	open   *summary.Intervals
	bucket *summary.Bucket
	rest   []byte
}

// cursors returns the lists that may hold what the sets say of the ruler's time.
func (c *scanner) cursors(sets []mapping) (all []cursor) {
	for i := range sets {
		s := &sets[i]
		for _, list := range [...]*summary.Intervals{&s.Watching, &s.Marks} {
			marks := list == &s.Marks
			if len(list.All) > 0 {
				all = append(all, cursor{of: s, marks: marks, open: list})
			}
			for j := range list.Buckets {
				if bucket := &list.Buckets[j]; bucket.Overlaps(c.Ruler.Span) {
					all = append(all, cursor{of: s, marks: marks, bucket: bucket, rest: bucket.Bytes()})
				}
			}
		}
	}
	return all
}

// load fills the batch with the intervals of the slots from first up to end, and moves the cursors past them.
func (c *scanner) load(cursors []cursor, first, end uint32) {
	c.batch.begin(first)
	for i := range cursors {
		k := &cursors[i]
		if k.open != nil {
			c.putOpen(k, first, end)
			continue
		}
		for k.rest = k.bucket.Seek(k.rest, first); len(k.rest) > 0 && k.bucket.Base.Slot+summary.RecordAt(k.rest).Slot() < end; {
			// The quick loops stop at any record that is out of the ordinary.
			var ordinary int
			if k.marks {
				ordinary = c.batch.putStoredMarks(k, &c.Ruler, end)
			} else {
				ordinary = c.batch.putStoredPresence(k, &c.Ruler, end)
			}
			if ordinary == 0 {
				one := k.bucket.IntervalOf(summary.RecordAt(k.rest))
				c.put(k, &one)
				ordinary = summary.RecordBytes
			}
			k.rest = k.rest[ordinary:]
		}
	}
	for _, slot := range c.limit.over {
		if first <= slot && slot < end {
			c.batch.rows[slot-first] = row{}
		}
	}
}

func (c *scanner) putOpen(k *cursor, first, end uint32) {
	list := k.open
	for slot := first; slot < min(end, uint32(len(list.Newest))); slot++ {
		for at := list.Newest[slot]; at != 0; at = list.Previous[at-1] {
			c.put(k, &list.All[at-1])
		}
	}
}

// put adds any interval to the batch.
func (c *scanner) put(k *cursor, s *summary.Interval) {
	d, ticks := c.batch, c.Ruler.Ticks(s.Span())
	session := s.Slot - d.first
	switch {
	case ticks == 0 || session >= uint32(len(d.rows)) || c.limit.excludes(s.Slot) || s.Traits&summary.Alone != 0 && !c.admits(s):
	case k.marks && s.ID < uint32(len(k.of.tracks)):
		d.mark(session, k.of.tracks[s.ID], s.Traits, ticks)
	case !k.marks && s.ID < uint32(len(k.of.views)):
		v, f := k.of.views[s.ID], &d.rows[session]
		if v == 0 {
			v = c.viewOf(k.of, s.ID)
		}
		if !f.addPresence(v, ticks) {
			d.others = append(d.others, presence{ticks, v, f.next})
			f.next = uint32(len(d.others))
		}
	}
}

// admits reports whether an interval that stands alone is read. That depends on who asks, so a scan only notes its session.
func (c *scanner) admits(s *summary.Interval) bool {
	if !c.personal {
		c.unjoined = append(c.unjoined, s.Slot)
	}
	return c.personal && s.ReadBy(c.reads())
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
		if t, from, to := tracks[r.ID()], max(from, 0), min(from+r.Length(), length); from < to && t != nil {
			at := (session*stride+t.index)*signKinds + uint32(kindOfSign[r.Traits()])
			signs[at] |= ticksOf(from, to, shift)
			rows[session].marked |= senderBit(t.sender)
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
			if v := views[r.ID()]; v == 0 || !rows[session].addPresence(v, ticksOf(from, to, shift)) {
				break
			}
		}
	}
	return len(k.rest) - len(rest)
}
