package window

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"sort"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/varint"
)

// A record is a stretch in 8 bytes. These are where its fields begin, and where the last ends.
// Each holds the low bits of its value, and the high ones are its shelf's.
const (
	lengthAt    = 13 // after from
	traitsAt    = 32
	idAt        = traitsAt + traitBits
	slotAt      = 48
	recordBytes = 8
)

type record uint64

func (r record) from() int64    { return int64(r & (1<<lengthAt - 1)) }
func (r record) length() int64  { return int64(uint32(r) >> lengthAt) }
func (r record) traits() traits { return traits(r>>traitsAt) & (1<<traitBits - 1) }
func (r record) id() uint32     { return uint32(r>>idAt) & (1<<(slotAt-idAt) - 1) }
func (r record) slot() uint32   { return uint32(r >> slotAt) }

// split returns a stretch's record, and what is left of it for its shelf.
func (s *stretch) split() (record, stretch) {
	r := record(s.from)&(1<<lengthAt-1) | record(uint32(s.length)<<lengthAt) | record(s.traits)<<traitsAt |
		record(s.id&(1<<(slotAt-idAt)-1))<<idAt | record(s.slot)<<slotAt
	return r, stretch{from: s.from - r.from(), length: s.length - int32(r.length()), endsBefore: s.endsBefore, slot: s.slot - r.slot(), id: s.id - r.id()}
}

// shelf is the stored stretches that begin in the same 8 s, in order of slot. A set holds late reports from minutes
// back, and a question about one episode should read only those near it. It is read where it lies, with no decoding.
type shelf struct {
	// base is what is added to each record. Mostly it has only a from.
	base stretch
	// end is where the last stretch ends.
	end int64
	part
}

func (s *shelf) overlaps(span clock.Span) bool { return s.base.from < span.To && span.From < s.end }

func recordAt(records []byte) record { return record(binary.LittleEndian.Uint64(records)) }

// stretchOf trusts the checksum for meaning. For safety, the caller must check the id and the slot.
func (s *shelf) stretchOf(r record) stretch {
	b := &s.base
	return stretch{
		from: b.from + r.from(), length: b.length + int32(r.length()), endsBefore: b.endsBefore,
		traits: r.traits(), slot: b.slot + r.slot(), id: b.id + r.id(),
	}
}

// seek drops those of some of the shelf's records that come before a slot.
func (s *shelf) seek(records []byte, slot uint32) []byte {
	reached := func(i int) bool { return s.base.slot+recordAt(records[i*recordBytes:]).slot() >= slot }
	if len(records) == 0 || reached(0) {
		return records
	}
	return records[recordBytes*sort.Search(len(records)/recordBytes, reached):]
}

// shelved returns the shelves of a list that is being built.
func (l *stretches) shelved() []shelf {
	type filling struct {
		base    stretch
		end     int64
		records []byte
	}
	byBase := map[stretch]*filling{}
	var latest *filling
	for _, at := range l.newest {
		for ; at != 0; at = l.previous[at-1] {
			one := &l.all[at-1]
			r, base := one.split()
			if latest == nil || latest.base != base {
				if latest = byBase[base]; latest == nil {
					latest = &filling{base: base, end: base.from}
					byBase[base] = latest
				}
			}
			latest.end, latest.records = max(latest.end, one.to()), binary.LittleEndian.AppendUint64(latest.records, uint64(r))
		}
	}
	shelves := make([]shelf, len(byBase))
	for i, base := range slices.SortedFunc(maps.Keys(byBase), compareBases) {
		shelves[i].base, shelves[i].end = base, byBase[base].end
		shelves[i].hold(byBase[base].records)
	}
	return shelves
}

func compareBases(a, b stretch) int {
	return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.slot, b.slot), cmp.Compare(a.id, b.id),
		cmp.Compare(a.length, b.length), cmp.Compare(a.endsBefore, b.endsBefore))
}

// append appends the list's shelves to a table of contents, and their records to the parts.
func (l *stretches) append(contents []byte, parts [][]byte) ([]byte, [][]byte) {
	shelves := l.shelves
	if len(l.all) > 0 {
		shelves = l.shelved()
	}
	contents = varint.AppendInts(contents, len(shelves))
	var before int64
	for i := range shelves {
		s, b := &shelves[i], &shelves[i].base
		contents, before = appendSpan(contents, clock.Span{From: b.from - before, To: s.end - before}), b.from
		contents = varint.AppendInts(contents, int(b.length), int(b.endsBefore), int(b.slot), int(b.id), len(s.bytes()))
		parts = append(parts, s.bytes())
	}
	return contents, parts
}

func (l *stretches) read(r *varint.Reader, ids int, place func(*part)) {
	l.ids, l.shelves = uint32(ids), make([]shelf, r.Count())
	var before int64
	for i := range l.shelves {
		s, span := &l.shelves[i], readSpan(r)
		s.base.from, s.end, before = before+span.From, before+span.To, before+span.From
		s.base.length, s.base.endsBefore, s.base.slot, s.base.id = int32(r.Below(math.MaxInt32)), int16(r.Below(Blur+1)), r.Below(math.MaxInt32), r.Below(ids)
		if place(&s.part); (s.to-s.from)%recordBytes != 0 {
			r.Fail()
		}
	}
}
