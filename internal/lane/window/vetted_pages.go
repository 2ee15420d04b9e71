package window

import (
	"slices"
	"weak"

	"example.com/freezeframe/internal/lane/clock"
)

// Vetting an hour's grid would read every session's intervals in 120 blocks of each lane, which is twenty times the bytes of the
// grid's own counts. But a session that tells of a second too often does so in the page that holds that second, and its lines
// in all are no more than those of each page together. So each page is vetted alone, and a sealed page's few bytes of result are kept.

const vettedPageMs = 120_000

// vettedPage is what one page says of a lane's sessions, and the serials of the stored sets that it was made of.
type vettedPage struct {
	overlapping []uint32
	lines       int
	stored      []uint64
}

// VettedByPages is Vetted for a grid that is too long for it.
func VettedByPages(g *Grid, lane Lane) (doubtful []uint32, known bool, _ error) {
	caching, cache := cacheOf(lane)
	if cache == nil || g.Crowding != 0 || g.Origin() < 0 || g.Reads().Length() <= 2*vettedEveryMs {
		return nil, false, nil
	}
	lines := 0
	for from := g.Origin() - g.Origin()%vettedPageMs; from < g.Span.To; from += vettedPageMs {
		p, err := cache.vetPage(from, lane, caching)
		if err != nil {
			return nil, false, err
		}
		doubtful, lines = append(doubtful, p.overlapping...), lines+p.lines
	}
	slices.Sort(doubtful)
	return slices.Compact(doubtful), !g.MayFlood(lines), nil
}

func (m *ScanCache) vetPage(from int64, lane Lane, caching Caching) (*vettedPage, error) {
	part := Grid{Span: clock.Span{From: from, To: from + vettedPageMs}}
	key := placeKey{roster: weak.Make(lane.Roster()), page: page{covers: part.Span}}
	stored, unsealed, listed := caching.Outline(part.Reads())
	sealed := listed && len(unsealed) == 0
	if kept, found := m.pages.Get(key); found && sealed && slices.Equal(kept.stored, stored) {
		return kept, nil
	}
	sets, err := lane.Windows(part.WatchingNeed())
	if err != nil || len(sets) == 0 {
		return new(vettedPage), err
	}
	p := &vettedPage{overlapping: part.Overlapping(sets, lane.Roster().Len()), lines: part.LinesOfAnySession(sets, lane.Roster().Len())}
	for _, s := range sets {
		p.stored = append(p.stored, s.Serial())
	}
	if sealed && slices.Equal(p.stored, stored) {
		m.pages.Put(key, p, placeBytes+4*len(p.overlapping)+8*len(p.stored))
	}
	return p, nil
}
