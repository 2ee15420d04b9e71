package summary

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

// A record is an interval in 8 bytes. These are where its fields begin, and where the last ends.
// Each holds the low bits of its value, and the high ones are its bucket's.
const (
	lengthAt    = 13 // after from
	traitsAt    = 32
	idAt        = traitsAt + TraitBits
	slotAt      = 48
	RecordBytes = 8
)

type record uint64

func (r record) From() int64    { return int64(r & (1<<lengthAt - 1)) }
func (r record) Length() int64  { return int64(uint32(r) >> lengthAt) }
func (r record) Traits() Traits { return Traits(r>>traitsAt) & (1<<TraitBits - 1) }
func (r record) ID() uint32     { return uint32(r>>idAt) & (1<<(slotAt-idAt) - 1) }
func (r record) Slot() uint32   { return uint32(r >> slotAt) }

// split returns an interval's record, and what is left of it for its bucket.
func (s *Interval) split() (record, Interval) {
	r := record(s.From)&(1<<lengthAt-1) | record(uint32(s.Length)<<lengthAt) | record(s.Traits)<<traitsAt |
		record(s.ID&(1<<(slotAt-idAt)-1))<<idAt | record(s.Slot)<<slotAt
	return r, Interval{From: s.From - r.From(), Length: s.Length - int32(r.Length()), endsBefore: s.endsBefore, Slot: s.Slot - r.Slot(), ID: s.ID - r.ID()}
}

// Bucket is the stored intervals that begin in the same 8 s, in order of slot. A set holds late reports from minutes
// back, and a question about one episode should read only those near it. It is read where it lies, with no decoding.
type Bucket struct {
	// Base is what is added to each record. Mostly it has only a from.
	Base Interval
	// end is where the last interval ends.
	end int64
	part
}

// Overlaps reports whether any of the intervals may overlap the span.
func (s *Bucket) Overlaps(span clock.Span) bool { return s.Base.From < span.To && span.From < s.end }

// RecordAt returns the first of some records.
func RecordAt(records []byte) record { return record(binary.LittleEndian.Uint64(records)) }

// IntervalOf trusts the checksum for meaning. For safety, the caller must check the id and the slot.
func (s *Bucket) IntervalOf(r record) Interval {
	b := &s.Base
	return Interval{
		From: b.From + r.From(), Length: b.Length + int32(r.Length()), endsBefore: b.endsBefore,
		Traits: r.Traits(), Slot: b.Slot + r.Slot(), ID: b.ID + r.ID(),
	}
}

// Seek drops those of some of the bucket's records that come before a slot.
func (s *Bucket) Seek(records []byte, slot uint32) []byte {
	reached := func(i int) bool { return s.Base.Slot+RecordAt(records[i*RecordBytes:]).Slot() >= slot }
	if len(records) == 0 || reached(0) {
		return records
	}
	return records[RecordBytes*sort.Search(len(records)/RecordBytes, reached):]
}

// SeekNear is Seek for a slot that is likely to come soon.
func (s *Bucket) SeekNear(records []byte, slot uint32) []byte {
	step := 8 * RecordBytes
	for ; step < len(records) && s.Base.Slot+RecordAt(records[step:]).Slot() < slot; step *= 2 {
		records = records[step:]
	}
	near := records[:min(step, len(records))]
	return records[len(near)-len(s.Seek(near, slot)):]
}

// bucketed returns the buckets of a list that is being built.
func (l *Intervals) bucketed() []Bucket {
	type filling struct {
		base    Interval
		end     int64
		records []byte
	}
	byBase := map[Interval]*filling{}
	var latest *filling
	for _, at := range l.Newest {
		for ; at != 0; at = l.Previous[at-1] {
			one := &l.All[at-1]
			r, base := one.split()
			if latest == nil || latest.base != base {
				latest = byBase[base]
				if latest == nil {
					latest = &filling{base: base, end: base.From}
					byBase[base] = latest
				}
			}
			latest.end, latest.records = max(latest.end, one.to()), binary.LittleEndian.AppendUint64(latest.records, uint64(r))
		}
	}
	buckets := make([]Bucket, len(byBase))
	for i, base := range slices.SortedFunc(maps.Keys(byBase), compareBases) {
		buckets[i].Base, buckets[i].end = base, byBase[base].end
		buckets[i].hold(byBase[base].records)
	}
	return buckets
}

func compareBases(a, b Interval) int {
	return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.Slot, b.Slot), cmp.Compare(a.ID, b.ID),
		cmp.Compare(a.Length, b.Length), cmp.Compare(a.endsBefore, b.endsBefore))
}

// append appends the list's buckets to a table of contents, and their records to the parts.
func (l *Intervals) append(contents []byte, parts [][]byte) ([]byte, [][]byte) {
	buckets := l.Buckets
	if len(l.All) > 0 {
		buckets = l.bucketed()
	}
	contents = varint.AppendInts(contents, len(buckets))
	var before int64
	for i := range buckets {
		s, b := &buckets[i], &buckets[i].Base
		contents, before = appendSpan(contents, clock.Span{From: b.From - before, To: s.end - before}), b.From
		contents = varint.AppendInts(contents, int(b.Length), int(b.endsBefore), int(b.Slot), int(b.ID), len(s.Bytes()))
		parts = append(parts, s.Bytes())
	}
	return contents, parts
}

func (l *Intervals) read(r *varint.Reader, ids int, place func(*part)) {
	l.ids, l.Buckets = uint32(ids), make([]Bucket, r.Count())
	var before int64
	for i := range l.Buckets {
		s, span := &l.Buckets[i], readSpan(r)
		s.Base.From, s.end, before = before+span.From, before+span.To, before+span.From
		s.Base.Length, s.Base.endsBefore, s.Base.Slot, s.Base.ID = int32(r.Below(math.MaxInt32)), int16(r.Below(Blur+1)), r.Below(math.MaxInt32), r.Below(ids)
		place(&s.part)
		if (s.to-s.from)%RecordBytes != 0 {
			r.Fail()
		}
	}
}
