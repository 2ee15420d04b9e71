package summary

import (
	"math/bits"

	"example.com/freezeframe/internal/lib/varint"
)

// Exceeds reports whether the answer to a grid has more than so many cells, without making them.
// It counts of each series only its longest column, and so may miss an answer whose lanes were there at different times.
func (a *GridAnswer) Exceeds(g *Grid, cells int64) bool {
	s := g.scale()
	allSteps := func([][]byte) int64 { return (s.end-s.first)/s.step + 1 }
	// Each count is dearer than the one before, and no higher. Labels that overlap count twice until they are spread.
	return a.cells(allSteps) > cells && a.cells(longest) > cells && new(a.spread()).cells(longest) > cells
}

func (a *GridAnswer) cells(steps func(columns [][]byte) int64) (n int64) {
	for l, columns := range a.columns {
		r, each := varint.NewReader([]byte(l)), steps(columns)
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
