package window

import "example.com/freezeframe/internal/lane/summary"

type totalsKey struct {
	room string
	from int64
}

// AskOfTotals answers a grid of a lane that is Vetted and has no doubtful session, if its node's sums for the room can.
func AskOfTotals(g *Grid, lane Lane, counts []*summary.Counts) (_ GridAnswer, taken bool) {
	caching, cache := cacheOf(lane)
	if cache == nil || g.Relay != "" || g.Origin() < 0 || g.Reads().Length() > summary.TotalsEveryMs {
		return GridAnswer{}, false
	}
	room, shard := caching.Place()
	key := totalsKey{room, g.Origin() - g.Origin()%summary.TotalsEveryMs}
	totals, known := cache.totals.Get(key)
	if !known {
		totals = summary.NewTotals(key.from, func(bytes int) { cache.totals.Put(key, totals, placeBytes+bytes) })
		cache.totals.Put(key, totals, placeBytes)
	}
	return g.AskOf(totals, shard, counts)
}
