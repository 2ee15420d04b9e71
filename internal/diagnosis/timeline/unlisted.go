package timeline

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/lane/clock"
)

// A session lists no track while it has no connection, or once the tracks of its only sender have been removed after a crash.
// An estimate from the tracks' counts then takes it for absent and not for hit.
// A toll finds such sessions, but goes through all the others too.
const (
	// unseenPercent of a step's reports must lack its most watched track for that. On a large room's chart, fewer are the usual few.
	unseenPercent = 2
	// mostUnseenReports bounds the reports in the time that it covers. It is 20 seconds of a million viewers, or half an hour of 10,000.
	mostUnseenReports = 20_000_000
)

// unseenMs returns for how long, in each step, sessions reported and did not watch the most watched track.
func (c *Crowd) unseenMs(census *Census) []int64 {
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
	return unseenMs
}

// UnlistedQuestion asks about the steps in which many reported and did not watch, the worst first. It is nil if there are none.
// For a thorough page, several are many.
func (c *Crowd) UnlistedQuestion(census *Census, thorough bool) *TollQuestion {
	unseenMs := c.unseenMs(census)
	var steps []int
	for step, reports := range census.Reports {
		several := thorough && unseenMs[step] >= episode.Several*min(c.grid.Step, connectingMs)
		if several || reports > 0 && stat.Percent(unseenMs[step], int64(reports)*second) >= unseenPercent {
			steps = append(steps, step)
		}
	}
	if len(steps) == 0 {
		return nil
	}
	stat.SortByWeight(steps, func(step int) int64 { return unseenMs[step] })
	q, longest := &TollQuestion{Grid: c.grid, Unlisted: true}, c.grid.Step*max(1, mostUnseenReports/int64(slices.Max(census.Reports)))
	for _, step := range steps {
		if wider := q.Span.Cover(c.grid.Between(step, step+1)); wider.Length() <= longest {
			q.Span = wider
		}
	}
	// Only the reports on the tracks' last seconds show that they were lost.
	if q.Span.From == c.grid.From {
		q.Span = q.Span.Cover(c.Removal.Span.Intersect(clock.Span{From: clock.Always.From, To: q.Span.To}))
	}
	return q
}

// AddUnlisted adds the answer to an UnlistedQuestion to an estimate.
func (m *Media) AddUnlisted(g Grid, census *Census, toll *Toll) {
	all := m.Everyone
	for step, unlisted := range toll.Hit {
		// In a long step, the same people may be hit while they still list a track. Only those of its average second are taken for others,
		// and only as far as so many reported.
		others, reporting := int(toll.LostMs[step]/g.Step), g.viewers(int64(census.Reports[step])*second)
		all.Watching[step] = max(all.Watching[step], min(all.Watching[step]+others, reporting), unlisted)
		all.Hit[step] = min(max(all.Hit[step]+others, unlisted), all.Watching[step])
		all.Quiet[step] = min(all.Quiet[step], all.Watching[step]-all.Hit[step])
	}
}
