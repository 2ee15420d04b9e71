package timeline

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
)

const (
	// Troubled steps less than stretchGap apart are one search, so that an episode is seldom cut in two.
	stretchGap = 30 * second
	// longestStretch cuts a search short all the same. One search judges only its costliest few dozen episodes, and holds its seconds in memory.
	longestStretch = 900 * second
)

// Stretches returns, in order, the only parts of the grid in which a shared episode can lie, given the leads that no cell shows.
// Searching an hour second by second costs many times more than the rest of its timeline.
func (c *Crowd) Stretches(senders []Uplink, leads []*rules.Lead) []clock.Span {
	troubled, seconds := make([]bool, c.grid.Steps()), c.grid.Step/second
	for _, stream := range slices.Concat(c.streams, c.more) {
		sending := c.sending(stream[0].Stream, senders)
		for _, series := range stream {
			for i, cell := range series.Cells {
				if !rules.MayHoldSurge(cell, seconds) {
					continue
				}
				step := int(cell.Step - c.first)
				// A step at the edge of a pause may be off only in part.
				paused := sending.in(step-1) == off && sending.in(step) == off && sending.in(step+1) == off
				troubled[step] = troubled[step] || !paused
				// Where the relay removes a lost sender's tracks, the fault goes on with no cell to show it.
				for at := step + 1; !paused && at < c.nextWatched(series.Cells, i) && c.grid.Between(step+1, at).Length() < longestGapMs; at++ {
					troubled[at] = true
				}
			}
		}
	}
	for i := range senders {
		for _, starved := range senders[i].Starved {
			for step, end := c.grid.touching(starved); step < end; step++ {
				troubled[step] = true
			}
		}
	}
	for _, l := range leads {
		for step, end := c.grid.touching(l.Span); step < end; step++ {
			troubled[step] = true
		}
	}
	var stretches []clock.Span
	if !c.Removal.Span.Empty() {
		stretches = append(stretches, c.Removal.Span)
	}
	for step := range troubled {
		if !troubled[step] {
			continue
		}
		s, last := c.grid.Between(step, step+1).Widen(c.grid.Step, c.grid.Step).Intersect(c.grid.Span), len(stretches)-1
		switch {
		case last < 0 || s.From-stretches[last].To >= stretchGap:
			stretches = append(stretches, s)
		case s.To-stretches[last].From <= longestStretch:
			stretches[last].To = max(stretches[last].To, s.To)
		case s.To > stretches[last].To:
			stretches = append(stretches, clock.Span{From: max(s.From, stretches[last].To), To: s.To})
		}
	}
	return stretches
}

// nextWatched returns the step of the cell after the given one, or the end of the grid.
func (c *Crowd) nextWatched(cells []window.Cell, i int) int {
	if i+1 == len(cells) {
		return c.grid.Steps()
	}
	return int(cells[i+1].Step - c.first)
}

// InStretches sorts some leads, which are in order of time, into the parts of a span that are searched one by one.
func InStretches(leads []*rules.Lead, span clock.Span) (stretches []clock.Span, grouped [][]*rules.Lead) {
	for _, l := range leads {
		if last := len(stretches) - 1; last < 0 || l.Span.From >= stretches[last].From+longestStretch {
			stretches, grouped = append(stretches, clock.Span{}), append(grouped, nil)
		}
		last := len(stretches) - 1
		stretches[last], grouped[last] = stretches[last].Cover(l.Span.Intersect(span)), append(grouped[last], l)
	}
	return stretches, grouped
}

const (
	// searchBudget bounds, in seconds of one track on one relay, the search for shared episodes that
	// a long timeline waits for. It is what one of the default length can take in a keynote of 60,000.
	searchBudget = 100_000
	// sendersCost is about what a second of the senders' own reports costs a search, in the same unit.
	sendersCost = 30
)

// Affords reports whether a timeline should search the stretches. One of the default length always does.
func (c *Crowd) Affords(stretches []clock.Span) bool {
	var series, seconds int64
	for _, stream := range slices.Concat(c.streams, c.more) {
		series += int64(len(stream))
	}
	for _, s := range stretches {
		seconds += rules.AudienceGrid(s).Span.Length() / second
	}
	return c.grid.Length() <= DefaultLength+2*c.grid.Step || (series+sendersCost)*seconds <= searchBudget
}
