package shard

import (
	"errors"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"example.com/freezeframe/internal/core/window"
	"example.com/freezeframe/internal/storage/history"
)

// WindowCache holds the windows of sealed blocks, which never change, for all the replicas of a node.
type WindowCache struct {
	mu           sync.Mutex
	sets         *simplelru.LRU[cacheKey, cachedSet]
	bytes, limit int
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
	bytes  int
}

// NewWindowCache returns a cache of about limit bytes.
func NewWindowCache(limit int) *WindowCache {
	const pollsShare = 4
	c := &WindowCache{limit: limit - limit/pollsShare, polls: window.NewMemo(limit / pollsShare)}
	c.sets, _ = simplelru.NewLRU(math.MaxInt, func(_ cacheKey, gone cachedSet) { c.bytes -= gone.bytes })
	return c
}

func (c *WindowCache) get(key blockKey) *window.Set {
	c.mu.Lock()
	defer c.mu.Unlock()
	cached, _ := c.sets.Get(wholeKey(key))
	return cached.set
}

// getCounts also finds counts with more detail, and those of a whole set.
func (c *WindowCache) getCounts(key countsKey) *window.Counts {
	c.mu.Lock()
	defer c.mu.Unlock()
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
	c.add(wholeKey(key), cachedSet{set, &set.Counts, set.Bytes()})
}

func (c *WindowCache) putCounts(key countsKey, counts *window.Counts) {
	c.add(cacheKey{key, false}, cachedSet{nil, counts, counts.Bytes()})
}

func (c *WindowCache) add(key cacheKey, cached cachedSet) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sets.Remove(key)
	c.sets.Add(key, cached)
	for c.bytes += cached.bytes; c.bytes > c.limit; {
		c.sets.RemoveOldest()
	}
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
