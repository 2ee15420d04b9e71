package column

import (
	"slices"

	"example.com/freezeframe/report"
)

// piece is up to pieceRows reports of one session, as columns.
type piece struct {
	slot uint32
	rows int
	// Of the first report: its seq, roughly its corrected end, and how far that is from its t.
	seq, end, offset int64
	heads            [headColumns][]int64
	// changes are the rows whose time exchanges differ from those of the row before. The first row is one.
	changes []change
	runs    []run
}

// run is neighbouring rows of a piece that share a layout.
type run struct {
	shape  *shape
	rows   int
	values []int64 // column after column
	// units holds, for each column, the power of ten that its values are divided by. It is empty if all are whole.
	units []uint8
}

// perUnit is how many thousandths each unit is.
var perUnit = [...]int64{1000, 100, 10, 1}

func (r *run) column(c int) []int64 { return r.values[c*r.rows : (c+1)*r.rows] }

// addRun reuses the memory of an earlier piece's run.
func (p *piece) addRun() *run {
	p.runs = slices.Grow(p.runs, 1)[:len(p.runs)+1]
	r := &p.runs[len(p.runs)-1]
	*r = run{units: r.units[:0]}
	return r
}

// set stores a row. Until the first fraction it stores whole numbers, and from then on report.Nums.
func (r *run) set(i int, row []report.Num) {
	at, values, rows := i, r.values, r.rows
	if len(r.units) == 0 {
		for _, n := range row {
			if !n.Whole() {
				r.unscale()
				break
			}
			values[at] = n.Int()
			at += rows
		}
	}
	if len(r.units) > 0 {
		for c, n := range row {
			values[c*rows+i] = int64(n)
		}
		if i == rows-1 {
			r.scale()
		}
	}
}

func (r *run) unscale() {
	r.units = sized(r.units, len(r.shape.columns))
	for i, v := range r.values {
		r.values[i] = int64(report.N(v))
	}
}

// scale turns the columns from report.Nums into multiples of their unit.
func (r *run) scale() {
	for c := range r.units {
		values, unit := r.column(c), 0
		for _, v := range values {
			for report.Num(v).Thousandths()%perUnit[unit] != 0 {
				unit++
			}
		}
		for i, v := range values {
			values[i] = report.Num(v).Thousandths() / perUnit[unit]
		}
		r.units[c] = uint8(unit)
	}
}

func (r *run) get(i int, row []report.Num) {
	values, rows := r.values, r.rows
	if len(r.units) > 0 {
		for c, unit := range r.units {
			row[c] = report.Thousandths(values[i+c*rows] * perUnit[unit])
		}
		return
	}
	for c := range row {
		row[c] = report.N(values[i])
		i += rows
	}
}
