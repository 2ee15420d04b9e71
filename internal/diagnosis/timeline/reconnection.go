package timeline

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
)

// A session that is between two connections lists no track, so an estimate from the tracks' counts takes it for absent and not for hit.
// A toll finds such sessions, but goes through all the others too.
const (
	// unseenPercent of a step's reports must lack its most watched track for that. On a large room's chart, fewer are the usual few.
	unseenPercent = 2
	// mostUnseenReports bounds the reports in the time that it covers. It is 20 seconds of a million viewers, or half an hour of 10,000.
	mostUnseenReports = 20_000_000
)

// ReconnectionsQuestion asks about the steps in which many reported and did not watch, the worst first. It is nil if there are none.
func (c *Crowd) ReconnectionsQuestion(census *Census) *TollQuestion {
	unseenMs, watchedMs := make([]int64, len(census.Reports)), make([]int64, c.grid.Steps())
	for step, reports := range census.Reports {
		unseenMs[step] = int64(reports) * second
	}
	for _, stream := range c.streams {
		clear(watchedMs)
		for _, series := range stream {
			for _, cell := range series.Cells {
				watchedMs[cell.Step-c.first] += cell.WatchedMs
			}
		}
		for step, reports := range census.Reports {
			unseenMs[step] = min(unseenMs[step], int64(reports)*second-watchedMs[step])
		}
	}
	var steps []int
	for step, reports := range census.Reports {
		if reports > 0 && stat.Percent(unseenMs[step], int64(reports)*second) >= unseenPercent {
			steps = append(steps, step)
		}
	}
	if len(steps) == 0 {
		return nil
	}
	stat.SortByWeight(steps, func(step int) int64 { return unseenMs[step] })
	q, longest := &TollQuestion{Grid: c.grid, Reconnections: true}, c.grid.Step*max(1, mostUnseenReports/int64(slices.Max(census.Reports)))
	for _, step := range steps {
		if wider := q.Span.Cover(c.grid.Between(step, step+1)); wider.Length() <= longest {
			q.Span = wider
		}
	}
	return q
}

// AddReconnections adds the answer to a ReconnectionsQuestion to an estimate.
func (m *Media) AddReconnections(g Grid, toll *Toll) {
	for step, reconnecting := range toll.Hit {
		// In a long step, the same people may be hit before or after they reconnect. Only those of its average second are sure to be others.
		m.Everyone.Hit[step] = max(m.Everyone.Hit[step]+int(toll.LostMs[step]/g.Step), reconnecting)
		m.Everyone.Watching[step] = max(m.Everyone.Watching[step]+int(toll.LostMs[step]/g.Step), m.Everyone.Hit[step])
	}
}
