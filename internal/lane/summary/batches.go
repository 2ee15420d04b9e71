package summary

import "example.com/freezeframe/internal/lane/clock"

// Batch is memory for Batches. It fits the processor's nearest cache.
type Batch [256]Interval

// Batches is Near for a reader of everybody. It visits the intervals a batch at a time, and has no branch on which overlap the span.
func (l *Intervals) Batches(span clock.Span, batch *Batch, visit func([]Interval)) {
	for all := l.All; len(all) > 0; all = all[min(len(all), len(batch)):] {
		n := 0
		for i := range all[:min(len(all), len(batch))] {
			one := &all[i]
			batch[uint8(n)] = *one
			n += bothNegative(one.From-span.To, span.From-one.to())
		}
		visit(batch[:n])
	}
	for i := range l.Buckets {
		bucket := &l.Buckets[i]
		if !bucket.Overlaps(span) {
			continue
		}
		const batchBytes = len(batch) * RecordBytes
		for records := bucket.Bytes(); len(records) > 0; records = records[min(len(records), batchBytes):] {
			visit(batch[:bucket.unpack(records[:min(len(records), batchBytes)], span, l.ids, batch)])
		}
	}
}

// unpack puts the records that overlap a span into a batch, and returns how many they are.
func (s *Bucket) unpack(records []byte, span clock.Span, ids uint32, batch *Batch) (n int) {
	base := s.Base
	for ; len(records) >= RecordBytes; records = records[RecordBytes:] {
		r, one := RecordAt(records), &batch[uint8(n)]
		from, length, id := base.From+r.From(), base.Length+int32(r.Length()), base.ID+r.ID()
		one.From, one.Length, one.endsBefore, one.Traits, one.Slot, one.ID = from, length, base.endsBefore, r.Traits(), base.Slot+r.Slot(), id
		if id < ids {
			n += bothNegative(from-span.To, span.From-from-int64(length))
		}
	}
	return n
}

// bothNegative is 1 or 0.
func bothNegative(a, b int64) int { return int(uint64(a&b) >> 63) }

// Excerpt returns a set with the runs and marks that overlap a span, and the same names and numbers. It may be read
// by Batches while s takes more reports. A set that is Sealed is its own excerpt.
func (s *Set) Excerpt(span clock.Span) *Set {
	if s.Sealed() {
		return s
	}
	part, batch := &Set{Counts: Counts{Streams: s.Streams, Relays: s.Relays, Shapes: s.Shapes}}, new(Batch)
	for from, to := range map[*Intervals]*Intervals{&s.Watching: &part.Watching, &s.Marks: &part.Marks} {
		overlapping := 0
		for i := range from.All {
			overlapping += bothNegative(from.All[i].From-span.To, span.From-from.All[i].to())
		}
		to.All = make([]Interval, 0, overlapping)
		from.Batches(span, batch, func(some []Interval) { to.All = append(to.All, some...) })
	}
	return part
}
