package timeline

import (
	"maps"
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
)

// removalStep, in seconds, dates a removal well enough to know whose reports to read.
const removalStep = 5

// Removal is an outage that began before a grid, and goes on in it with no track to show it.
type Removal struct {
	// Span runs from the tracks' last troubled step for as long as the outage can be counted.
	Span clock.Span
	// Senders were lost, by viewers on the Relays. Both are in order.
	Senders, Relays []string
}

// RemovalQuery asks for the time before the grid, if that begins with nobody watching or, by a census, with many who do not. Otherwise it is nil.
func (c *Crowd) RemovalQuery(census *Census) *window.Query {
	watchedAtFirst := func(s window.Series) bool { return s.Cells[0].Step == c.first }
	manyUnseen := len(census.Reports) > 0 && stat.Percent(c.unseenMs(census)[0], int64(census.Reports[0])*second) >= episode.SpikePercent
	if !manyUnseen && slices.ContainsFunc(slices.Concat(c.streams...), watchedAtFirst) {
		return nil
	}
	return &window.Query{Grids: []window.Grid{{Span: clock.Span{From: c.grid.From - longestGapMs, To: c.grid.From}, StepSeconds: removalStep}}}
}

// NoteRemoval takes the answer to a RemovalQuery. A stream may have been removed if it was in trouble as most of a relay's viewers last had it.
func (c *Crowd) NoteRemoval(q *window.Query, answer *window.Answer) {
	senders, relays := map[string]bool{}, map[string]bool{}
	for _, series := range answer.Grids[0].Series() {
		var mostMs int64
		var last window.Cell
		for _, cell := range series.Cells {
			if mostMs = max(mostMs, cell.WatchedMs); 2*cell.WatchedMs >= mostMs || episode.MayHoldSpike(cell, 1) && 2*last.WatchedMs >= mostMs {
				last = cell
			}
		}
		if !episode.MayHoldSpike(last, removalStep) {
			continue
		}
		from := q.Grids[0].Origin() + last.Step*removalStep*second
		c.Removal.Span = c.Removal.Span.Cover(clock.Span{From: from - removalStep*second, To: min(c.grid.To, from+longestGapMs+removalStep*second)})
		senders[series.From], relays[series.Relay] = true, true
	}
	c.Removal.Senders, c.Removal.Relays = slices.Sorted(maps.Keys(senders)), slices.Sorted(maps.Keys(relays))
}
