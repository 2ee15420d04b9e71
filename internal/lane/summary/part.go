package summary

import (
	"slices"
	"sync/atomic"

	"example.com/freezeframe/internal/lane/clock"
)

// Stored is the bytes of a stored set. It must vouch for those that it gives, which may be kept.
type Stored interface {
	Size() int
	Slice(from, to int) ([]byte, error)
}

// storedPageBytes is about what is kept beside each run of bytes, as a source reads whole pages.
const storedPageBytes = 4 << 10

// part is a run of a stored set's bytes, which is read when a question first needs it. A ticket
// needs about a quarter of a keynote's sets.
type part struct {
	from, to int
	held     atomic.Pointer[[]byte]
}

// Bytes panics if the part was not among a question's Need.
func (p *part) Bytes() []byte { return *p.held.Load() }

func (p *part) hold(b []byte) { p.held.Store(&b) }

// Need is what a question reads of a lane's sets.
type Need struct {
	// Ends covers the ends of the reports that it reads.
	Ends clock.Span
	// It reads the intervals that overlap these times: those of hurts too, if that is set.
	times []clock.Span
	Hurts bool
	// watchingOnly leaves out the marks too, and marksOnly all but those.
	watchingOnly, marksOnly bool
	// counts says that it counts the reports that end in Ends.
	counts bool
}

// Add notes a question that reads the reports that end in one span, for what they tell of another.
func (n *Need) Add(ends, during clock.Span) {
	n.Ends, n.times = n.Ends.Cover(ends), append(n.times, during)
}

// CountNeed returns what Count needs.
func CountNeed(span clock.Span) *Need { return &Need{Ends: span, counts: true} }

// MarksNeed returns what a reader of nothing but the Marks in a span needs.
func MarksNeed(span clock.Span) *Need {
	return &Need{Ends: span, times: []clock.Span{span}, marksOnly: true}
}

// reads reports whether it needs one of a set's lists.
func (n *Need) reads(s *Set, list *Intervals) bool {
	switch list {
	case &s.Watching:
		return !n.marksOnly
	case &s.Hurts:
		return n.Hurts && !n.watchingOnly
	}
	return !n.watchingOnly
}

// lacking returns the parts that are needed and not held, in the order in which they are stored.
func (s *Set) lacking(n *Need) (parts []*part) {
	if s.Whole() {
		return nil
	}
	for _, list := range s.lists() {
		wanted := n.reads(s, list)
		for i := 0; i < len(list.Buckets) && len(n.times) > 0 && wanted; i++ {
			if bucket := &list.Buckets[i]; bucket.held.Load() == nil && slices.ContainsFunc(n.times, bucket.Overlaps) {
				parts = append(parts, &bucket.part)
			}
		}
	}
	if ends := &s.sealed.ends; n.counts && ends.held.Load() == nil && !s.endsWithin(n.Ends) && s.sealed.cutsASecond(n.Ends) {
		parts = append(parts, ends)
	}
	return parts
}

// Lacks reports whether the set must Fetch before it can answer.
func (s *Set) Lacks(n *Need) bool { return len(s.lacking(n)) > 0 }

// Fetch reads what the set lacks from the bytes that it was opened from. It counts as a read.
func (s *Set) Fetch(n *Need, stored Stored) error {
	for parts := s.lacking(n); len(parts) > 0; {
		run := 1
		for run < len(parts) && parts[run].from == parts[run-1].to {
			run++
		}
		from, to := parts[0].from, parts[run-1].to
		if to > stored.Size() {
			return ErrDamaged
		}
		b, err := stored.Slice(from, to)
		if err != nil {
			return err
		}
		for _, p := range parts[:run] {
			p.hold(b[p.from-from : p.to-from])
		}
		s.sealed.size.Add(int64(len(b) + storedPageBytes))
		parts = parts[run:]
	}
	return nil
}
