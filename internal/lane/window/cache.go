package window

import (
	"slices"
	"sync"
	"sync/atomic"
	"weak"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/lib/ttlcache"
)

// Caching is a Lane whose scans are worth keeping for later questions.
type Caching interface {
	// ScanCache may return nil.
	ScanCache() *ScanCache
	// Place returns the ids of the lane's room and shard.
	Place() (room string, shard uint32)
	// Outline returns what the lane has of the reports that end in a span, in the order of Windows and without reading any block:
	// the serials of the stored sets, and the other sets. It need not know.
	Outline(ends clock.Span) (stored []uint64, unsealed []*summary.Set, known bool)
}

// Unlocking is a Lane that is read under a lock, for which new reports wait.
type Unlocking interface {
	// Meanwhile reports whether the lane will do some work outside the lock, and then throw away the answer and ask again.
	Meanwhile(work func()) bool
}

// ScanCache has the rasters of the times that tickets keep asking about.
//
// A raster knows which sets it was made of and how far it has read them, and each probe checks that against the sets that
// the lane has then. So it need not be told when reports arrive, are sealed or are erased.
type ScanCache struct {
	places *ttlcache.Cache[placeKey, *place]
	rooms  *ttlcache.Cache[string, *room]
	totals *ttlcache.Cache[totalsKey, *summary.Totals]
	pages  *ttlcache.Cache[placeKey, *vettedPage]
	// leastSessions is the smallest lane that is worth a raster.
	leastSessions int
	// keptBytes is what one raster's counts may take. A small cache must still hold a storm's rasters, which are dearer to make again.
	keptBytes int
	// now is as of the latest Age.
	now atomic.Int64
}

// placeKey tells a lane by its roster, which is replaced whenever a slot changes its meaning.
type placeKey struct {
	roster weak.Pointer[roster.Roster]
	apart  senderSet
	page   page
}

// place is where a page's raster is, or a span's vetting, if it has one.
type place struct {
	key   placeKey
	cache *ScanCache
	// queries counts those on the page since a raster of it was last made or, while it has none, since a time.
	queries atomic.Int32
	since   atomic.Int64
	// tried says that a raster has been begun here before.
	filled, tried atomic.Bool

	mu     sync.Mutex
	raster *raster
	// making, if set, ends when the raster is there. Whoever calls it first does the work.
	making  func()
	vetting *keptVetting
	bytes   int
}

const (
	// A raster costs about three scans, so a page gets one after as many queries. A few tickets then pay nothing for
	// it, and a page whose rasters never last costs no more than twice its scans.
	queriesForRaster = 3
	// They must come within queriesWithinMs, and a raster goes after unusedMs. The quiet minutes
	// of a long keynote are asked about now and then, and rasters of them all would save little and fill the cache.
	queriesWithinMs, unusedMs = 8000, 60_000
	// A room is in a storm for stormMs after each new raster.
	stormMs    = 20_000
	placeBytes = 256
)

// NewScanCache returns a cache of about limit bytes.
func NewScanCache(limit int) *ScanCache {
	const roomsShare, totalsShare, keptShare = 32, 4, 64
	return &ScanCache{
		rooms:         ttlcache.New[string, *room](limit / roomsShare),
		places:        ttlcache.New[placeKey, *place](limit - 2*(limit/roomsShare) - limit/totalsShare),
		totals:        ttlcache.New[totalsKey, *summary.Totals](limit / totalsShare),
		pages:         ttlcache.New[placeKey, *vettedPage](limit / roomsShare),
		leastSessions: 256,
		keptBytes:     min(mostKeptBytes, limit/keptShare),
	}
}

// cacheOf returns nil for a lane that has no cache, or whose size does not fit one.
func cacheOf(lane Lane) (Caching, *ScanCache) {
	caching, is := lane.(Caching)
	if !is {
		return nil, nil
	}
	cache, sessions := caching.ScanCache(), lane.Roster().Len()
	if cache == nil || sessions < cache.leastSessions || sessions > mostMembers {
		return nil, nil
	}
	return caching, cache
}

// Age tells the time in ms, and drops the rasters that have not been used of late.
func (m *ScanCache) Age(now int64) {
	// A room's names are looked up only when one of its lanes is scanned, so they are kept for longer.
	const namesUnusedMs = 600_000
	// Shards tell it, and one may be far behind.
	m.now.Store(max(now, m.now.Load()))
	m.places.Age(now, unusedMs)
	m.totals.Age(now, stormMs)
	m.rooms.Age(now, namesUnusedMs)
	m.pages.Age(now, namesUnusedMs)
}

// room is what a room's lanes share.
type room struct {
	// Counts that do not share their relays' numbers add up too, only more slowly.
	relayNames
	// Until stormUntil, a page gets a raster at its first query. Each new raster puts that time off.
	stormUntil atomic.Int64
}

func (m *ScanCache) roomOf(id string) *room {
	const fixed, name = 256, 64
	shared, known := m.rooms.Get(id)
	if !known || len(shared.list()) > mostRelays {
		shared = new(room)
	}
	m.rooms.Put(id, shared, fixed+name*len(shared.list()))
	return shared
}

