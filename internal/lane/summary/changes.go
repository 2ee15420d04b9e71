package summary

import (
	"iter"
	"sync/atomic"

	"example.com/freezeframe/internal/lane/clock"
)

// Log has the latest of what reports have added to a list of an open set, before that was joined with its neighbours.
// What was worked out from the set is kept up to date by it. A report that is withdrawn is logged once more.
type Log struct {
	// followed is set by readers. Most sets never have one, and keep no log.
	followed atomic.Bool
	// chunks are full but for the last. Dropped counts the intervals before them, and logged all.
	chunks          []*logChunk
	dropped, logged int
	// seen is how many intervals any reader has had.
	seen atomic.Int64
}

type logChunk struct {
	// covers lets a reader of the past skip the present, which nearly all chunks are about.
	covers    clock.Span
	intervals [chunkIntervals]Interval
}

// A log holds eight seconds of a full lane in a fault.
const chunkIntervals, mostChunks = 255, 1024

// prolonging says, of a logged run, that it did no more than prolong its session's newest interval.
const prolonging Traits = 1 << TraitBits

func (l *Log) add(one *Interval) {
	at := l.logged % chunkIntervals
	if at == 0 {
		l.beginChunk()
	}
	c := l.chunks[len(l.chunks)-1]
	c.covers = c.covers.Cover(one.Span())
	// The reports that a session sent together mostly come to one run.
	if unseen := l.logged > int(l.seen.Load()); at > 0 && unseen {
		if last := &c.intervals[at-1]; last.isProlongedBy(one) {
			last.cover(one.Span())
			return
		}
	}
	c.intervals[at] = *one
	l.logged++
}

func (s *Interval) isProlongedBy(next *Interval) bool {
	sameSeries := s.Slot == next.Slot && s.ID == next.ID && s.Traits&Alone == 0
	return next.Traits == prolonging && sameSeries && s.joins(next.Span(), 0)
}

func (l *Log) beginChunk() {
	if len(l.chunks) < mostChunks {
		l.chunks = append(l.chunks, new(logChunk))
		return
	}
	oldest := l.chunks[0]
	oldest.covers = clock.Span{}
	l.chunks, l.dropped = append(l.chunks[1:], oldest), l.dropped+chunkIntervals
}

// Follow returns the place of the next interval that will be logged. It counts as a read.
func (l *Log) Follow() (place int) {
	if !l.followed.Load() || int(l.seen.Load()) != l.logged { // a store would take the cache line from the other readers
		l.followed.Store(true)
		l.seen.Store(int64(l.logged))
	}
	return l.logged
}

// Has reports whether the log still has all from a place on. It has not if that is negative.
func (l *Log) Has(place int) bool { return place >= l.dropped }

// From yields, in order, the intervals from a place on that overlap a span. The log must have them.
func (l *Log) From(place int, span clock.Span) iter.Seq[*Interval] {
	return func(yield func(*Interval) bool) {
		for at, end := place-l.dropped, l.logged-l.dropped; at < end; at += chunkIntervals - at%chunkIntervals {
			c := l.chunks[at/chunkIntervals]
			if !c.covers.Overlaps(span) {
				continue
			}
			some := c.intervals[at%chunkIntervals : min(chunkIntervals, at%chunkIntervals+end-at)]
			for i := range some {
				if one := &some[i]; one.overlaps(span) && !yield(one) {
					return
				}
			}
		}
	}
}

// Logs returns those of Watching and of Marks. The set must be Open.
func (s *Set) Logs() [2]*Log { return [...]*Log{&s.open.runs, &s.open.marks} }

// Open reports whether the set has the form that can take more reports. Sealed says whether it may get any.
func (s *Set) Open() bool { return s.open != nil }

// Holds reports whether the interval says all that another of the same series does.
func (s *Interval) Holds(other *Interval) bool {
	return s.Traits == other.Traits&^prolonging && s.From <= other.From && other.to() <= s.to()
}
