package timeline

import (
	"maps"
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
)

// To its viewers, a track that is switched off may look like one that has failed, so their trouble during a pause is excused.
// A long step can hold both a pause and a fault, and its sums do not say which of them the trouble came from.
// Such steps are read again second by second. Where that costs too much, a pause excuses its share of the step.

// A pause shows in its viewers' reports from beforePause ms before it, as reports straddle it, to afterPause, as a picture needs a key frame.
const beforePause, afterPause = second, 2 * second

// airing is what a track's sender says of one step. Of several sessions, the highest counts.
type airing uint8

const (
	unheard airing = iota
	off
	partlyOff
	on
)

// sending is what a track's sender says of the grid. The zero value is that they were not heard.
type sending struct {
	steps []airing
	// paused and unmade have an entry for each second. They say that a pause can show in it, and that the camera made few frames or none.
	paused, unmade []bool
}

func (s sending) in(step int) airing {
	if s.steps == nil {
		return unheard
	}
	return s.steps[min(max(step, 0), len(s.steps)-1)]
}

func (c *Crowd) sending(stream window.Stream, senders []Uplink) (s sending) {
	seconds := Grid{Span: c.grid.Span, Step: second}
	if told, known := c.Hearsay[stream]; known {
		// The viewers' word stands in for a session that only says when it was off.
		u := Uplink{Participant: stream.From, Reports: make([]int, c.grid.Steps()), Off: map[string][]clock.Span{stream.Track: told.Off}}
		senders = append(slices.Clip(senders), u)
	}
	for i := range senders {
		u := &senders[i]
		if u.Participant != stream.From {
			continue
		}
		pauses, sends := u.Off[stream.Track]
		if !sends {
			continue
		}
		if s.steps == nil {
			s = sending{make([]airing, c.grid.Steps()), make([]bool, seconds.Steps()), make([]bool, seconds.Steps())}
		}
		for _, span := range u.Unmade[stream.Track] {
			for at, end := seconds.touching(span); at < end; at++ {
				s.unmade[at] = true
			}
		}
		own := make([]bool, len(s.paused))
		for _, pause := range pauses {
			// In a long step, the moment that a picture takes to return would pass for a fault of the whole step.
			if c.grid.Step > second {
				pause = pause.Widen(beforePause, afterPause)
			}
			for at, end := seconds.touching(pause); at < end; at++ {
				own[at] = true
			}
		}
		for _, span := range u.Failing[stream.Track] {
			// A second counts as the fault's if most of it is.
			for at, end := seconds.touching(span.Widen(-second/2+1, -second/2+1)); at < end; at++ {
				own[at] = false
			}
		}
		for at := range own {
			s.paused[at] = s.paused[at] || own[at]
		}
		for step := range s.steps {
			s.steps[step] = max(s.steps[step], c.airingOf(u, step, own))
		}
	}
	return s
}

func (c *Crowd) airingOf(u *Uplink, step int, paused []bool) airing {
	switch ms := c.msOf(step, paused); {
	case ms == c.grid.Step:
		return off
	case ms > 0:
		return partlyOff
	// Reports end about a second apart, so now and then a second holds none.
	case u.Reports[step] > 0 || step > 0 && step+1 < len(u.Reports) && u.Reports[step-1] > 0 && u.Reports[step+1] > 0:
		return on
	}
	return unheard
}

// msOf returns how much of a step the marked seconds take.
func (c *Crowd) msOf(step int, marked []bool) (ms int64) {
	seconds := int(c.grid.Step / second)
	for _, is := range marked[step*seconds:][:seconds] {
		if is {
			ms += second
		}
	}
	return ms
}

// watchedIn is the part of a cell's time that the marked seconds take, if its audience was steady.
func (c *Crowd) watchedIn(cell window.Cell, marked []bool) int64 {
	return cell.WatchedMs * (c.msOf(int(cell.Step-c.first), marked) / second) / (c.grid.Step / second)
}

// judge divides a cell's trouble into what was lost and what its sender's reports excuse.
func (c *Crowd) judge(series *window.Series, cell window.Cell, s sending) viewing {
	step, troubledMs := int(cell.Step-c.first), cell.HitMs+cell.QuietMs
	var excusedMs int64
	switch s.in(step) {
	case on:
	case off:
		excusedMs = troubledMs
	case unheard:
		excusedMs = cell.QuietMs
	case partlyOff:
		excusedMs = c.watchedIn(cell, s.paused)
		if read := c.whileOff[step]; read != nil {
			excusedMs = read[place{series.Stream, series.Relay, true}]
		}
	}
	excusedMs = min(excusedMs, troubledMs)
	hitMs := troubledMs - excusedMs
	// No single report of a viewer shows that a steady picture has few of its usual frames.
	if s.unmade != nil {
		hitMs = max(hitMs, min(c.watchedIn(cell, s.unmade), cell.WatchedMs-excusedMs))
	}
	return viewing{cell.WatchedMs, hitMs, excusedMs}
}

// PausesQuery asks for the seconds of the steps in which a track had both a pause and trouble. It is nil if there are none.
// If not all can be afforded, those come first whose trouble is least like that of the pause alone.
func (c *Crowd) PausesQuery(senders []Uplink) *window.Query {
	doubtMs, pausing, allSeries := map[int]int64{}, map[int][]string{}, int64(sendersCost)
	for _, stream := range slices.Concat(c.streams, c.more) {
		s := c.sending(stream[0].Stream, senders)
		allSeries += int64(len(stream))
		for _, series := range stream {
			for _, cell := range series.Cells {
				step, troubledMs := int(cell.Step-c.first), cell.HitMs+cell.QuietMs
				if troubledMs == 0 || s.in(step) != partlyOff {
					continue
				}
				excessMs := troubledMs - c.watchedIn(cell, s.paused)
				doubtMs[step] += min(troubledMs, max(excessMs, -excessMs))
				pausing[step] = append(pausing[step], series.From)
			}
		}
	}
	steps := slices.Sorted(maps.Keys(doubtMs))
	stat.SortByWeight(steps, func(step int) int64 { return doubtMs[step] })
	steps = steps[:min(len(steps), int(searchBudget/(allSeries*c.grid.Step/second)))]
	if len(steps) == 0 {
		return nil
	}
	q := new(window.Query)
	for _, step := range steps {
		slices.Sort(pausing[step])
		q.Grids = append(q.Grids, window.Grid{Span: c.grid.Between(step, step+1), From: slices.Compact(pausing[step])})
	}
	return q
}

// WithPauses returns the crowd with the answer to its PausesQuery.
func (c Crowd) WithPauses(senders []Uplink, q *window.Query, answer *window.Answer) *Crowd {
	c.whileOff = map[int]map[place]int64{}
	known := map[window.Stream]sending{}
	for i := range answer.Grids {
		from, read := q.Grids[i].Span.From, map[place]int64{}
		c.whileOff[c.grid.Index(from)] = read
		for _, series := range answer.Grids[i].Series() {
			s, seen := known[series.Stream]
			if !seen {
				s = c.sending(series.Stream, senders)
				known[series.Stream] = s
			}
			for _, cell := range series.Cells {
				if s.paused != nil && s.paused[(from-c.grid.From)/second+cell.Step] {
					read[place{series.Stream, series.Relay, true}] += cell.HitMs + cell.QuietMs
				}
			}
		}
	}
	return &c
}
