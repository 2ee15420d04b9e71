package timeline

import (
	"maps"
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/rules"
)

// The viewers of a relay that is drained leave it within goneWithinMs, and are watching again within backWithinMs.
const goneWithinMs, backWithinMs = 4 * second, 15 * second

// Vanishings returns, in order of relay, a lead for each time at which most of a relay's viewers stopped watching, and the room soon had them back.
// Those who are between two connections list no track, so no cell shows them as hit.
func (c *Crowd) Vanishings() (leads []*rules.Lead) {
	onRelay, _ := c.reportsByRow()
	seconds, inAll := int(c.grid.Step/second), make([]int, c.grid.Steps())
	for _, reports := range onRelay {
		add(inAll, reports)
	}
	// A long step in between may hold the fall in part.
	fallSteps := max(2, int(goneWithinMs/c.grid.Step))
	for _, relay := range slices.Sorted(maps.Keys(onRelay)) {
		reports := onRelay[relay]
		for before := 0; before+fallSteps < len(reports); before++ {
			after := before + fallSteps
			gone := reports[before] - reports[after]
			if gone < episode.Several*seconds || 2*gone < reports[before] {
				continue
			}
			if soon := inAll[after:min(len(inAll), after+1+backWithinMs/int(c.grid.Step))]; slices.Max(soon) >= inAll[before]-gone/2 {
				leads = append(leads, episode.LeadOfVanished(relay, c.ListedSenders(), c.grid.Between(before, after+1), gone/seconds))
				before = after
			}
		}
	}
	return leads
}