func (m *ScanCache) placeOf(key placeKey) *place {
	at, known := m.places.Get(key)
	if !known {
		at = &place{key: key, cache: m}
		m.places.Put(key, at, placeBytes)
	}
	return at
}

// plan answers a probe if that needs nothing but a raster, and otherwise notes where its raster is or would be.
func (m *ScanCache) plan(a *asking, lane Caching) {
	page, fits := pageOf(a.probe.Ruler)
	if !fits || a.probe.Core == 0 {
		return
	}
	a.place = m.placeOf(placeKey{roster: weak.Make(a.roster), page: page})
	if a.place.filled.Load() {
		stored, unsealed, known := lane.Outline(page.reads())
		if known {
			h := holdings{stored: stored}
			h.add(unsealed, page.reads())
			a.askRaster(lane, &h, nil)
		}
	}
	if a.done {
		return
	}
	id, _ := lane.Place()
	if !a.place.tried.Load() && m.now.Load() < m.roomOf(id).stormUntil.Load() {
		a.place.since.Store(m.now.Load())
		a.place.queries.Store(queriesForRaster)
	}
	a.paged = a.place.worthFilling()
}

// worthFilling reports whether the place is filled, or has had enough queries of late.
func (at *place) worthFilling() bool {
	if at.filled.Load() {
		return true
	}
	if now := at.cache.now.Load(); now-at.since.Load() > queriesWithinMs {
		at.since.Store(now)
		at.queries.Store(0)
	}
	return at.queries.Load() >= queriesForRaster
}

// finish answers a probe for which plan needed the sets.
func (m *ScanCache) finish(a *asking, lane Caching, sets []*summary.Set) {
	id, _ := lane.Place()
	shared := m.roomOf(id)
	if a.paged {
		h := holdings{whole: true}
		h.add(sets, a.place.key.page.reads())
		a.askRaster(lane, &h, shared)
	}
	if !a.done && a.moment == nil {
		a.scan(sets, &shared.relayNames)
	}
}

// askRaster answers from a raster if it can. A probe that tells apart tracks that one has joined moves on to one that has not.
// A raster is made only if the holdings are whole, and then needs the room.
func (a *asking) askRaster(lane Caching, h *holdings, shared *room) {
	unlocking, hasLock := lane.(Unlocking)
	for {
		switch apart, making := a.place.ask(a, h, shared); {
		case making != nil && hasLock && unlocking.Meanwhile(making):
			a.done = true
			return
		case making != nil:
			making()
		case apart != 0:
			a.place.queries.Add(1)
			key := a.place.key
			key.apart |= apart
			a.place = a.place.cache.placeOf(key)
		default:
			return
		}
	}
}

// countQuery counts one query for each page that some probes were on.
func countQuery(all []asking) {
	for i := range all {
		at := all[i].place
		if at != nil && at.queries.Load() < queriesForRaster && !slices.ContainsFunc(all[:i], func(earlier asking) bool { return earlier.place == at }) {
			at.queries.Add(1)
		}
	}
}

// ask may return what must be called before the place is asked again.
func (at *place) ask(a *asking, h *holdings, shared *room) (apart senderSet, making func()) {
	if !h.lasts() {
		return 0, nil
	}
	at.mu.Lock()
	defer at.mu.Unlock()
	if at.making != nil {
		return 0, at.making
	}
	// After a panic it is not put back.
	x, state := at.raster, spent
	at.raster = nil
	if x != nil {
		state, apart = x.ask(a, h)
	}
	if state == spent {
		x = nil
	}
	at.hold(x)
	a.done = state == ready && apart == 0
	if state == spent && h.whole && at.queries.Load() >= queriesForRaster {
		at.begin(a.roster, h, shared)
	}
	return apart, at.making
}

// begin does as much of making a raster as needs the lane. It needs the lock.
func (at *place) begin(r *roster.Roster, h *holdings, shared *room) {
	at.queries.Store(0)
	at.tried.Store(true)
	shared.stormUntil.Store(at.cache.now.Load() + stormMs)
	x, fill := newRaster(at.key.page, at.key.apart, &shared.relayNames, r, h, at.cache.keptBytes)
	if x == nil {
		return
	}
	at.filled.Store(true)
	at.making = sync.OnceFunc(func() {
		var made *raster // stays nil after a panic
		defer func() {
			at.mu.Lock()
			defer at.mu.Unlock()
			at.making = nil
			at.hold(made)
		}()
		fill()
		made = x
	})
}

// hold needs the lock.
func (at *place) hold(x *raster) {
	bytes := 0
	if x != nil {
		bytes = x.bytes()
	} else if at.filled.Load() {
		at.since.Store(at.cache.now.Load())
	}
	at.raster = x
	at.filled.Store(x != nil)
	at.charge(bytes)
}

// charge tells the cache of a little more than is held, so that it need not hear of each small growth. It needs the lock.
func (at *place) charge(bytes int) {
	bytes += placeBytes
	if bytes > at.bytes || bytes < at.bytes-at.bytes/4 {
		at.bytes = bytes + bytes/16
		at.cache.places.Put(at.key, at, at.bytes)
	}
}
