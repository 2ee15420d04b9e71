package summary

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"example.com/freezeframe/internal/lane/clock"
)

// A grid adds up reports, so a session that told of one second many times would count as many viewers. No client does.
// In a second on which a session's reports come to more than mostTimesOver, it therefore counts for nothing.
//
// Which sessions those may be shows in Watching, without a look at any report: one that overlaps by more than jitter is
// joined to no interval. An interval then holds under two seconds of reports on any second, so it takes three to pass the limit.
const (
	// mostTimesOver leaves room for a clock that is set back, which makes two.
	mostTimesOver = 4
	// A report is joined to an interval that already has up to jitterMs of it, and up to one part in jitterParts.
	jitterMs, jitterParts = 250, 4
)

// jitterOf returns how much of a report's interval may be covered already.
func jitterOf(interval clock.Span) int64 { return min(jitterMs, interval.Length()/jitterParts) }

// WatchingNeed returns what Overlapping needs.
func (g *Grid) WatchingNeed() *Need { return VettingNeed(g.Reads()) }

// Overlapping returns, in order, at least the slots of the sessions that tell of one of the grid's seconds too many times over.
func (g *Grid) Overlapping(sets []*Set, sessions int) (slots []uint32) {
	span, sets := g.Reads(), Within(sets, g.Reads())
	// Intervals come nearly in order of time, so this pass leaves few sessions to be sorted.
	depths, doubtful := make([]depth, sessions), map[uint32]bool{}
	for _, s := range sets {
		s.Watching.deepen(depths, span, doubtful)
	}
	return g.OverlappingAmong(sets, slices.Sorted(maps.Keys(doubtful)))
}

// OverlappingAmong is Overlapping for some slots, in order.
func (g *Grid) OverlappingAmong(sets []*Set, doubtful []uint32) (slots []uint32) {
	span, sets := g.Reads(), Within(sets, g.Reads())
	var runs []Interval
	for _, slot := range doubtful {
		runs = runs[:0]
		for _, s := range sets {
			s.Watching.OfSession(slot, span, func(run *Interval) { runs = append(runs, *run) })
		}
		slices.SortFunc(runs, func(a, b Interval) int { return cmp.Compare(a.From, b.From) })
		var d depth
		if slices.ContainsFunc(runs, func(run Interval) bool { return d.add(run.From-span.From, run.to()-span.From) }) {
			slots = append(slots, slot)
		}
	}
	return slots
}

// deepen adds the intervals that overlap a span to their sessions' depths, and notes the slots that reach three.
// It reads every session of a lane, and takes from each record only the fields that it needs.
func (l *Intervals) deepen(depths []depth, span clock.Span, doubtful map[uint32]bool) {
	length := span.Length()
	add := func(slot uint32, from, to int64) {
		if from >= length || to <= 0 || int(slot) >= len(depths) {
			return
		}
		third := depths[slot].add(from, to)
		if third {
			doubtful[slot] = true
		}
	}
	for i := range l.All {
		run := &l.All[i]
		add(run.Slot, run.From-span.From, run.to()-span.From)
	}
	for i := range l.Buckets {
		bucket := &l.Buckets[i]
		if !bucket.Overlaps(span) {
			continue
		}
		base := &bucket.Base
		for rest := bucket.Bytes(); len(rest) > 0; rest = rest[RecordBytes:] {
			r := RecordAt(rest)
			from := base.From + r.From() - span.From
			add(base.Slot+r.Slot(), from, from+int64(base.Length)+r.Length())
		}
	}
}

// depth is the two latest ends of a session's intervals, in ms from the start of some span.
type depth struct{ latest, next int32 }

// add reports whether an interval begins before two earlier ones have ended. Its times count from the span's start, and it must end after that.
func (d *depth) add(from, to int64) (third bool) {
	third, end := max(from+SeamMs, 0) < int64(d.next), int32(min(to, math.MaxInt32))
	d.latest, d.next = max(d.latest, end), max(d.next, min(d.latest, end))
	return third
}
