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
func (rows Rows) Unpack() (reports []Placed) {
	reports = slices.Grow(reports, len(rows))
	var row report.Row
	for _, r := range rows {
		if err := row.Decode(r.Bytes, r.Layout.Columns); err != nil {
			panic("account: a row does not decode: " + err.Error())
		}
		reports = append(reports, Placed{Report: r.Layout.Report(&row), At: r.At})
	}
	slices.SortFunc(reports, func(a, b Placed) int { return cmp.Compare(a.Seq, b.Seq) })
	return reports
}
