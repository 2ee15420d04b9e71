package votes

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/relayvote"
)

// Pulse returns a rough count, for each of the seconds, of the lanes that use each relay.
func (all *EveryRelay) Pulse() map[string][]relayvote.Result {
	pulse, length := make(map[string][]relayvote.Result, len(all.Counted)), all.Seconds.Len()
	var sums []relayvote.Counts
	places := map[uint64]int{}
	for relay, counted := range all.Counted {
		clear(places)
		sums = sums[:0]
		for _, c := range counted {
			place, known := places[c.Lane]
			if !known {
				place, places[c.Lane], sums = len(sums), len(sums), append(sums, make([]relayvote.Counts, length)...)
			}
			for i, counts := range c.Counts {
				sums[place+int(c.First-all.Seconds.First)+i].Add(counts)
			}
		}
		pulse[relay] = make([]relayvote.Result, length)
		for lane := range slices.Chunk(sums, length) {
			relayvote.CountRoughly(pulse[relay], lane)
		}
	}
	return pulse
}
