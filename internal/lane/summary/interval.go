package summary

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/clock"
)

// joinDepth bounds the walk along a session's intervals for one to extend. A session that has more finds it in Intervals.latest.
const joinDepth = 24

// Interval is a time in which something held for a session.
type Interval struct {
	From int64
	// Length is in ms. An interval that is alone came from one report, which ended endsBefore ms before it.
	Length     int32
	endsBefore int16
	Traits     Traits
	Slot       uint32
	ID         uint32 // a shape or a stream
}

// Traits is a symptom.Sign and some flags.
type Traits uint8

const (
	signBits Traits = 7
	Vague    Traits = 8
	Alone    Traits = 16
	// Starved says that packets were missing, which a slow encoder or decoder does not cause.
	Starved Traits = 32
)

// TraitBits is how many bits Traits use.
const TraitBits = 6

// Sign leaves out the flags.
func (t Traits) Sign() symptom.Sign { return symptom.Sign(t & signBits) }

func (s *Interval) to() int64 { return s.From + int64(s.Length) }

// Span is the interval's time.
func (s *Interval) Span() clock.Span { return clock.Span{From: s.From, To: s.to()} }

// ReadBy reports whether the interval may be read by a question that reads the given report ends.
// Joined intervals always may: a question keeps Reach and Blur clear of the limits of what it reads.
func (s *Interval) ReadBy(ends clock.Span) bool {
	return s.Traits&Alone == 0 || ends.Contains(s.End())
}

// End is when the report ended that an interval came from, if that is Alone.
func (s *Interval) End() int64 { return s.to() - int64(s.endsBefore) }

// Intervals is a list that is either being built, or was decoded into buckets.
type Intervals struct {
	All []Interval
	// Each session's intervals are chained, newest first, by index plus one.
	Newest, Previous []uint32

	// latest has the newest interval of each series, by index plus one, once its session has over joinDepth intervals.
	// Without it, each report of a viewer with many troubled tracks would add an interval for every one of them.
	latest map[series]uint32
	// withdrawn counts the intervals of All that are in no chain, and overlap no time.
	withdrawn int

	Buckets []Bucket
	// ids is how many shapes or streams the set has.
	ids uint32
}

// series is the intervals that may be joined with each other.
type series struct{ slot, id, traits uint32 }

// intervalOf says that id had the traits during a span, by a report that ended at end.
func intervalOf(slot, id uint32, t Traits, during clock.Span, end int64) Interval {
	one := Interval{From: during.From, Length: int32(during.Length()), Traits: t, Slot: slot, ID: id}
	if end-during.From > Reach {
		one.Traits, one.endsBefore = t|Alone, int16(during.To-end)
	}
	return one
}

// add joins an interval only to one that it makes leastGrowth ms longer. It reports whether it did no more than prolong the session's newest.
func (l *Intervals) add(one *Interval, leastGrowth int64) (prolonged bool) {
	slot, during := one.Slot, one.Span()
	if missing := int(slot) + 1 - len(l.Newest); missing > 0 {
		l.Newest = append(l.Newest, make([]uint32, missing)...)
	}
	if one.Traits&Alone == 0 {
		at := l.Newest[slot]
		for depth := 0; at != 0 && depth < joinDepth; at, depth = l.Previous[at-1], depth+1 {
			if s := &l.All[at-1]; s.ID == one.ID && s.Traits == one.Traits && s.joins(during, leastGrowth) {
				prolonged = depth == 0 && s.From <= during.From
				s.cover(during)
				return prolonged
			}
		}
		if at != 0 {
			key := series{slot, one.ID, uint32(one.Traits)}
			if latest := l.latest[key]; latest != 0 && l.All[latest-1].joins(during, leastGrowth) {
				l.All[latest-1].cover(during)
				return false
			}
			if l.latest == nil {
				l.latest = map[series]uint32{}
			}
			l.latest[key] = uint32(len(l.All)) + 1
		}
	}
	if len(l.All) == cap(l.All) {
		// append would copy a large list five times as often.
		l.All, l.Previous = slices.Grow(l.All, len(l.All)), slices.Grow(l.Previous, len(l.All))
	}
	l.All, l.Previous = append(l.All, *one), append(l.Previous, l.Newest[slot])
	l.Newest[slot] = uint32(len(l.All))
	return false
}

// joins reports whether a span touches the interval, and would make it at least so many ms longer.
func (s *Interval) joins(span clock.Span, leastGrowth int64) bool {
	return span.From <= s.to() && s.From <= span.To && s.Length < 1<<30 && s.Span().Cover(span).Length()-int64(s.Length) >= leastGrowth
}

