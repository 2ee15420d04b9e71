package query

import (
	"context"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	// keptCulprits is far more than large rooms are asked about at once, and keptFaults than one culprit has.
	keptCulprits, keptFaults = 256, 64
	// A count is made again after countLife, as other rooms can change whom a fault is blamed for.
	countLife = 10 * time.Minute
	// After an attempt that failed, or whose count no longer holds, the next waits. That doubles from firstBackOff to longestBackOff.
	firstBackOff, longestBackOff = 2 * time.Second, 32 * time.Second
	// It also waits restsPerWork times as long as that attempt took.
	restsPerWork = 2
	// countsAtOnce keeps tickets on many old faults from crowding out the rest.
	countsAtOnce = 2
	// countTakes at most, which is enough for a room of millions. The ticket that starts it waits for countWait of that.
	countTakes, countWait = 10 * time.Minute, 500 * time.Millisecond
)

// countMemo keeps the counts of a process, and makes those of one culprit one at a time.
type countMemo struct {
	mu       sync.Mutex
	kept     *lru.Cache[culprit, *culpritsCounts]
	underWay int
}

// culpritsCounts is guarded by its memo's lock.
type culpritsCounts struct {
	counts []keptCount // oldest first
	// done is closed as the attempt that is under way ends. It is nil if there is none.
	done chan struct{}
	// The last attempt ended at ended. If it was in vain, the next begins no sooner than backOff later.
	ended   time.Time
	backOff time.Duration
	failed  bool
}

type keptCount struct {
	*faultCount
	made time.Time
}

type counter func(context.Context) (*faultCount, error)

// get returns the count of an episode's fault if there is one that holds, and starts one if that is due.
// Whoever has no deadline, as diagnose has none, waits for as long as the count takes.
func (m *countMemo) get(ctx context.Context, e blamedEpisode, holds func(*faultCount) bool, count counter) *faultCount {
	_, hurried := ctx.Deadline()
	for {
		kept := m.find(e)
		stands := kept.faultCount != nil && holds(kept.faultCount)
		if stands && time.Since(kept.made) < countLife {
			return kept.faultCount
		}
		done, own := m.start(ctx, e, kept.faultCount != nil && !stands, hurried, count)
		switch {
		case stands:
			return kept.faultCount
		case hurried && !own:
			return nil
		case hurried:
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, countWait)
			defer cancel()
		}
		select {
		case <-done:
		case <-ctx.Done():
			return nil
		}
		if made := m.find(e); own && made != kept {
			return made.faultCount
		} else if own {
			return nil
		}
	}
}

// find returns the count whose fault has most of an episode. It is the zero one if none has any.
func (m *countMemo) find(e blamedEpisode) (found keptCount) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var most int64
	for _, kept := range m.of(e.culprit).counts {
		// A picture freezes a moment after its cause.
		shared := kept.span.Widen(1000, 1000).Intersect(e.span).Length()
		if shared > most && (!kept.ofOneEpisode || kept.span == e.span) {
			found, most = kept, shared
		}
	}
	return found
}

// of needs the lock.
func (m *countMemo) of(c culprit) *culpritsCounts {
	if m.kept == nil {
		m.kept, _ = lru.New[culprit, *culpritsCounts](keptCulprits) // fails only for a size of zero
	}
	counts, known := m.kept.Get(c)
	if !known {
		counts = new(culpritsCounts)
		m.kept.Add(c, counts)
	}
	return counts
}

// start begins an attempt, unless one is under way or a hurried caller must back off. Own says that it did.
// The attempt belongs to no ticket, so it outlasts the one that starts it, and borrows from the same Memory.
func (m *countMemo) start(ctx context.Context, e blamedEpisode, overtaken, hurried bool, count counter) (done <-chan struct{}, own bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	c := m.of(e.culprit)
	inVain := c.failed || overtaken
	backsOff := inVain && time.Since(c.ended) < c.backOff
	if c.done != nil || hurried && (backsOff || m.underWay >= countsAtOnce) {
		return c.done, false
	}
	if !inVain {
		c.backOff = 0
	}
	c.done = make(chan struct{})
	m.underWay++
	apart, repay := lendApart(ctx)
	go func() {
		defer repay()
		if hurried {
			var cancel context.CancelFunc
			apart, cancel = context.WithTimeout(apart, countTakes)
			defer cancel()
		}
		began := time.Now()
		made, err := count(apart)
		m.mu.Lock()
		defer m.mu.Unlock()
		m.underWay--
		c.end(made, err, time.Since(began))
	}()
	return c.done, true
}

func (c *culpritsCounts) end(made *faultCount, err error, took time.Duration) {
	close(c.done)
	c.done, c.ended, c.failed = nil, time.Now(), err != nil
	c.backOff = max(min(2*c.backOff, longestBackOff), firstBackOff, restsPerWork*took)
	if c.failed {
		return
	}
	c.counts = slices.DeleteFunc(c.counts, func(old keptCount) bool {
		return old.span == made.span || !made.ofOneEpisode && old.span.Overlaps(made.span)
	})
	c.counts = append(c.counts[max(0, len(c.counts)+1-keptFaults):], keptCount{made, c.ended})
}
