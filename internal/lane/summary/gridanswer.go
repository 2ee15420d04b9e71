package summary

import (
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"sync"

	"example.com/freezeframe/internal/lib/varint"
	"example.com/freezeframe/report"
)

// GridAnswer holds what Series adds up. Merging only collects columns, so an
// answer is added up once as it leaves a node, and once where it is read.
type GridAnswer struct {
	// columns are by step, never change, and may be shared. Each counts for every stream of its label.
	columns map[label][][]byte
	// pieces and listings are what some lanes have for the grid, which is not among the columns yet.
	pieces   [][]piece
	listings []listing
	grid     Grid
	sum      *deferredSum
}

// deferredSum is what an answer's columns, pieces and listings come to, once that has been needed.
type deferredSum struct {
	once    sync.Once
	columns map[label][][]byte
}

// byLabel returns all the answer's columns, those that its pieces and listings add up to included.
func (a *GridAnswer) byLabel() map[label][][]byte {
	if a.sum == nil {
		return a.columns
	}
	a.sum.once.Do(func() {
		var whole GridAnswer
		whole.addListings(&a.grid, a.listings)
		whole.addPieces(&a.grid, a.pieces)
		whole.Merge(&GridAnswer{columns: a.columns})
		a.sum.columns = whole.columns
	})
	return a.sum.columns
}

// bundle is what follows the relay in a label.
type bundle string

// bundleOf puts some of a list's streams in order, so that other lanes give the same label.
func bundleOf(all []Stream, ids []uint32) bundle {
	streams := make([]Stream, len(ids))
	for i, id := range ids {
		streams[i] = all[id]
	}
	return sortedBundle(streams)
}

func sortedBundle(streams []Stream) bundle {
	slices.SortFunc(streams, Stream.Compare)
	return bundle(labelOf("", streams...)[1:])
}

// wantedOf returns, in order, those of a bundle's streams that the grid wants.
func (g *Grid) wantedOf(all bundle) bundle {
	var streams []Stream
	for r := varint.NewReader([]byte(all)); r.More(); {
		streams = append(streams, readStream(r))
	}
	return sortedBundle(slices.DeleteFunc(streams, func(s Stream) bool { return !g.wants(&s) }))
}

// answerWriter adds columns to an answer. They share their memory, as a large room has thousands.
type answerWriter struct {
	answer  *GridAnswer
	bytes   []byte
	columns [][]byte
}

// writer is for up to so many columns.
func (a *GridAnswer) writer(columns int) *answerWriter {
	if a.columns == nil {
		a.columns = make(map[label][][]byte, columns)
	}
	return &answerWriter{answer: a, columns: make([][]byte, 0, columns)}
}

// write adds a total unless it has no amounts, and leaves it empty.
func (w *answerWriter) write(relay string, streams bundle, sum *total) {
	if sum.used == 0 {
		return
	}
	const chunk, usual, usualMost = 16 << 10, 128, 1 << 10
	if left := cap(w.columns); cap(w.bytes)-len(w.bytes) < min(usualMost, usual*left) {
		w.bytes = make([]byte, 0, min(chunk, 2*usual*left))
	}
	w.bytes = sum.appendColumn(w.bytes[len(w.bytes):])
	w.columns = append(w.columns[len(w.columns):], slices.Clip(w.bytes))
	w.answer.add(label(varint.AppendBytes(make([]byte, 0, 64), relay))+label(streams), w.columns...)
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
	if b.sum != nil {
		a.pieces, a.listings, a.grid = append(a.pieces, b.pieces...), append(a.listings, b.listings...), b.grid
	}
	if a.sum != nil || b.sum != nil {
		a.sum = new(deferredSum)
	}
}

// lineColumns is the columns that count for one stream on one relay.
type lineColumns struct {
	stream  *Stream
	relay   string
	columns [][]byte
}

// split returns a label's parts.
func (l label) split() (relay string, streams bundle) {
	size, head := binary.Uvarint([]byte(l[:min(len(l), binary.MaxVarintLen64)]))
	if head <= 0 || size > uint64(len(l)-head) {
		return "", ""
	}
	return string(l[head:][:size]), bundle(l[head:][size:])
}

// lines returns the answer's columns by stream and then relay.
func (a *GridAnswer) lines() []lineColumns {
	labelled := a.byLabel()
	labels := slices.AppendSeq(make([]label, 0, len(labelled)), maps.Keys(labelled))
	slices.SortFunc(labels, func(a, b label) int {
		left, _ := a.split()
		right, _ := b.split()
		return strings.Compare(left, right)
	})
	var streams []Stream
	var byStream [][]lineColumns
	streamID, ofBundle, sum := map[Stream]uint32{}, map[bundle][]uint32{}, spareTotals.Get().(*total)
	for _, l := range labels {
		relay, names := l.split()
		ids, known := ofBundle[names]
		if !known {
			l.each(func(_ string, s Stream) { ids = append(ids, intern(streamID, &streams, s)) })
			ofBundle[names], byStream = ids, append(byStream, make([][]lineColumns, len(streams)-len(byStream))...)
		}
		columns := slices.Clip(labelled[l])
		// Encoding a sum costs about as much as adding three columns.
		if (len(ids)-1)*(len(columns)-1) > 3 {
			sum.addAll(columns)
			columns = [][]byte{sum.appendColumn(nil)}
		}
		for _, id := range ids {
			if own := byStream[id]; len(own) > 0 && own[len(own)-1].relay == relay {
				own[len(own)-1].columns = append(own[len(own)-1].columns, columns...)
			} else {
				byStream[id] = append(own, lineColumns{&streams[id], relay, columns})
			}
		}
	}
	spareTotals.Put(sum)
	slices.SortFunc(byStream, func(a, b []lineColumns) int { return a[0].stream.Compare(*b[0].stream) })
	return slices.Concat(byStream...)
}

// spread returns the same answer with one stream in each label.
func (a *GridAnswer) spread() (apart GridAnswer) {
	for _, l := range a.lines() {
		apart.add(labelOf(l.relay, *l.stream), l.columns...)
	}
	return apart
}

// Series works out the series, by stream and then relay.
func (a *GridAnswer) Series() []Series {
	lines, sum := a.lines(), spareTotals.Get().(*total)
	series := slices.Grow([]Series(nil), len(lines))
	for _, l := range lines {
		sum.addAll(l.columns)
		series = append(series, Series{*l.stream, l.relay, sum.cells()})
	}
	spareTotals.Put(sum)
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
