package window

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"sync"

	"example.com/freezeframe/internal/core/clock"
	"example.com/freezeframe/internal/core/symptom"
)

const (
	// joinDepth bounds the search for a stretch to extend. A miss costs space, not truth.
	joinDepth = 24
	// A shelf holds the stretches that begin within 1<<shelfShift ms.
	shelfShift = 13
)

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
	ids int
}

// shelf is the stretches of a few seconds. A set holds late reports from minutes back,
// and a question about one episode should decode only those near it.
type shelf struct {
	span     clock.Span
	count    int
	encoded  []byte
	decoding sync.Once
	all      []stretch
}

// add records that id had the traits during a span, by a report that ended at end.
func (l *stretches) add(slot, id uint32, t traits, during clock.Span, end int64) {
	if missing := int(slot) + 1 - len(l.newest); missing > 0 {
		l.newest = append(l.newest, make([]uint32, missing)...)
	}
	fresh := stretch{from: during.From, length: int32(during.Length()), traits: t, slot: slot, id: id}
	if end-during.From > Reach {
		fresh.traits |= alone
		fresh.endsBefore = int16(during.To - end)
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
	l.all, l.previous = append(l.all, fresh), append(l.previous, l.newest[slot])
	l.newest[slot] = uint32(len(l.all))
}

// near visits lists that together hold every stretch that overlaps the span.
func (l *stretches) near(span clock.Span, visit func([]stretch)) {
	visit(l.all)
	for i := range l.shelves {
		if s := &l.shelves[i]; s.span.Overlaps(span) {
			s.decoding.Do(func() { s.decode(l.ids) })
			visit(s.all)
		}
	}
}

// bySlot visits lists, each in order of slot, that together hold every stretch that overlaps the span.
func (l *stretches) bySlot(span clock.Span, visit func([]stretch)) {
	if len(l.all) == 0 {
		l.near(span, func(list []stretch) {
			if len(list) > 0 {
				visit(list)
			}
		})
		return
	}
	var found []stretch
	for i := range l.all {
		if s := &l.all[i]; s.from < span.To && span.From < s.to() {
			found = append(found, *s)
		}
	}
	if len(found) > 0 {
		visit(sortedBySlot(found))
	}
}

// sortedBySlot sorts a long list by counting, as it has about as many stretches as slots.
func sortedBySlot(list []stretch) []stretch {
	const short = 256
	if len(list) < short {
		slices.SortStableFunc(list, func(a, b stretch) int { return cmp.Compare(a.slot, b.slot) })
		return list
	}
	var highest uint32
	for i := range list {
		highest = max(highest, list[i].slot)
	}
	starts := make([]uint32, highest+2)
	for i := range list {
		starts[list[i].slot+1]++
	}
	for slot := range highest {
		starts[slot+1] += starts[slot]
	}
	sorted := make([]stretch, len(list))
	for i := range list {
		start := &starts[list[i].slot]
		sorted[*start] = list[i]
		*start++
	}
	return sorted
}

func (l *stretches) bytes() int {
	const stretchBytes, shelfBytes = 24, 88
	n := stretchBytes*cap(l.all) + 4*(cap(l.newest)+cap(l.previous))
	for i := range l.shelves {
		n += shelfBytes + stretchBytes*l.shelves[i].count
	}
	return n
}

func (l *stretches) append(dst []byte) []byte {
	shelves := l.shelves
	if len(l.all) > 0 {
		shelves = shelve(l.all)
	}
	dst = binary.AppendUvarint(dst, uint64(len(shelves)))
	for i := range shelves {
		s := &shelves[i]
		dst = appendBytes(binary.AppendUvarint(appendSpan(dst, s.span), uint64(s.count)), s.encoded)
	}
	return dst
}

func shelve(all []stretch) []shelf {
	byStart := map[int64][]stretch{}
	for _, s := range all {
		byStart[s.from>>shelfShift] = append(byStart[s.from>>shelfShift], s)
	}
	shelves := make([]shelf, len(byStart))
	for i, start := range slices.Sorted(maps.Keys(byStart)) {
		shelves[i].encode(start<<shelfShift, byStart[start])
	}
	return shelves
}

func (s *shelf) encode(start int64, all []stretch) {
	all = sortedBySlot(all)
	s.span, s.count = clock.Span{From: start, To: start}, len(all)
	var slot uint32
	for _, one := range all {
		b := binary.AppendUvarint(s.encoded, uint64(one.slot-slot))
		b = binary.AppendUvarint(b, uint64(one.id)<<traitBits|uint64(one.traits))
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(one.from-start)), uint64(one.length))
		if one.traits&alone != 0 {
			b = binary.AppendUvarint(b, uint64(one.endsBefore))
		}
		s.encoded, s.span.To, slot = b, max(s.span.To, one.to()), one.slot
	}
}

func (l *stretches) read(r *reader, ids int) {
	l.ids, l.shelves = ids, make([]shelf, r.count())
	for i := range l.shelves {
		s := &l.shelves[i]
		if s.span, s.count, s.encoded = r.span(), r.count(), r.bytes(); s.count > len(s.encoded) {
			r.fail()
		}
	}
}

// decode trusts the checksum for meaning, but not for safety: it stops at the first value out of range.
func (s *shelf) decode(ids int) {
	all, b := make([]stretch, 0, s.count), s.encoded
	var slot uint32
	for at := 0; at < len(b); {
		var gap, head, from, length, endsBefore uint64
		gap, at = uvarintAt(b, at)
		head, at = uvarintAt(b, at)
		from, at = uvarintAt(b, at)
		length, at = uvarintAt(b, at)
		t := traits(head & (1<<traitBits - 1))
		if t&alone != 0 {
			endsBefore, at = uvarintAt(b, at)
		}
		if at > len(b) || head>>traitBits >= uint64(ids) || gap > math.MaxUint32-uint64(slot) {
			break
		}
		slot += uint32(gap)
		all = append(all, stretch{})
		one := &all[len(all)-1] // filled in place, as a copy would wait for the narrow stores
		one.from, one.length, one.endsBefore = s.span.From+int64(from), int32(length), int16(endsBefore)
		one.traits, one.slot, one.id = t, slot, uint32(head>>traitBits)
	}
	s.all = all
}
