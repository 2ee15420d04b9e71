package timeline

import (
	"slices"

	"example.com/freezeframe/internal/core/clock"
	"example.com/freezeframe/internal/core/rules"
)

// maxStretches bounds the searches for shared episodes that one timeline starts.
const maxStretches = 8

// Stretches returns, in order, the only parts of the grid in which a shared episode can lie.
// Searching an hour second by second costs many times more than the rest of its timeline.
func (c *Crowd) Stretches(senders []Uplink) []clock.Span {
	troubled, seconds := make([]bool, c.grid.Steps()), c.grid.Step/second
	for _, stream := range slices.Concat(c.streams, c.more) {
		sending := c.sending(stream[0].Stream, senders)
		for _, series := range stream {
			for _, cell := range series.Cells {
				if !rules.MayHoldSurge(cell, seconds) {
					continue
				}
				step := int(cell.Step - c.first)
				// A step at the edge of a pause is off only in part.
				paused := sending[max(step-1, 0)] == off && sending[step] == off && sending[min(step+1, len(sending)-1)] == off
				troubled[step] = troubled[step] || !paused
			}
		}
	}
	var stretches []clock.Span
	for step := range troubled {
		if troubled[step] {
			stretches = append(stretches, c.grid.Between(step, step+1).Widen(c.grid.Step, c.grid.Step).Intersect(c.grid.Span))
		}
	}
	// Those that are close together are one search, or an episode between them would be listed twice.
	for gap := int64(30 * second); ; gap *= 2 {
		joined := stretches[:0]
		for _, s := range stretches {
			if last := len(joined) - 1; last >= 0 && s.From-joined[last].To < gap {
				joined[last].To = s.To
			} else {
				joined = append(joined, s)
			}
		}
		if stretches = joined; len(stretches) <= maxStretches {
			return stretches
		}
	}
}

// searchBudget bounds, in seconds of one track on one relay, the search for shared
// episodes that a timeline waits for. It is about ten troubled minutes of a keynote.
const searchBudget = 150_000

// Affords reports whether a timeline should search the stretches. One of the default length always does.
func (c *Crowd) Affords(stretches []clock.Span) bool {
	var series, seconds int64
	for _, stream := range slices.Concat(c.streams, c.more) {
		series += int64(len(stream))
	}
	for _, s := range stretches {
		seconds += s.Length() / second
	}
	return c.grid.Length() <= DefaultLength+2*c.grid.Step || series*seconds <= searchBudget
}
