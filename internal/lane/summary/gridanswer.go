package summary

import (
	"cmp"
	"maps"
	"slices"

	"example.com/freezeframe/internal/lib/varint"
	"example.com/freezeframe/report"
)

// GridAnswer holds what Series adds up. Merging only collects columns, so an
// answer is added up once as it leaves a node, and once where it is read.
type GridAnswer struct {
	// columns are by step, never change, and may be shared. Each counts for every stream of its label.
	columns map[label][][]byte
	// pieces has those of some lanes, which are not among the columns yet. They answer the grid.
	pieces [][]piece
	grid   Grid
	sum    *piecesSum
}

// label names a relay and some streams. All who watch the same streams
// on a relay share one column of time watched, and not one for each stream.
type label string

func labelOf(relay string, streams ...Stream) label {
	b := varint.AppendBytes(make([]byte, 0, 128), relay)
	for _, s := range streams {
		b = s.append(b)
	}
	return label(b)
}

func (l label) each(visit func(relay string, s Stream)) {
	r := varint.NewReader([]byte(l))
	for relay := string(r.Bytes()); r.More(); {
		visit(relay, readStream(r))
	}
}

func (s Stream) append(dst []byte) []byte {
	return append(varint.AppendBytes(varint.AppendBytes(dst, s.From), s.Track), byte(s.Kind))
}

func readStream(r *varint.Reader) Stream {
	return Stream{From: string(r.Bytes()), Track: string(r.Bytes()), Kind: report.Kind(r.Below(int(report.Screen) + 1))}
}

// add may keep the list, but does not change it.
func (a *GridAnswer) add(l label, columns ...[]byte) {
	if a.columns == nil {
		a.columns = map[label][][]byte{}
	}
	if known := a.columns[l]; known != nil {
		columns = append(known, columns...)
	} else {
		columns = slices.Clip(columns)
	}
	a.columns[l] = columns
}

// NewGridAnswer returns the answer that has these series.
func NewGridAnswer(series []Series) (a GridAnswer) {
	var w sparseWriter
	for _, s := range series {
		for _, c := range s.Cells {
			w.put(c.Step, &amounts{c.WatchedMs, c.HitMs, c.QuietMs, c.LostMs})
		}
		a.add(labelOf(s.Relay, s.Stream), slices.Clone(w.finish()))
	}
	return a
}

// Merge adds the answer of other lanes.
func (a *GridAnswer) Merge(b *GridAnswer) {
	for l, columns := range b.columns {
		a.add(l, columns...)
	}
	if len(b.pieces) > 0 {
		a.pieces, a.grid = append(a.pieces, b.pieces...), b.grid
	}
	if len(a.pieces) > 0 {
		a.sum = new(piecesSum)
	}
}

// spread returns the same answer with one stream in each label.
func (a *GridAnswer) spread() (lines GridAnswer) {
	sum := spareTotals.Get().(*total)
	for l, columns := range a.byLabel() {
		var spread []label
		l.each(func(relay string, s Stream) { spread = append(spread, labelOf(relay, s)) })
		if len(spread) > 1 && len(columns) > 1 {
			sum.addAll(columns)
			columns = [][]byte{sum.appendColumn(nil)}
		}
		for _, line := range spread {
			lines.add(line, columns...)
		}
	}
	spareTotals.Put(sum)
	return lines
}

// Series works out the series, by stream and then relay.
func (a *GridAnswer) Series() (series []Series) {
	lines, sum := a.spread(), spareTotals.Get().(*total)
	for l, columns := range lines.columns {
		sum.addAll(columns)
		cells := sum.cells()
		l.each(func(relay string, s Stream) { series = append(series, Series{s, relay, cells}) })
	}
	spareTotals.Put(sum)
	slices.SortFunc(series, func(a, b Series) int { return cmp.Or(a.Compare(b.Stream), cmp.Compare(a.Relay, b.Relay)) })
	return series
}

// maxLabelBytes is many times what a keynote needs. Where everyone watches other streams, a column for each stream is smaller.
const maxLabelBytes = 128 << 10

// MarshalBinary writes each label and the sum of its columns.
func (a GridAnswer) MarshalBinary() (out []byte, _ error) {
	a = GridAnswer{columns: a.byLabel()}
	labelBytes := 0
	for l := range a.columns {
		labelBytes += len(l)
	}
	if labelBytes > maxLabelBytes {
		a = a.spread()
	}
	var column []byte
	sum := spareTotals.Get().(*total)
	for _, l := range slices.Sorted(maps.Keys(a.columns)) {
		out = varint.AppendBytes(out, string(l))
		if columns := a.columns[l]; len(columns) == 1 {
			out = varint.AppendBytes(out, columns[0])
		} else {
			sum.addAll(columns)
			column = sum.appendColumn(column[:0])
			out = varint.AppendBytes(out, column)
		}
	}
	spareTotals.Put(sum)
	return out, nil
}

// UnmarshalBinary reads what MarshalBinary wrote.
func (a *GridAnswer) UnmarshalBinary(b []byte) error {
	*a = GridAnswer{}
	r := varint.NewReader(slices.Clone(b))
	for r.More() {
		a.add(label(r.Bytes()), r.Bytes())
	}
	if r.Err() != nil {
		return ErrDamaged
	}
	return nil
}
