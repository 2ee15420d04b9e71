package window

// cursor is a place in one of a set's lists, which a canvass goes through in order of slot.
type cursor struct {
	of    *translation
	marks bool
	// It is in a list that is being built, or in a shelf, of which it has the rest of the records.
	open  *stretches
	shelf *shelf
	rest  []byte
}

// cursors returns the lists that may hold what the sets say of the ruler's time.
func (c *canvass) cursors(sets []translation) (all []cursor) {
	for i := range sets {
		s := &sets[i]
		for _, list := range [...]*stretches{&s.watching, &s.marks} {
			marks := list == &s.marks
			if len(list.all) > 0 {
				all = append(all, cursor{of: s, marks: marks, open: list})
			}
			for j := range list.shelves {
				if shelf := &list.shelves[j]; shelf.overlaps(c.Ruler.Span) {
					all = append(all, cursor{of: s, marks: marks, shelf: shelf, rest: shelf.bytes()})
				}
			}
		}
	}
	return all
}

// gather files the stretches of the slots from first up to end, and moves the cursors past them.
func (c *canvass) gather(cursors []cursor, first, end uint32) {
	c.dossiers.begin(first)
	for i := range cursors {
		k := &cursors[i]
		if k.open != nil {
			c.fileOpen(k, first, end)
			continue
		}
		for k.rest = k.shelf.seek(k.rest, first); len(k.rest) > 0 && k.shelf.base.slot+recordAt(k.rest).slot() < end; {
			// The quick loops stop at any record that is out of the ordinary.
			var ordinary int
			if k.marks {
				ordinary = c.dossiers.fileShelvedMarks(k, &c.Ruler, end)
			} else {
				ordinary = c.dossiers.fileShelvedSightings(k, &c.Ruler, end)
			}
			if ordinary == 0 {
				one := k.shelf.stretchOf(recordAt(k.rest))
				c.file(k, &one)
				ordinary = recordBytes
			}
			k.rest = k.rest[ordinary:]
		}
	}
	for _, slot := range c.limit.over {
		if first <= slot && slot < end {
			c.dossiers.files[slot-first] = file{}
		}
	}
}

func (c *canvass) fileOpen(k *cursor, first, end uint32) {
	list := k.open
	for slot := first; slot < min(end, uint32(len(list.newest))); slot++ {
		for at := list.newest[slot]; at != 0; at = list.previous[at-1] {
			c.file(k, &list.all[at-1])
		}
	}
}

// file files any stretch.
func (c *canvass) file(k *cursor, s *stretch) {
	d, ticks := c.dossiers, c.Ruler.Ticks(s.span())
	session := s.slot - d.first
	switch {
	case ticks == 0 || session >= uint32(len(d.files)) || c.limit.excludes(s.slot) || s.traits&alone != 0 && !c.admits(s):
	case k.marks && s.id < uint32(len(k.of.tracks)):
		d.mark(session, k.of.tracks[s.id], s.traits, ticks)
	case !k.marks && s.id < uint32(len(k.of.views)):
		v, f := k.of.views[s.id], &d.files[session]
		if v == 0 {
			v = c.viewOf(k.of, s.id)
		}
		if !f.sight(v, ticks) {
			d.others = append(d.others, sighting{ticks, v, f.next})
			f.next = uint32(len(d.others))
		}
	}
}

// admits reports whether a stretch that stands alone is read. That depends on who asks, so a poll only notes its session.
func (c *canvass) admits(s *stretch) bool {
	if !c.personal {
		c.lonely = append(c.lonely, s.slot)
	}
	return c.personal && s.counts(c.reads())
}

// fileShelvedMarks and fileShelvedSightings are a poll's inner loops: file, for the usual record. They return the bytes filed.
func (d *dossiers) fileShelvedMarks(k *cursor, ruler *Ruler, end uint32) int {
	base, rest := &k.shelf.base, k.rest
	if base.length != 0 {
		return 0
	}
	// The loop keeps all that it needs in registers, and stores nothing that the next record waits for but its marks.
	tracks, first, files := k.of.tracks[base.id:], d.first-base.slot, d.files[:end-d.first]
	start, length, shift := base.from-ruler.Span.From, ruler.Span.Length(), ruler.Shift
	signs, stride, written := d.signs, d.tracks, d.written
	for ; len(rest) >= recordBytes; rest = rest[recordBytes:] {
		r := recordAt(rest)
		session, from := r.slot()-first, start+r.from()
		if session >= uint32(len(files)) || r.traits()&alone != 0 || int(r.id()) >= len(tracks) {
			break
		}
		if t, from, to := tracks[r.id()], max(from, 0), min(from+r.length(), length); from < to && t != nil {
			at := (session*stride+t.index)*signKinds + uint32(kindOfSign[r.traits()])
			signs[at] |= ticksOf(from, to, shift)
			files[session].marked |= senderBit(t.sender)
			written = append(written, at)
		}
	}
	d.written = written
	return len(k.rest) - len(rest)
}

func (d *dossiers) fileShelvedSightings(k *cursor, ruler *Ruler, end uint32) int {
	base, rest := &k.shelf.base, k.rest
	views, first, files := k.of.views[base.id:], d.first-base.slot, d.files[:end-d.first]
	start, length, shift := base.from-ruler.Span.From, ruler.Span.Length(), ruler.Shift
	for ; len(rest) >= recordBytes && base.length == 0; rest = rest[recordBytes:] {
		r := recordAt(rest)
		session, from := r.slot()-first, start+r.from()
		if session >= uint32(len(files)) || r.traits() != 0 || int(r.id()) >= len(views) {
			break
		}
		if from, to := max(from, 0), min(from+r.length(), length); from < to {
			if v := views[r.id()]; v == 0 || !files[session].sight(v, ticksOf(from, to, shift)) {
				break
			}
		}
	}
	return len(k.rest) - len(rest)
}
