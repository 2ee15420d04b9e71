package window

import (
	"slices"
	"weak"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/summary"
)

// A summary.Vetting begins at a multiple of vettedEveryMs, and is three times as long. So any ticket's grid lies within one.
const vettedEveryMs = 1 << 18

// keptVetting is a summary.Vetting, and the serials of the stored sets that it was made of.
type keptVetting struct {
	*summary.Vetting
	stored []uint64
}

// Vetted returns, in order, the slots that may be Overlapping in a grid, if that is known without a look at every session.
// None is then Flooding. As with rasters, it is known only of the times that tickets keep asking about.
func Vetted(g *Grid, lane Lane) (doubtful []uint32, known bool, _ error) {
	caching, cache := cacheOf(lane)
	from := g.Reads().From &^ (vettedEveryMs - 1)
	span := clock.Span{From: from, To: from + 3*vettedEveryMs}
	if cache == nil || g.Crowding != 0 || g.Reads().To > span.To {
		return nil, false, nil
	}
	// No probe has ticks of 1 ms, so this is the place of no raster.
	at := cache.placeOf(placeKey{roster: weak.Make(lane.Roster()), page: page{covers: span}})
	worthIt := at.worthFilling()
	if !worthIt {
		at.queries.Add(1)
		return nil, false, nil
	}
	stored, unsealed, listed := caching.Outline(span)
	if !listed {
		return nil, false, nil
	}
	at.mu.Lock()
	defer at.mu.Unlock()
	v := at.vetting
	if v == nil || !slices.Equal(v.stored, stored) {
		sets, err := lane.Windows(summary.VettingNeed(span))
		if err != nil {
			return nil, false, err
		}
		v = &keptVetting{Vetting: summary.NewVetting(span, sets, lane.Roster().Len())}
		for _, s := range sets {
			if !s.Open() {
				v.stored = append(v.stored, s.Serial())
			}
		}
		if !slices.Equal(v.stored, stored) {
			return nil, false, nil // the lane has yet to read its blocks
		}
	}
	// After a panic it is not put back.
	at.vetting = nil
	doubtful, flooded := v.Doubtful(unsealed)
	at.vetting = v
	at.filled.Store(true)
	at.charge(v.Bytes())
	return doubtful, !flooded, nil
}