func (s *Interval) cover(span clock.Span) {
	joined := s.Span().Cover(span)
	s.From, s.Length = joined.From, int32(joined.Length())
}

// overlaps reports whether the interval shares any time with a span that is not empty.
func (s *Interval) overlaps(span clock.Span) bool { return s.From < span.To && span.From < s.to() }

// Near visits the intervals that overlap the span, until visit wants no more. It reports whether it saw them all.
func (l *Intervals) Near(span clock.Span, visit func(*Interval) (more bool)) bool {
	return l.near(span, nil, visit)
}

// EachOnRelay visits the runs of Watching on one relay that overlap the span.
func (s *Set) EachOnRelay(relay string, span clock.Span, visit func(*Interval)) {
	number := slices.Index(s.Relays, relay)
	if number < 0 {
		return
	}
	shapes := make([]bool, len(s.Shapes))
	for id := range shapes {
		shapes[id] = int(s.Shapes[id].Relay) == number
	}
	s.Watching.near(span, shapes, func(run *Interval) bool {
		visit(run)
		return true
	})
}

// near is Near. It passes over an id for which wanted is false.
func (l *Intervals) near(span clock.Span, wanted []bool, visit func(*Interval) (more bool)) bool {
	unwanted := func(id uint32) bool { return int(id) < len(wanted) && !wanted[id] }
	for i := range l.All {
		if s := &l.All[i]; !unwanted(s.ID) && s.overlaps(span) && !visit(s) {
			return false
		}
	}
	var one Interval
	for i := range l.Buckets {
		s := &l.Buckets[i]
		if !s.Overlaps(span) {
			continue
		}
		for rest := s.Bytes(); len(rest) > 0; rest = rest[RecordBytes:] {
			r := RecordAt(rest)
			if from := s.Base.From + r.From(); unwanted(s.Base.ID+r.ID()) || from >= span.To || from+int64(s.Base.Length)+r.Length() <= span.From {
				continue
			}
			one = s.IntervalOf(r)
			if one.ID < l.ids && !visit(&one) {
				return false
			}
		}
	}
	return true
}

// OfSession is Near for one session.
func (l *Intervals) OfSession(slot uint32, span clock.Span, visit func(*Interval)) {
	if int(slot) < len(l.Newest) {
		for at := l.Newest[slot]; at != 0; at = l.Previous[at-1] {
			if s := &l.All[at-1]; s.overlaps(span) {
				visit(s)
			}
		}
	}
	if len(l.Buckets) == 0 {
		return // before anything is moved to the heap
	}
	var one Interval
	for i := range l.Buckets {
		s := &l.Buckets[i]
		if !s.Overlaps(span) {
			continue
		}
		for rest := s.Seek(s.Bytes(), slot); len(rest) > 0; rest = rest[RecordBytes:] {
			one = s.IntervalOf(RecordAt(rest))
			if one.Slot != slot {
				break
			} else if one.overlaps(span) && one.ID < l.ids {
				visit(&one)
			}
		}
	}
}

// OfSessions is OfSession for some slots, which are in order. It gives each interval with the index of its slot.
func (l *Intervals) OfSessions(slots []uint32, span clock.Span, visit func(int, *Interval)) {
	var index int
	ofSlot, building := func(one *Interval) { visit(index, one) }, Intervals{All: l.All, Newest: l.Newest, Previous: l.Previous}
	for index = range slots {
		building.OfSession(slots[index], span, ofSlot)
	}
	var one Interval
	for i := range l.Buckets {
		s := &l.Buckets[i]
		if !s.Overlaps(span) {
			continue
		}
		rest := s.Bytes()
		for index, slot := range slots {
			for rest = s.SeekNear(rest, slot); len(rest) > 0; rest = rest[RecordBytes:] {
				if one = s.IntervalOf(RecordAt(rest)); one.Slot != slot {
					break
				} else if one.overlaps(span) && one.ID < l.ids {
					visit(index, &one)
				}
			}
		}
	}
}

// bytes leaves out the buckets' own, which are the stored set's.
func (l *Intervals) bytes() int {
	const intervalBytes, bucketBytes, seriesBytes = 24, 96, 32
	return intervalBytes*cap(l.All) + 4*(cap(l.Newest)+cap(l.Previous)) + bucketBytes*len(l.Buckets) + seriesBytes*len(l.latest)
}
