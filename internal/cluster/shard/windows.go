package shard

import (
	"errors"

	"example.com/freezeframe/internal/lane"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/internal/lib/ttlcache"
	"example.com/freezeframe/internal/storage/history"
)

// WindowCache holds the windows of sealed blocks, which never change, for all the replicas of a node.
type WindowCache struct {
	sets *ttlcache.Cache[cacheKey, cachedSet]
	// scans holds what probes made of those sets.
	scans *window.ScanCache
}

// blockKey names the open store and not the shard, as a rebuilt replica has other blocks under the same indexes.
type blockKey struct {
	store       *history.Store
	lane, index uint64
}

// cacheKey names a block's set, or only its counts.
type cacheKey struct {
	countsKey
	whole bool
}

func wholeKey(key blockKey) cacheKey { return cacheKey{countsKey{blockKey: key}, true} }

type cachedSet struct {
	set    *summary.Set    // nil if there are only counts
	counts *summary.Counts // nil if there is only part of a set
}

// WindowCacheBytes returns the limit of the cache of a node that has so much memory. A storm on five minutes of a keynote
// reads about 14 MB of each lane. The cache holds only what is being asked about, so it is nearly empty at other times.
func WindowCacheBytes(memory int64) int {
	const share, least, most = 12, 192 << 20, 2000 << 20
	return int(min(max(memory/share, least), most))
}

// NewWindowCache returns a cache of about limit bytes.
func NewWindowCache(limit int) *WindowCache {
	const scansShare = 2
	return &WindowCache{sets: ttlcache.New[cacheKey, cachedSet](limit - limit/scansShare), scans: window.NewScanCache(limit / scansShare)}
}

// unusedLife, in ms, outlasts an agent's pause between two looks at a room. What a storm reads is used every second.
const unusedLife = 120_000

// age drops what no question has read of late.
func (c *WindowCache) age(now int64) {
	if c != nil {
		c.sets.Age(now, unusedLife)
		c.scans.Age(now)
	}
}

// makeSomeWindows reports whether the windows of the unsealed reports were so far behind that this pass has only added to them.
// The first question on a keynote needs 100 ms for them all, which Apply must not wait for. Each pass does more, so that no flood outruns it.
func (v *view) makeSomeWindows(q *scan.Question) (behind bool) {
	for _, stretch := range v.held.stretches(q.EverybodysWindows()) {
		if stretch.CatchUpBy((1 + v.slices/4) * lane.WindowsSlice) {
			v.slices, v.wanted = v.slices+1, append(v.wanted, v.givenUp)
			return true
		}
	}
	return false
}

func (v *view) ScanCache() *window.ScanCache {
	if v.shard.opt.Windows == nil {
		return nil
	}
	return v.shard.opt.Windows.scans
}

func (v *view) Place() (room string, shard uint32) { return v.held.head.Name.Room, v.shard.id }

// Outline leaves it to Windows to say why the blocks cannot be listed, if they cannot.
func (v *view) Outline(ends clock.Span) (stored []uint64, unsealed []*summary.Set, known bool) {
	stored, known = v.storedSerials(ends)
	return stored, v.unsealedWindows(ends), known
}

func (v *view) storedSerials(ends clock.Span) (stored []uint64, known bool) {
	blocks, err := v.held.blocks(v.shard.store, ends)
	if err != nil {
		return nil, false
	}
	const unsealedSets = 2
	stored = make([]uint64, len(blocks), len(blocks)+unsealedSets)
	for i, b := range blocks {
		stored[i] = summary.SerialOf(b.Index)
	}
	return stored, true
}

// Meanwhile makes the view a window.Unlocking. A cache that is too small may drop what was made, so it does not go on for ever.
func (v *view) Meanwhile(work func()) bool {
	const mostPutOff = 8
	if v.putOff == mostPutOff {
		return false
	}
	v.putOff++
	v.wanted = append(v.wanted, func() error {
		work()
		return nil
	})
	return true
}

func (c *WindowCache) get(key blockKey) *summary.Set {
	cached, _ := c.sets.Get(wholeKey(key))
	return cached.set
}

// getCounts also finds counts with more detail, and those of a whole set.
func (c *WindowCache) getCounts(key countsKey) *summary.Counts {
	sources := []cacheKey{{key, false}, {countsKey{key.blockKey, summary.Seconds, ""}, false}, wholeKey(key.blockKey)}
	if key.folded != "" {
		sources = sources[:1]
	}
	for _, key := range sources {
		if cached, found := c.sets.Get(key); found && cached.counts != nil {
			return cached.counts
		}
	}
	return nil
}

func (c *WindowCache) put(key blockKey, set *summary.Set) {
	cached := cachedSet{set: set}
	if set.Whole() {
		cached.counts = &set.Counts
	}
	c.sets.Put(wholeKey(key), cached, set.Bytes())
}

func (c *WindowCache) putCounts(key countsKey, counts *summary.Counts) {
	c.sets.Put(cacheKey{key, false}, cachedSet{nil, counts}, counts.Bytes())
}

// chargeEvery is how many tracks are added to a set between two looks at its size and at the deadline.
const chargeEvery = 16 << 10

// loadWindows reads what is needed of a block's windows, of which it may be given some, and caches them.
// A small lane's were not kept, and another release's do not fit these rules, so those are worked out from the reports.
func (v *view) loadWindows(b history.Block, set *summary.Set, need *summary.Need) (*summary.Set, error) {
	s, fresh, charged := v.shard, set == nil, 0
	if !fresh {
		charged = set.Bytes()
	}
	err := s.readWindows(b, func(stored history.Source) (err error) {
		if fresh && stored.Size() > 0 {
			set, err = openWindows(stored)
		}
		if set == nil {
			return err
		}
		return set.Fetch(need, stored)
	})
	if err != nil && !errors.Is(err, summary.ErrVersion) {
		return nil, err
	}
	if set == nil {
		set, err = v.sumUp(b, nil, &charged)
	}
	if err != nil {
		return nil, err
	}
	if fresh {
		set.KeepAs(b.Index)
	}
	s.opt.Windows.put(blockKey{s.store, b.Lane, b.Index}, set)
	return set, v.charge(set, &charged)
}

// sumUp works out the windows of a block's reports: those of a panel, or all if that is nil.
func (v *view) sumUp(b history.Block, picked *roster.Panel, charged *int) (*summary.Set, error) {
	set, tracks := summary.NewSet(), 0
	var slots []uint32
	if picked != nil {
		slots = picked.Slots
	}
	return set, v.shard.store.Read(b, slots, func(e *history.Entry) error {
		slot := e.Slot
		if picked != nil {
			slot, _ = picked.Own(slot)
		}
		set.Add(slot, e.At, e.Layout, e.Row)
		if tracks += reportTracks + len(e.Layout.Shape.Received); tracks < chargeEvery {
			return nil
		}
		tracks = 0
		return v.charge(set, charged)
	})
}

// charge counts what a set has grown by since so many of its bytes were charged, and says why the question must end, if it must.
func (v *view) charge(set *summary.Set, charged *int) error {
	grown := set.Bytes() - *charged
	if *charged += grown; !v.fits(grown) {
		return scan.ErrManyNames
	}
	return v.givenUp()
}
