package timeline

import (
	"slices"

	"example.com/freezeframe/internal/lane/window"
)

// A report that has not come names no relay and no track, so a census knows only how many the room lacks.
// They are put to the rows whose audience fell as the room began to lack them. Those that no fall accounts for,
// as where a session was silent before the grid began, may be of any row, and are shared among all by their audiences.

// SetMissing says how many of the reports that a census lacks are those of each relay's and each track's viewers.
func (c *Crowd) SetMissing(m *Media, census *Census) {
	owed := make([]int, c.grid.Steps())
	for step := range census.Expected {
		owed[step] = census.Expected[step] - census.Reports[step]
	}
	if slices.Max(owed) <= 0 {
		return
	}
	m.Everyone.Missing = owed
	onRelay, ofStream := c.reportsByRow()
	unplaced, inAll := slices.Clone(owed), make([]int, len(owed))
	for _, reports := range onRelay {
		add(inAll, reports)
		for step, n := range fallIn(reports, owed) {
			unplaced[step] = max(0, unplaced[step]-n)
		}
	}
	missingOf := func(reports []int) []int {
		missing := fallIn(reports, owed)
		for step := range missing {
			share := (unplaced[step]*reports[step] + inAll[step] - 1) / max(1, inAll[step])
			missing[step] = min(owed[step], missing[step]+max(0, share))
		}
		if !slices.ContainsFunc(missing, func(n int) bool { return n > 0 }) {
			return nil
		}
		return missing
	}
	for i := range m.Relays {
		m.Relays[i].Missing = missingOf(onRelay[m.Relays[i].Relay])
	}
	for i := range m.Tracks {
		t := &m.Tracks[i]
		t.Missing = missingOf(ofStream[window.Stream{From: t.From, Track: t.Track, Kind: t.Kind}])
		for j := range t.Relays {
			t.Relays[j].Missing = missingOf(onRelay[t.Relays[j].Relay])
		}
	}
}

// reportsByRow returns the seconds that were reported in each step: of each relay's most watched track, and of each listed track.
func (c *Crowd) reportsByRow() (onRelay map[string][]int, ofStream map[window.Stream][]int) {
	onRelay, ofStream = map[string][]int{}, map[window.Stream][]int{}
	for i, stream := range slices.Concat(c.streams, c.more) {
		ms := make([]int, c.grid.Steps())
		for _, series := range stream {
			if onRelay[series.Relay] == nil {
				onRelay[series.Relay] = make([]int, c.grid.Steps())
			}
			here := onRelay[series.Relay]
			for _, cell := range series.Cells {
				step := cell.Step - c.first
				here[step], ms[step] = max(here[step], int(cell.WatchedMs+second/2)/second), ms[step]+int(cell.WatchedMs)
			}
		}
		if i < len(c.streams) {
			for step := range ms {
				ms[step] = (ms[step] + second/2) / second
			}
			ofStream[stream[0].Stream] = ms
		}
	}
	return onRelay, ofStream
}

// fallIn returns by how much a row's reports are below their earlier level, as far as the room came to lack reports meanwhile.
func fallIn(reports, owed []int) []int {
	// A report counts in the step in which it ends, and tells of the step before too. So the level is that of a little earlier.
	const levelSteps = 3
	fall, whole := make([]int, len(reports)), slices.Clone(reports)
	for step := 1; step < len(reports); step++ {
		level, got := slices.Max(whole[max(0, step-levelSteps):step]), min(reports[step], reports[step-1])
		newlyOwed := max(0, owed[step]-owed[step-1])
		fall[step] = max(0, min(level-got, owed[step], fall[step-1]+newlyOwed))
		whole[step] = min(reports[step]+fall[step], max(level, reports[step]))
	}
	return fall
}
