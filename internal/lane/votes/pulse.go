package votes

import (
	"maps"
	"slices"

	"example.com/freezeframe/internal/diagnosis/relayvote"
)

// Pulse returns a rough count, for each of some recent seconds, of the lanes that use each relay. It reads only memory.
func (b *Book) Pulse(seconds relayvote.Seconds) map[string][]relayvote.Result {
	b.mu.Lock()
	relays := slices.Collect(maps.Values(b.relays))
	b.mu.Unlock()
	pulse := map[string][]relayvote.Result{}
	var sums []relayvote.Counts
	places := map[uint64]int{}
	for _, r := range relays {
		clear(places)
		sums = sums[:0]
		b.mu.Lock()
		for _, pages := range [...][]*page{r.sealing, r.open} {
			for _, p := range pages {
				in := seconds.Intersect(relayvote.Seconds{First: p.first, Next: p.first + pageSeconds})
				if in.Len() == 0 {
					continue
				}
				place, known := places[p.lane]
				if !known {
					place, places[p.lane], sums = len(sums), len(sums), append(sums, make([]relayvote.Counts, seconds.Len())...)
				}
				for ; in.Len() > 0; in.First++ {
					sums[place+int(in.First-seconds.First)].Add(p.counts[in.First-p.first])
				}
			}
		}
		b.mu.Unlock()
		if len(sums) == 0 {
			continue
		}
		results := make([]relayvote.Result, seconds.Len())
		for lane := range slices.Chunk(sums, seconds.Len()) {
			relayvote.CountRoughly(results, lane)
		}
		pulse[r.name] = results
	}
	return pulse
}
