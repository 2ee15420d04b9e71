package window

import (
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/clock"
)

// joinDepth bounds the search for a stretch to extend. A miss costs space, not truth.
const joinDepth = 24

// stretch is a time in which something held for a session.
type stretch struct {
	from int64
	// length is in ms. A stretch that is alone came from one report, which ended endsBefore ms before it.
	length     int32
	endsBefore int16
	traits     traits
	slot       uint32
	id         uint32 // a shape or a stream
}

// traits is a symptom.Sign and some flags.
type traits uint8

const (
	signBits traits = 7
	vague    traits = 8
	alone    traits = 16
	// starved says that packets were missing, which a slow encoder or decoder does not cause.
	starved traits = 32
)

const traitBits = 6

func (t traits) sign() symptom.Sign { return symptom.Sign(t & signBits) }

func (s *stretch) to() int64 { return s.from + int64(s.length) }

func (s *stretch) span() clock.Span { return clock.Span{From: s.from, To: s.to()} }

// counts reports whether the stretch may be read by a question that reads the given report ends.
// Joined stretches always may: a question keeps Reach and Blur clear of the limits of what it reads.
func (s *stretch) counts(ends clock.Span) bool {
	return s.traits&alone == 0 || ends.Contains(s.to()-int64(s.endsBefore))
}

// stretches is a list that is either being built, or was decoded into shelves.
type stretches struct {
	all []stretch
	// Each session's stretches are chained, newest first, by index plus one.
	newest, previous []uint32

	shelves []shelf
	// ids is how many shapes or streams the set has.
	ids uint32
}

// add records that id had the traits during a span, by a report that ended at end.
func (l *stretches) add(slot, id uint32, t traits, during clock.Span, end int64) {
	if missing := int(slot) + 1 - len(l.newest); missing > 0 {
		l.newest = append(l.newest, make([]uint32, missing)...)
	}
	var endsBefore int16
	if end-during.From > Reach {
		t, endsBefore = t|alone, int16(during.To-end)
	} else {
		for at, depth := l.newest[slot], 0; at != 0 && depth < joinDepth; at, depth = l.previous[at-1], depth+1 {
			s := &l.all[at-1]
			if s.id == id && s.traits == t && during.From <= s.to() && s.from <= during.To && s.length < 1<<30 {
				from := min(s.from, during.From)
				s.from, s.length = from, int32(max(s.to(), during.To)-from)
				return
			}
		}
	}
	fresh := stretch{from: during.From, length: int32(during.Length()), endsBefore: endsBefore, traits: t, slot: slot, id: id}
	l.all, l.previous = append(l.all, fresh), append(l.previous, l.newest[slot])
	l.newest[slot] = uint32(len(l.all))
}

// overlaps reports whether the stretch shares any time with a span that is not empty.
func (s *stretch) overlaps(span clock.Span) bool { return s.from < span.To && span.From < s.to() }

// near visits the stretches that overlap the span, until visit wants no more. It reports whether it saw them all.
func (l *stretches) near(span clock.Span, visit func(*stretch) (more bool)) bool {
	for i := range l.all {
		if s := &l.all[i]; s.overlaps(span) && !visit(s) {
			return false
		}
	}
	var one stretch
	for i := range l.shelves {
		s := &l.shelves[i]
		if !s.overlaps(span) {
			continue
		}
		for rest := s.bytes(); len(rest) > 0; rest = rest[recordBytes:] {
			r := recordAt(rest)
			if from := s.base.from + r.from(); from >= span.To || from+int64(s.base.length)+r.length() <= span.From {
				continue
			}
			if one = s.stretchOf(r); one.id < l.ids && !visit(&one) {
				return false
			}
		}
	}
	return true
}

// ofSession is near for one session.
func (l *stretches) ofSession(slot uint32, span clock.Span, visit func(*stretch)) {
	if int(slot) < len(l.newest) {
		for at := l.newest[slot]; at != 0; at = l.previous[at-1] {
			if s := &l.all[at-1]; s.overlaps(span) {
				visit(s)
			}
		}
	}
	var one stretch
	for i := range l.shelves {
		s := &l.shelves[i]
		if !s.overlaps(span) {
			continue
		}
		for rest := s.seek(s.bytes(), slot); len(rest) > 0; rest = rest[recordBytes:] {
			if one = s.stretchOf(recordAt(rest)); one.slot != slot {
				break
			} else if one.overlaps(span) && one.id < l.ids {
				visit(&one)
			}
		}
	}
}

// bytes leaves out the shelves' own, which are the stored set's.
func (l *stretches) bytes() int {
	const stretchBytes, shelfBytes = 24, 96
	return stretchBytes*cap(l.all) + 4*(cap(l.newest)+cap(l.previous)) + shelfBytes*len(l.shelves)
}
