package timeline

import (
	"cmp"
	"maps"
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/lane/window"
)

// The viewers of a relay that is drained leave it within goneWithinMs, and are watching again within backWithinMs.
const goneWithinMs, backWithinMs = 4 * second, 15 * second

// Leads returns those that no second's count of the hit gives, which a search finds by itself.
func (c *Crowd) Leads() []*rules.Lead { return append(c.vanishings(), c.scatterings()...) }

// A relay stands out in a minute if, in its usual step, scatteredPercent of its viewers were hit, and standsOut times the share of the others'.
const minuteMs, scatteredPercent, standsOut = 60 * second, 2, 3

// scatterings returns a lead for each run of minutes in which a relay stood out. One that fails its viewers one at a time never hits many at once.
func (c *Crowd) scatterings() (leads []*rules.Lead) {
	if len(c.streams) == 0 {
		return nil
	}
	steps, stream := max(1, int(minuteMs/c.grid.Step)), c.streams[0]
	latest := map[string]*rules.Lead{}
	for first := 0; first < c.grid.Steps(); first += steps {
		minute, usual, all := c.grid.Between(first, min(first+steps, c.grid.Steps())), make([]viewing, len(stream)), viewing{}
		for i := range stream {
			usual[i] = c.usualOf(between(stream[i].Cells, c.first+int64(first), c.first+int64(first+steps)))
			all = all.plus(usual[i])
		}
		for i, here := range usual {
			othersHitMs, othersMs := all.hitMs-here.hitMs, all.watchedMs-here.watchedMs
			many := here.hitMs*int64(steps) >= leastScatteredMs && 100*here.hitMs >= scatteredPercent*here.watchedMs
			// So many at once are a lead of the search's own.
			surges := 100*here.hitMs >= episode.SpikePercent*here.watchedMs
			likeOthers := float64(here.hitMs)*float64(othersMs) < standsOut*float64(othersHitMs)*float64(here.watchedMs)
			relay, span, earlier := stream[i].Relay, minute, latest[stream[i].Relay]
			// Trouble that stood out goes on while it is there, whatever the other relays have meanwhile and however little is left of the grid.
			goesOn := earlier != nil && earlier.Span.To == minute.From
			begins := !likeOthers && first+steps/2 < c.grid.Steps()
			if !many || surges || !goesOn && !begins {
				continue
			}
			if goesOn && earlier.Span.Length() < DefaultLength {
				span.From, leads = earlier.Span.From, slices.DeleteFunc(leads, func(l *rules.Lead) bool { return l == earlier })
			}
			latest[relay] = episode.LeadOfScattered(relay, stream[i].Stream, span, max(1, c.grid.viewers(here.hitMs)))
			leads = append(leads, latest[relay])
		}
	}
	return leads
}

// leastScatteredMs in a minute are more than one viewer's bad moment.
const leastScatteredMs = 6 * second

// usualOf returns a relay's usual step, which is the one with the median time hit.
// Where the viewers are so few that most steps have no bout, it is the mean of the steps in which no fault hit several together.
func (c *Crowd) usualOf(cells []window.Cell) viewing {
	if len(cells) == 0 {
		return viewing{}
	}
	middle := slices.SortedStableFunc(slices.Values(cells), func(a, b window.Cell) int { return cmp.Compare(a.HitMs, b.HitMs) })[len(cells)/2]
	const fewViewers = 75
	if middle.WatchedMs >= fewViewers*c.grid.Step {
		return viewing{watchedMs: middle.WatchedMs, hitMs: middle.HitMs}
	}
	if 100*c.grid.Step >= episode.SpikePercent*middle.WatchedMs {
		return viewing{watchedMs: middle.WatchedMs} // among so few, each bout is a lead of the search's own
	}
	var sum viewing
	for _, cell := range cells {
		if together := cell.HitMs >= episode.Several*c.grid.Step && 100*cell.HitMs >= episode.SpikePercent*cell.WatchedMs; !together {
			sum.hitMs += cell.HitMs
		}
		sum.watchedMs += cell.WatchedMs
	}
	return viewing{watchedMs: sum.watchedMs / int64(len(cells)), hitMs: sum.hitMs / int64(len(cells))}
}

// vanishings returns, in order of relay, a lead for each time at which most of a relay's viewers stopped watching, and the room soon had them back.
// Those who are between two connections list no track, so no cell shows them as hit.
func (c *Crowd) vanishings() (leads []*rules.Lead) {
	onRelay, inAll := c.reportsOnRelays()
	seconds := int(c.grid.Step / second)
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

// MostViewers is how many were watching in the fullest step.
func (c *Crowd) MostViewers() int {
	_, inAll := c.reportsOnRelays()
	return slices.Max(inAll) / int(c.grid.Step/second)
}

// reportsOnRelays returns the seconds that were reported in each step on each relay, and on all.
func (c *Crowd) reportsOnRelays() (onRelay map[string][]int, inAll []int) {
	onRelay, _ = c.reportsByRow()
	inAll = make([]int, c.grid.Steps())
	for _, reports := range onRelay {
		add(inAll, reports)
	}
	return onRelay, inAll
}
