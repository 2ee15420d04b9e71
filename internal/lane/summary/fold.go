package summary

import (
	"math"
	"slices"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/varint"
)

// MaxFoldMs bounds the time that a Fold covers, and with it the memory that making one takes.
const MaxFoldMs = 24 * 3600 * 1000

// Fold returns counts that answer any grid of Tens as the given ones do together. Their reports must end within MaxFoldMs.
//
// A block has only a few tens of each line, so an hour of blocks costs far more to go through than to add.
func Fold(all []*Counts) *Counts {
	folded := new(Counts)
	for _, c := range all {
		folded.Ends = folded.Ends.Cover(c.Ends)
	}
	// The steps are whole leaves of tens, so that a column by step only has to be moved.
	firstLeaf, step := Tens.position(secondOf(folded.Ends.From-Reach))>>leafShift, Tens.seconds()
	lastTen := Tens.position(secondOf(folded.Ends.To))
	g := Grid{Span: clock.Span{From: firstLeaf << leafShift * step * 1000, To: (lastTen + 1) * step * 1000}, StepSeconds: step}

	b := g.gather(all, nil, math.MaxInt)
	folded.Streams, folded.Relays = b.streams, b.relays
	tens := &folded.byDetail[Tens]
	var column []byte
	b.addUp(func(p *group, sum *total) {
		// A shape's column may hold any amounts, so trouble needs no section of its own.
		column = sum.appendMoved(column[:0], firstLeaf)
		folded.Shapes, tens.watched = append(folded.Shapes, Shape{Relay: p.relay, Streams: b.bundles[p.bundle]}), varint.AppendBytes(tens.watched, column)
	})
	tens.watched = slices.Clone(tens.watched)

	sum := spareTotals.Get().(*total)
	sum.addReports(all, g.scale())
	tens.reports = sum.appendMoved(nil, firstLeaf)
	spareTotals.Put(sum)
	return folded
}
