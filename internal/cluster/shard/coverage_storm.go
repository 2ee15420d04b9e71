package shard

import (
	"math"
	"sync/atomic"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/storage/history"
)

const (
	// A lane that is asked for its coverage so many times between two seals is in a storm. Fewer questions would share too few seconds.
	stormQuestions = 1024
	// stormSeconds is how far back the counts are kept. Each second takes 2 KB.
	stormSeconds = 512
)

// sealedCounts has the running totals of a lane's history at the seconds that a storm has asked about.
// A span's reports are the difference of two, so a ticket then lists and opens no block.
type sealedCounts struct {
	asked   atomic.Int32
	seconds [stormSeconds]atomic.Pointer[sealedSecond]
}

type sealedSecond struct {
	second int64
	// since counts the reports that end in this second or later.
	since int
	// before counts those of this second that end before each ms. It is nil if they are too many.
	before *[1000]uint16
}

// countSealedInStorm is countSealed for a recent span of a lane that is in a storm, and otherwise counts nothing.
func (v *view) countSealedInStorm(ends clock.Span) (n int, counted bool) {
	h := v.held
	if h.lane.Present() < sharedFrom || ends.From < max(0, v.logTime.Now-(stormSeconds-1)*1000, v.logTime.Expired+60_000) {
		return 0, false
	}
	if h.sealedCounts.Load() == nil {
		h.sealedCounts.CompareAndSwap(nil, new(sealedCounts))
	}
	counts := h.sealedCounts.Load()
	if counts.asked.Load() < stormQuestions {
		counts.asked.Add(1)
		return 0, false
	}
	fromStart, known := v.sealedSince(counts, ends.From)
	fromEnd, alsoKnown := v.sealedSince(counts, ends.To)
	return fromStart - fromEnd, known && alsoKnown
}

// sealedSince counts the sealed reports that end at a time or later.
func (v *view) sealedSince(counts *sealedCounts, t int64) (n int, known bool) {
	// A span often ends in the future. Unless a clock is wild, nothing ends then.
	second := min(t/1000, v.logTime.Now/1000+1)
	place := &counts.seconds[second%stormSeconds]
	s := place.Load()
	if s == nil || s.second != second {
		s = v.countSecond(second)
		if s == nil {
			return 0, false
		}
		place.Store(s)
	}
	if second < t/1000 || s.before == nil {
		return 0, s.since == 0
	}
	return s.since - int(s.before[t%1000]), true
}

// countSecond returns nil if blocks must be read first, or cannot be listed. The usual count then meets any error that concerns the ticket.
func (v *view) countSecond(second int64) *sealedSecond {
	if len(v.wanted) > 0 {
		return nil
	}
	since, err := v.countSealed(clock.Span{From: second * 1000, To: clock.Always.To})
	if err != nil || len(v.wanted) > 0 {
		return nil
	}
	var sets []*summary.Set
	need := summary.ByMsNeed(second)
	err = v.eachBlock(clock.Span{From: second * 1000, To: second*1000 + 1000}, func(b history.Block) { sets = append(sets, v.sealedWindows(b, need)) })
	if err != nil || len(v.wanted) > 0 {
		return nil
	}
	s, sum := &sealedSecond{second: second, since: since, before: new([1000]uint16)}, 0
	for ms, n := range summary.CountByMs(sets, second) {
		s.before[ms] = uint16(sum)
		sum += n
	}
	if sum > math.MaxUint16 {
		s.before = nil
	}
	return s
}
