package summary

import (
	"example.com/freezeframe/internal/lane/clock"
)

// Grid asks how each stream fared on each relay, step by step.
type Grid struct {
	// Span is widened to whole seconds. Step 0 starts at its first second.
	Span clock.Span
	// StepSeconds is the length of a step; 0 means 1. A grid has at most a million steps.
	StepSeconds int64
	// Relay, if set, narrows the grid to one relay. A node of release 1.0.0 gives all, so the asker must check.
	Relay string `cbor:",omitempty"`
	// From, if set, narrows the grid to these senders.
	From []string `cbor:",omitempty"`
	// Tracks, if set, is the ids that those senders gave their tracks. The answer's series must then pass WithoutFlood.
	Tracks []string `cbor:",omitempty"`
	// Crowding is set only once the usual answer has failed. A node of an earlier release gives that again.
	Crowding Crowding `cbor:",omitempty"`
}

// Series is one stream on one relay.
type Series struct {
	Stream
	Relay string
	// Cells are in order. A step on which nobody reported has none.
	Cells []Cell
}

// Cell is one step of a series, in ms summed over sessions: divide by the step's length for a number of viewers.
type Cell struct {
	Step int64
	// WatchedMs is the time reported on.
	WatchedMs int64
	// HitMs is the part of it in reports that lost picture or speech.
	HitMs int64
	// QuietMs is the part in which nothing arrived, which is a loss only if the sender was sending.
	QuietMs int64
	// LostMs is the picture or speech lost in both. Only steps of one second have it.
	LostMs int64
}

// Plus returns the sum of two cells, at c's step.
func (c Cell) Plus(o Cell) Cell {
	return Cell{c.Step, c.WatchedMs + o.WatchedMs, c.HitMs + o.HitMs, c.QuietMs + o.QuietMs, c.LostMs + o.LostMs}
}

// Origin is the time at which step 0 starts.
func (g *Grid) Origin() int64 { return secondOf(g.Span.From) * 1000 }

func (g *Grid) seconds() (first, end int64) { return secondOf(g.Span.From), secondOf(g.Span.To + 999) }

func (g *Grid) scale() (s scale) {
	s.first, s.end = g.seconds()
	s.step = max(1, g.StepSeconds)
	s.end = min(s.end, s.first+maxSteps*s.step)
	return s
}

// Detail returns how much of each stored set the answer needs.
func (g *Grid) Detail() Detail { return g.scale().detail() }

// Reads returns the span of report ends that the answer depends on.
func (g *Grid) Reads() clock.Span {
	first, end := g.seconds()
	return clock.Span{From: first * 1000, To: end*1000 + Reach}
}
