package account

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

// Row is a placed report in its binary form, which takes a tenth of the memory. Bytes must decode under Layout.
type Row struct {
	Layout *report.Layout
	Bytes  []byte
	At     clock.Placement
}

// Rows is some of one session's reports, in any order.
type Rows []Row

// Unpack returns the reports, by seq.
func (rows Rows) Unpack() []Placed { return rows.UnpackIn(nil) }

// UnpackIn is Unpack into a memory, which may be nil.
func (rows Rows) UnpackIn(memory *Memory) []Placed {
	if len(rows) == 0 {
		return nil
	}
	var tracks struct{ sent, received int }
	for _, r := range rows {
		tracks.sent, tracks.received = tracks.sent+len(r.Layout.Shape.Sent), tracks.received+len(r.Layout.Shape.Received)
	}
	reports, sent, received := memory.take(len(rows), tracks.sent, tracks.received)
	var row report.Row
	var before []report.Exchange
	inOrder := true
	for i, r := range rows {
		if err := row.Decode(r.Bytes, r.Layout.Columns); err != nil {
			panic("account: a row does not decode: " + err.Error())
		}
		p := &reports[i]
		p.At, p.Sent, p.Received = r.At, take(&sent, len(r.Layout.Shape.Sent)), take(&received, len(r.Layout.Shape.Received))
		// A client repeats its time exchanges until it makes a new one.
		if p.Clock = nil; slices.Equal(before, row.Clock()) {
			p.Clock = before
		}
		r.Layout.Fill(&p.Report, &row)
		before, inOrder = p.Clock, inOrder && (i == 0 || reports[i-1].Seq < p.Seq)
	}
	if !inOrder {
		slices.SortFunc(reports, func(a, b Placed) int { return cmp.Compare(a.Seq, b.Seq) })
	}
	return reports
}

func take[T any](from *[]T, n int) (taken []T) {
	taken, *from = (*from)[:n:n], (*from)[n:]
	return taken
}
