package shard

import (
	"errors"

	"example.com/freezeframe/internal/core/recent"
	"example.com/freezeframe/internal/core/window"
	"example.com/freezeframe/internal/storage/history"
)

// WindowCache holds the windows of sealed blocks, which never change, for all the replicas of a node.
type WindowCache struct {
	sets *recent.Cache[cacheKey, cachedSet]
	// polls holds what probes made of those sets.
	polls *window.Memo
}

// blockKey names the open store and not the shard, as a rebuilt replica has other blocks under the same indexes.
type blockKey struct {
	store       *history.Store
	lane, index uint64
}

// cacheKey names a block's whole set, or only its counts.
type cacheKey struct {
	countsKey
	whole bool
}

func wholeKey(key blockKey) cacheKey { return cacheKey{countsKey{blockKey: key}, true} }

type cachedSet struct {
	set    *window.Set // nil if there are only counts
	counts *window.Counts
}

// NewWindowCache returns a cache of about limit bytes.
func NewWindowCache(limit int) *WindowCache {
	const pollsShare = 4
	return &WindowCache{sets: recent.New[cacheKey, cachedSet](limit - limit/pollsShare), polls: window.NewMemo(limit / pollsShare)}
}

// unusedLife, in ms, outlasts an agent's pause between two looks at a room. What a storm reads is used every second.
const unusedLife = 120_000

// age drops what no question has read of late.
func (c *WindowCache) age(now int64) {
	if c != nil {
		c.sets.Age(now, unusedLife)
		c.polls.Age(now, unusedLife)
	}
}

func (c *WindowCache) get(key blockKey) *window.Set {
	cached, _ := c.sets.Get(wholeKey(key))
	return cached.set
}

// getCounts also finds counts with more detail, and those of a whole set.
func (c *WindowCache) getCounts(key countsKey) *window.Counts {
	sources := []cacheKey{{key, false}, {countsKey{key.blockKey, window.Seconds, ""}, false}, wholeKey(key.blockKey)}
	if key.folded != "" {
		sources = sources[:1]
	}
	for _, key := range sources {
		if cached, found := c.sets.Get(key); found {
			return cached.counts
		}
	}
	return nil
}

func (c *WindowCache) put(key blockKey, set *window.Set) {
	c.polls.Adopt(set)
	c.sets.Put(wholeKey(key), cachedSet{set, &set.Counts}, set.Bytes())
}

func (c *WindowCache) putCounts(key countsKey, counts *window.Counts) {
	c.sets.Put(cacheKey{key, false}, cachedSet{nil, counts}, counts.Bytes())
}

// loadWindows reads a block's windows. A small lane's were not kept, and another
// release's do not fit these rules, so those are worked out from the reports.
func (s *Shard) loadWindows(b history.Block) (*window.Set, error) {
	kept, err := s.store.Summary(b)
	if err != nil {
		return nil, err
	}
	if len(kept) > 0 {
		if set, err := window.Decode(kept); !errors.Is(err, window.ErrVersion) {
			return set, err
		}
	}
	set := window.NewSet()
	return set, s.store.Read(b, nil, func(e *history.Entry) error {
		set.Add(e.Slot, e.At, e.Layout, e.Row)
		return nil
	})
}
