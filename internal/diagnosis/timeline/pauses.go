package timeline

import (
	"cmp"
	"maps"
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
)

// To its viewers, a track that is switched off may look like one that has failed, so their trouble during a pause is excused.
// A long step's sums do not say whether its trouble came from a pause or a fault, nor whether many lost a moment or a few lost all of it.
// So troubled steps are read again second by second. Where that costs too much, a step has its average, and a pause excuses its share.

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
	// vanished, unless it is nil, has one too. It says that the sender had the track on when they were last heard.
	vanished []bool
}

func (s sending) vanishedIn(second int64) bool { return s.vanished != nil && s.vanished[second] }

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
	for _, span := range c.Whole[stream].Vanished {
		if s.vanished == nil {
			s.vanished = make([]bool, seconds.Steps())
		}
		for at, end := seconds.touching(span); at < end; at++ {
			s.vanished[at] = true
		}
	}
	var live []bool
	for i := range senders {
		u := &senders[i]
		if u.Participant != stream.From {
			continue
		}
		pauses, sends := u.Off[stream.Track]
		// A session that does not say what it sent leaves that to its viewers.
		if whole, known := c.Whole[stream]; known && u.Session != "" && len(u.Off) > 0 {
			pauses, sends = whole.Off, true
		}
		if !sends {
			continue
		}
		if s.steps == nil {
			s.steps, s.paused, s.unmade = make([]airing, c.grid.Steps()), make([]bool, seconds.Steps()), make([]bool, seconds.Steps())
			live = make([]bool, seconds.Steps())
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
			live[at] = live[at] || !own[at] && u.Reports[at/int(c.grid.Step/second)] > 0
		}
		for step := range s.steps {
			s.steps[step] = max(s.steps[step], c.airingOf(u, step, own))
		}
	}
	// A session that has ended has its tracks off for good, and the sender may be back in another.
	for at := range s.paused {
		s.paused[at] = s.paused[at] && !live[at]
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
		if excusedMs = cell.QuietMs; s.vanished != nil && c.msOf(step, s.vanished) > 0 {
			excusedMs = 0
		}
	case partlyOff:
		excusedMs = min(troubledMs, c.watchedIn(cell, s.paused))
	}
	v := viewing{cell.WatchedMs, troubledMs - excusedMs, excusedMs}
	if worst, read := c.worstSeconds[step][place{series.Stream, series.Relay, true}]; read {
		v = viewing{max(v.watchedMs, worst.watchedMs), worst.hitMs, min(worst.quietMs, max(v.watchedMs, worst.watchedMs)-worst.hitMs)}
	}
	// No single report of a viewer shows that a steady picture has few of its usual frames.
	if s.unmade != nil && c.msOf(step, s.unmade) > 0 && s.in(step) != off {
		v.hitMs, v.quietMs = v.watchedMs, 0
	}
	return v
}

// SecondsQuery asks for the seconds of the long steps in which a track had trouble. It is nil if there are none.
// If not all can be afforded, those come first whose trouble is least like the track's usual, and like that of a pause alone.
func (c *Crowd) SecondsQuery(senders []Uplink) *window.Query {
	if c.grid.Step == second {
		return nil
	}
	doubts, seriesOf := map[int]*doubt{}, map[string]int64{}
	for _, stream := range slices.Concat(c.streams, c.more) {
		s := c.sending(stream[0].Stream, senders)
		seriesOf[stream[0].From] += int64(len(stream))
		for _, series := range stream {
			for _, cell := range series.Cells {
				if step, ms := int(cell.Step-c.first), c.doubtfulMs(cell, s); ms > 0 {
					doubts[step] = cmp.Or(doubts[step], &doubt{relay: series.Relay})
					doubts[step].add(&series, ms)
				}
			}
		}
	}
	steps := slices.Sorted(maps.Keys(doubts))
	stat.SortByWeight(steps, func(step int) int64 { return doubts[step].ms })
	q, budget := new(window.Query), int64(searchBudget)
	for _, step := range steps {
		d, series := doubts[step], int64(sendersCost)
		for _, sender := range d.senders {
			if d.relay == "" {
				series += seriesOf[sender]
			}
		}
		if budget -= series * c.grid.Step / second; budget < 0 {
			break
		}
		q.Grids = append(q.Grids, window.Grid{Span: c.grid.Between(step, step+1), From: slices.Sorted(slices.Values(d.senders)), Relay: d.relay})
	}
	if len(q.Grids) == 0 {
		return nil
	}
	return q
}

// doubt is the trouble of a long step that its sums may misstate.
type doubt struct {
	ms      int64
	senders []string
	// relay is set if all of it is on one.
	relay string
}

func (d *doubt) add(series *window.Series, ms int64) {
	if d.ms += ms; series.Relay != d.relay {
		d.relay = ""
	}
	if !slices.Contains(d.senders, series.From) {
		d.senders = append(d.senders, series.From)
	}
}

// doubtfulMs is how much of a cell's trouble neither a pause nor a crowd's usual few account for.
func (c *Crowd) doubtfulMs(cell window.Cell, s sending) int64 {
	troubledMs := cell.HitMs + cell.QuietMs
	switch s.in(int(cell.Step - c.first)) {
	case off:
		return 0
	case partlyOff:
		excessMs := troubledMs - c.watchedIn(cell, s.paused)
		return min(troubledMs, max(1, excessMs, -excessMs))
	case on, unheard:
	}
	if cell.WatchedMs >= episode.CrowdOnRelay*c.grid.Step && !rules.MayHoldSurge(cell, c.grid.Step/second) {
		return 0
	}
	return troubledMs
}

// WithSeconds returns the crowd with the answer to its SecondsQuery.
func (c Crowd) WithSeconds(senders []Uplink, q *window.Query, answer *window.Answer) *Crowd {
	c.worstSeconds = map[int]map[place]viewing{}
	known, seconds := map[window.Stream]sending{}, c.grid.Step/second
	for i := range answer.Grids {
		step, read := c.grid.Index(q.Grids[i].Span.From), map[place]viewing{}
		c.worstSeconds[step] = read
		for _, series := range answer.Grids[i].Series() {
			s, seen := known[series.Stream]
			if !seen {
				s = c.sending(series.Stream, senders)
				known[series.Stream] = s
			}
			var worst viewing
			for _, cell := range series.Cells {
				excusedMs := int64(0)
				if s.paused != nil && s.paused[int64(step)*seconds+cell.Step] {
					excusedMs = cell.HitMs + cell.QuietMs
				} else if s.in(step) == unheard && !s.vanishedIn(int64(step)*seconds+cell.Step) {
					excusedMs = cell.QuietMs
				}
				// A second's count stands for all of the step.
				worst.watchedMs, worst.hitMs = max(worst.watchedMs, cell.WatchedMs*seconds), max(worst.hitMs, (cell.HitMs+cell.QuietMs-excusedMs)*seconds)
				worst.quietMs += excusedMs
			}
			read[place{series.Stream, series.Relay, true}] = worst
		}
	}
	return &c
}
