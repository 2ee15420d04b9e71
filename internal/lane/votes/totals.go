package votes

import (
	"iter"
	"slices"
	"sync"

	"example.com/freezeframe/internal/diagnosis/relayvote"
)

// LaneSums is what lanes counted on each relay in some seconds, as the control of one relay reads it.
// That can be all of a shard's votes, so they are added up in one array, which is used again.
type LaneSums struct {
	// ForOneRelay says that the control of another relay may find other votes late.
	ForOneRelay bool
	// The rest is in the blocks of LanesOfEveryRelay up to the log index Sealed.
	Sealed uint64

	seconds relayvote.Seconds
	start   int64 // of the watermark of the relay whose control this is
	// places has each key's index in keys. Its counts have the same place among the rows of counts.
	places map[SumKey]int
	keys   []SumKey
	counts []relayvote.Counts
}

// SumKey names a lane's votes on a relay that were late, or those that were not.
type SumKey struct {
	Relay string
	Lane  uint64
	Late  bool
}

var spareSums = sync.Pool{New: func() any { return &LaneSums{places: map[SumKey]int{}} }}

// SumLanes adds up what the book holds in memory of the totals that are wanted. The caller must release the result.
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
	clear(s.places)
	*s = LaneSums{places: s.places, keys: s.keys[:0], counts: s.counts[:0]}
	spareSums.Put(s)
}

func (s *LaneSums) add(relay string, c Counted) {
	t := c.InControl(s.start).Within(s.seconds)
	if len(t.Counts) == 0 {
		return
	}
	s.ForOneRelay = s.ForOneRelay || c.Behind != 0
	key, length := SumKey{relay, c.Lane, t.Late}, s.seconds.Len()
	place, known := s.places[key]
	if !known {
		place = len(s.keys)
		s.places[key], s.keys = place, append(s.keys, key)
		if len(s.counts)+length > cap(s.counts) {
			s.counts = slices.Grow(s.counts, len(s.counts)+length) // append would grow a long list by only a quarter
		}
		s.counts = s.counts[:(place+1)*length]
		clear(s.counts[place*length:])
	}
	relayvote.AddCounts(s.counts[place*length+int(t.First-s.seconds.First):], t.Counts)
}

// Len is the number of sums.
func (s *LaneSums) Len() int { return len(s.keys) }

// All yields the sums. Each covers exactly the wanted seconds, and has no Room.
func (s *LaneSums) All() iter.Seq2[SumKey, relayvote.Tally] {
	return func(yield func(SumKey, relayvote.Tally) bool) {
		length := s.seconds.Len()
		for place, key := range s.keys {
			if !yield(key, relayvote.Tally{First: s.seconds.First, Counts: s.counts[place*length:][:length], Late: key.Late}) {
				return
			}
		}
	}
}
