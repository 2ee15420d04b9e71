package summary

import (
	"math/bits"

	"example.com/freezeframe/internal/lib/varint"
)

// A cell takes cellBytes. A series counts as seriesCells at least, for its names and its place in maps.
const cellBytes, seriesCells = 40, 16

// Bytes estimates the memory of the answer's Series, the more closely the larger it is.
func (a *GridAnswer) Bytes(g *Grid) int64 {
	const roughCells = 64 << 10
	return a.count(g, roughCells) * cellBytes
}

// Exceeds reports whether the answer to a grid has more than so many cells, without making them.
// It counts of each series only its longest column, and so may miss an answer whose lanes were there at different times.
func (a *GridAnswer) Exceeds(g *Grid, cells int64) bool { return a.count(g, cells) > cells }

// HasMoreSeries reports whether the answer has more than so many streams on relays, however its lanes were cut.
func (a *GridAnswer) HasMoreSeries(most int) bool {
	a = &GridAnswer{columns: a.byLabel()}
	// Labels that overlap count twice in this, which is far cheaper than to spread them.
	atMost := a.cells(func([][]byte) int64 { return 0 }) / seriesCells
	return atMost > int64(most) && len(a.lines()) > most
}

// count may count too many cells, if those are no more than few.
func (a *GridAnswer) count(g *Grid, few int64) int64 {
	s := g.scale()
	a = &GridAnswer{columns: a.byLabel()}
	// Each count is dearer than the one before, and no higher. Labels that overlap count twice until they are spread.
	n := a.cells(func([][]byte) int64 { return (s.end-s.first)/s.step + 1 })
	if n > few {
		n = a.cells(longest)
	}
	if n > few {
		n = 0
		for _, l := range a.lines() {
			n += max(longest(l.columns), seriesCells)
		}
	}
	return n
}

func (a *GridAnswer) cells(steps func(columns [][]byte) int64) (n int64) {
	for l, columns := range a.columns {
		r, each := varint.NewReader([]byte(l)), max(steps(columns), seriesCells)
		for r.Bytes(); r.More(); n += each {
			_, _, _ = r.Bytes(), r.Bytes(), r.Uint()
		}
	}
	return n
}

func longest(columns [][]byte) (steps int64) {
	for _, column := range columns {
		steps = max(steps, int64(stepsWatched(column)))
	}
	return steps
}

func stepsWatched(column []byte) (n int) {
	for r := (columnReader{column: column}); r.next(); {
		if r.amount == watchedMs {
			n += bits.OnesCount32(r.bitmap)
		}
	}
	return n
}
