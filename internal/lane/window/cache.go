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

// ScanCache has the rasters of the times that tickets keep asking about.
//
// A raster knows which sets it was made of and how far it has read them, and each probe checks that against the sets that
// the lane has then. So nothing has to be dropped when reports arrive, are sealed or are erased.
type ScanCache struct {
	places *ttlcache.Cache[placeKey, *place]
	// leastSessions is the smallest lane that is worth a raster, and the fewest stories that are worth grouping.
	leastSessions int
	// now is as of the latest Age.
	now atomic.Int64
}

// placeKey tells a lane by its roster, which is replaced whenever a slot changes its meaning.
type placeKey struct {
	roster weak.Pointer[roster.Roster]
	page   page
}

// place is where a page's raster is, if it has one.
type place struct {
	key   placeKey
	cache *ScanCache
	// queries counts those on the page since a raster of it was last made or, while it has none, since a time.
	queries atomic.Int32
	since   atomic.Int64
	filled  atomic.Bool

	mu     sync.Mutex
	raster *raster
	bytes  int
}

const (
	// A raster costs about three scans, so a page gets one after as many queries. A few tickets then pay nothing for
	// it, and a page whose rasters never last costs no more than twice its scans.
	queriesForRaster = 3
	// They must come within queriesWithinMs, and a raster goes after unusedMs. The quiet minutes
	// of a long keynote are asked about now and then, and rasters of them all would save little and fill the cache.
	queriesWithinMs, unusedMs = 8000, 20_000
	placeBytes                = 256
)

// NewScanCache returns a cache of about limit bytes.
func NewScanCache(limit int) *ScanCache {
	return &ScanCache{places: ttlcache.New[placeKey, *place](limit), leastSessions: 512}
}

// Age tells the time in ms, and drops the rasters that have not been used of late.
func (m *ScanCache) Age(now int64) {
	// Shards tell it, and one may be far behind.
	m.now.Store(max(now, m.now.Load()))
	m.places.Age(now, unusedMs)
}

// Plan is how each of a query's probes is answered.
type Plan []planned

type planned struct {
	// place is where the probe's raster is or would be.
	*place
	// paged says that the query reads all of the page, so that a raster can be made.
	paged bool
	// answer is set if a raster has given it already.
	answer *ProbeAnswer
}

// Outlines returns a lane's sets that hold the reports that end in a span, with a summary.Outline for each stored one. It may return none.
type Outlines func(ends clock.Span) []*summary.Set

// Plan answers the probes that need nothing but their rasters, and returns what the rest of the query needs. The cache may be nil.
func (m *ScanCache) Plan(q *Query, r *roster.Roster, outlines Outlines) (Plan, *summary.Need) {
	if m == nil || len(q.Probes) == 0 || r.Len() < m.leastSessions || r.Len() > mostMembers {
		return nil, q.Need()
	}
	plan, lane := make(Plan, len(q.Probes)), weak.Make(r)
	need := (&Query{Moments: q.Moments, Attached: q.Attached}).Need()
	for i := range q.Probes {
		p := &q.Probes[i]
		if page, aligned := pageOf(p.Ruler); aligned && p.Core != 0 {
			plan[i] = m.placeOf(placeKey{lane, page}).plan(p, r, outlines)
		}
		switch at := plan[i]; {
		case at.answer != nil:
		case at.paged:
			need.Add(at.key.page.reads(), at.key.page.span())
		default:
			need.Add(p.reads(), p.Ruler.Span)
		}
	}
	return plan, need
}

func (m *ScanCache) placeOf(key placeKey) *place {
	at, known := m.places.Get(key)
	if !known {
		at = &place{key: key, cache: m}
		m.places.Put(key, at, placeBytes)
	}
	return at
}

func (at *place) plan(p *Probe, r *roster.Roster, outlines Outlines) planned {
	if at.filled.Load() {
		if a, ok := at.ask(p, r, outlines(at.key.page.reads()), false); ok {
			return planned{place: at, answer: &a}
		}
	} else if now := at.cache.now.Load(); now-at.since.Load() > queriesWithinMs {
		at.since.Store(now)
		at.queries.Store(0)
	}
	return planned{place: at, paged: at.filled.Load() || at.queries.Load() >= queriesForRaster}
}

// ask answers the nth probe.
func (plan Plan) ask(n int, p *Probe, r *roster.Roster, sets []*summary.Set) ProbeAnswer {
	if n >= len(plan) || plan[n].place == nil || plan[n].answer == nil && len(sets) == 0 {
		return p.scan(r, sets)
	}
	at := plan[n]
	if !slices.ContainsFunc(plan[:n], func(earlier planned) bool { return earlier.place == at.place }) {
		defer at.queries.Add(1)
	}
	if at.answer != nil {
		return *at.answer
	}
	if at.paged {
		if a, ok := at.ask(p, r, sets, true); ok {
			return a
		}
	}
	return p.scan(r, sets)
}

// ask answers from the raster if it can. Unless the sets are whole, some may be outlines.
func (at *place) ask(p *Probe, r *roster.Roster, all []*summary.Set, whole bool) (a ProbeAnswer, ok bool) {
	var sets, passing []*summary.Set
	for _, s := range summary.Within(all, at.key.page.reads()) {
		if s.Serial() != 0 {
			sets = append(sets, s)
		} else {
			passing = append(passing, s)
		}
	}
	if len(sets) == 0 {
		return a, false
	}
	at.mu.Lock()
	defer at.mu.Unlock()
	// After a panic it is not put back.
	x := at.raster
	if at.raster = nil; x != nil && !x.catchUp(r, sets, p.Ruler.Span.To) {
		x = nil
	}
	if x == nil && whole && at.queries.Load() >= queriesForRaster {
		at.queries.Store(0)
		x = newRaster(at.key.page, r, sets, at.cache.leastSessions)
	}
	if x != nil && (whole || len(x.unreadAlone(p)) == 0) {
		if a, ok = x.ask(p, r, sets, passing); !ok {
			x = nil
		}
	}
	at.hold(x)
	return a, ok
}

// hold needs the lock.
func (at *place) hold(x *raster) {
	bytes := placeBytes
	if at.raster = x; x != nil {
		bytes += x.bytes()
	} else {
		at.since.Store(at.cache.now.Load())
	}
	if at.filled.Store(x != nil); bytes != at.bytes {
		at.bytes = bytes
		at.cache.places.Put(at.key, at, bytes)
	}
}
