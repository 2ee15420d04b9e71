package votes

import (
	"cmp"
	"iter"
	"slices"
	"sync"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lib/flatmap"
)

// LaneSums is what lanes counted on each relay in some seconds, as the control of one relay reads it.
// That can be all of a shard's votes, several times a second. So they are copied into memory that is used again, and are sorted and not hashed.
type LaneSums struct {
	// ForOneRelay says that the control of another relay may find other votes late.
	ForOneRelay bool
	// The rest is in the blocks of LanesOfEveryRelay up to the log index Sealed.
	Sealed uint64

	seconds relayvote.Seconds
	start   int64 // of the watermark of the relay whose control this is
	// terms are yet to be added up. Their counts lie in counts, and their places in order.
	terms  []term
	order  []placedTerm
	counts []relayvote.Counts
	sum    []relayvote.Counts
}

// relayID is what adding up needs of a relay, worked out once.
type relayID struct {
	name string
	// hash stands for the name. Clients cannot choose two names that share one.
	hash     flatmap.Hash
	total    relayvote.RoomID
	voteless bool
}

func identify(name string) relayID {
	return relayID{name, flatmap.HashOf(name), relayvote.TotalID(name), relayvote.IsVoteless(name)}
}

// laneOnRelay orders sums, in memory and sealed alike.
type laneOnRelay struct {
	lane  uint64
	relay flatmap.Hash
}

func (k laneOnRelay) compare(o laneOnRelay) int {
	if k.lane != o.lane {
		return cmp.Compare(k.lane, o.lane)
	}
	return cmp.Compare(k.relay, o.relay)
}

// term is some of a lane's votes on a relay, whose counts are LaneSums.counts[from:to].
type term struct {
	relay    *relayID
	first    int64
	from, to uint32
}

type placedTerm struct {
	laneOnRelay
	place uint32
	late  bool
}

// SumKey names a lane's votes on a relay that were late, or those that were not.
type SumKey struct {
	Lane uint64
	Late bool
	on   *relayID
}

// Relay returns the relay's name.
func (k SumKey) Relay() string { return k.on.name }

var spareSums = sync.Pool{New: func() any { return new(LaneSums) }}

// SumLanes takes what the book holds in memory of the totals that are wanted. The caller must release the result.
func (b *Book) SumLanes(want relayvote.Want) *LaneSums {
	sums := newSums(want.Seconds, b.StartOf(want.About))
	sums.Sealed = b.eachPage(want.Seconds, sums.add)
	return sums
}

func newSums(seconds relayvote.Seconds, start int64) *LaneSums {
	sums := spareSums.Get().(*LaneSums)
	sums.seconds, sums.start = seconds, start
	return sums
}

// Release ends the use of the sums, and of their tallies.
func (s *LaneSums) Release() {
	clear(s.terms)
	*s = LaneSums{terms: s.terms[:0], order: s.order[:0], counts: s.counts[:0], sum: s.sum}
	spareSums.Put(s)
}

// ReadBlock takes what a block holds.
func (s *LaneSums) ReadBlock(block []byte) error { return eachTally(block, anyRelay, s.add) }

func (s *LaneSums) add(relay *relayID, c *Counted) {
	t := c.InControl(s.start).Within(s.seconds)
	if len(t.Counts) == 0 {
		return
	}
	s.ForOneRelay = s.ForOneRelay || c.Behind != 0
	from := len(s.counts)
	if from+len(t.Counts) > cap(s.counts) {
		s.counts = slices.Grow(s.counts, from+len(t.Counts)) // append would grow a long list by only a quarter
	}
	s.counts = append(s.counts, t.Counts...)
	s.order = append(s.order, placedTerm{laneOnRelay{c.Lane, relay.hash}, uint32(len(s.terms)), t.Late})
	s.terms = append(s.terms, term{relay, t.First, uint32(from), uint32(len(s.counts))})
}

// lateLanes returns, in order, the lanes that have late votes.
func (s *LaneSums) lateLanes() (lanes []uint64) {
	for i := range s.order {
		if s.order[i].late {
			lanes = append(lanes, s.order[i].lane)
		}
	}
	slices.Sort(lanes)
	return lanes
}

// All yields the sums in the order of laneOnRelay. Each has no Room, and its counts are valid until the next.
func (s *LaneSums) All() iter.Seq2[SumKey, relayvote.Tally] {
	slices.SortFunc(s.order, func(a, b placedTerm) int {
		switch {
		case a.laneOnRelay != b.laneOnRelay || a.late == b.late:
			return a.compare(b.laneOnRelay)
		case a.late:
			return 1
		}
		return -1
	})
	return func(yield func(SumKey, relayvote.Tally) bool) {
		for rest := s.order; len(rest) > 0; {
			first, count := rest[0], 1
			for count < len(rest) && rest[count].laneOnRelay == first.laneOnRelay && rest[count].late == first.late {
				count++
			}
			sum := s.sumOf(rest[:count])
			sum.Late, rest = first.late, rest[count:]
			if !yield(SumKey{first.lane, first.late, s.terms[first.place].relay}, sum) {
				return
			}
		}
	}
}

func (s *LaneSums) sumOf(some []placedTerm) relayvote.Tally {
	if t := &s.terms[some[0].place]; len(some) == 1 {
		return relayvote.Tally{First: t.first, Counts: s.counts[t.from:t.to]}
	}
	s.sum = append(s.sum[:0], make([]relayvote.Counts, s.seconds.Len())...)
	for _, placed := range some {
		t := &s.terms[placed.place]
		relayvote.AddCounts(s.sum[t.first-s.seconds.First:], s.counts[t.from:t.to])
	}
	return relayvote.Tally{First: s.seconds.First, Counts: s.sum}
}
