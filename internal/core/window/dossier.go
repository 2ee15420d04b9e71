package window

import (
	"slices"
	"sync"

	"example.com/freezeframe/internal/core/symptom"
)

// dossiers holds what a lane's sets say of a few neighbouring sessions during a ruler's time.
// A lane is gone through in such batches, so that all of this stays in the processor's nearest cache.
type dossiers struct {
	// first is the slot of files[0].
	first uint32
	files []file
	// signs is, for each file and track, when it had each kind of sign. Written lists the entries that may not be zero.
	signs   []Ticks
	written []uint32
	others  []sighting
}

const (
	batchSessions = 64
	// batchCells bounds a batch's sessions times tracks, where a room has very many of those.
	batchCells = 4096
)

type file struct {
	sighting
	// marked has the bits of the senders on whose tracks the session has a sign.
	marked uint64
}

// sighting is when a session had one view. Next leads to its other sightings, by index plus one.
type sighting struct {
	view  *view
	ticks Ticks
	next  uint32
}

// The kinds of sign that a probe tells apart. Each has a second, one higher, for when packets were missing.
const (
	lightSign = 2 * iota
	vagueSign
	sharpSign
	vagueQuietSign
	sharpQuietSign
	signKinds
)

var kindOfSign = func() (kinds [1 << traitBits]uint8) {
	for t := range traits(len(kinds)) {
		switch sign := t.sign(); {
		case sign == symptom.Light:
			kinds[t] = lightSign
		case sign == symptom.Quiet && t&vague != 0:
			kinds[t] = vagueQuietSign
		case sign == symptom.Quiet:
			kinds[t] = sharpQuietSign
		case t&vague != 0:
			kinds[t] = vagueSign
		default:
			kinds[t] = sharpSign
		}
		if t&starved != 0 {
			kinds[t]++
		}
	}
	return kinds
}()

// Their signs are all zero.
var spareDossiers = sync.Pool{New: func() any { return new(dossiers) }}

func newDossiers(tracks int) *dossiers {
	d, sessions := spareDossiers.Get().(*dossiers), max(1, min(batchSessions, batchCells/max(1, tracks)))
	d.files = slices.Grow(d.files[:0], sessions)[:sessions]
	d.signs = slices.Grow(d.signs[:0], sessions*tracks*signKinds)[:sessions*tracks*signKinds]
	return d
}

func (d *dossiers) release() {
	d.begin(0)
	spareDossiers.Put(d)
}

// begin empties the dossiers for the batch that starts at a slot.
func (d *dossiers) begin(first uint32) {
	for _, at := range d.written {
		d.signs[at] = 0
	}
	clear(d.files)
	clear(d.others)
	d.first, d.written, d.others = first, d.written[:0], d.others[:0]
}

// cursor is what is left of a list of one set's stretches, which is in order of slot.
type cursor struct {
	of    *translation
	marks bool
	rest  []stretch
}

// seek drops the stretches before a slot.
func (k *cursor) seek(slot uint32) {
	rest := k.rest
	if len(rest) == 0 || rest[0].slot >= slot {
		return
	}
	low, high := 0, len(rest)
	for low < high {
		if middle := int(uint(low+high) >> 1); rest[middle].slot < slot {
			low = middle + 1
		} else {
			high = middle
		}
	}
	k.rest = rest[low:]
}

// cursors returns the lists that hold what the sets say of the ruler's time.
func (c *canvass) cursors(sets []translation) (all []cursor) {
	for i := range sets {
		s := &sets[i]
		s.watching.bySlot(c.Ruler.Span, func(list []stretch) { all = append(all, cursor{s, false, list}) })
		s.marks.bySlot(c.Ruler.Span, func(list []stretch) { all = append(all, cursor{s, true, list}) })
	}
	return all
}

// gather files the stretches of the slots from first up to end.
func (c *canvass) gather(cursors []cursor, first, end uint32) {
	c.dossiers.begin(first)
	for i := range cursors {
		k := &cursors[i]
		switch k.seek(first); {
		case len(k.rest) == 0 || k.rest[0].slot >= end:
		case k.marks:
			k.rest = k.rest[c.fileMarks(k.of, k.rest, end):]
		default:
			k.rest = k.rest[c.fileSightings(k.of, k.rest, end):]
		}
	}
}

func (c *canvass) fileSightings(s *translation, runs []stretch, end uint32) (filed int) {
	d, ruler := c.dossiers, c.Ruler
	for i := range runs {
		run := &runs[i]
		if run.slot >= end {
			return i
		}
		ticks := ruler.Ticks(run.span())
		if ticks == 0 || run.traits&alone != 0 && !c.admits(run) {
			continue
		}
		v, f := s.views[run.id], &d.files[run.slot-d.first]
		if v == nil {
			v = c.viewOf(s, run.id)
		}
		switch f.view {
		case nil:
			f.view, f.ticks = v, ticks
		case v:
			f.ticks |= ticks
		default:
			d.others = append(d.others, sighting{v, ticks, f.next})
			f.next = uint32(len(d.others))
		}
	}
	return len(runs)
}

func (c *canvass) fileMarks(s *translation, marks []stretch, end uint32) (filed int) {
	d, ruler, tracks := c.dossiers, c.Ruler, uint32(c.tracks)
	written := d.written
	for ; filed < len(marks) && marks[filed].slot < end; filed++ {
		mark := &marks[filed]
		ticks := ruler.Ticks(mark.span())
		if ticks == 0 || mark.traits&alone != 0 && !c.admits(mark) {
			continue
		}
		t, session := s.tracks[mark.id], mark.slot-d.first
		at := (session*tracks+t.index)*signKinds + uint32(kindOfSign[mark.traits%(1<<traitBits)])
		d.signs[at] |= ticks
		d.files[session].marked |= senderBit(t.sender)
		written = append(written, at)
	}
	d.written = written
	return filed
}

// admits reports whether a stretch that stands alone is read. That depends on who asks, so a poll only notes its session.
func (c *canvass) admits(s *stretch) bool {
	if !c.personal {
		c.lonely = append(c.lonely, s.slot)
	}
	return c.personal && s.counts(c.reads())
}
