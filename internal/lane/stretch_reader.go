package lane

import (
	"slices"
	"sync"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

// stretchReader turns a stretch's entries into reports. The rows of a run are left in it, and are valid until the next reset.
type stretchReader struct {
	stretch *Stretch
	series  []Saved
	// parsed has the layouts that somebody holds anyway, by their numbers. form and layout are those of the last entry.
	parsed []*report.Layout
	form   *form
	layout *report.Layout
	// own has the others that had to be parsed, so that each is parsed once, and its reports share one pointer.
	own map[*form]*report.Layout
	// The first used of the runs hold the rows of the series.
	runs   []*report.Run
	used   int
	row    report.Row
	stamps [report.MaxRunRows]clock.Stamp
	// troubledOnly says that no values will be read of a plain row.
	troubledOnly bool
}

var spareReaders = sync.Pool{New: func() any { return &stretchReader{own: map[*form]*report.Layout{}} }}

func (s *Stretch) reader() *stretchReader {
	r := spareReaders.Get().(*stretchReader)
	r.stretch = s
	return r
}

func (r *stretchReader) close() {
	clear(r.series[:cap(r.series)])
	r.reset()
	clear(r.own)
	r.stretch, r.parsed, r.form, r.layout, r.troubledOnly = nil, nil, nil, nil, false
	const usualSeries = 256
	if cap(r.series) <= usualSeries {
		spareReaders.Put(r)
	}
}

func (r *stretchReader) reset() { r.series, r.used = r.series[:0], 0 }

// add appends an entry's reports to the series, and returns what follows the entry.
func (r *stretchReader) add(e entry) (rest entry) {
	if f := r.stretch.forms[e.layout()]; f != r.form {
		r.form, r.layout = f, r.parse(f, e.layout())
	}
	layout := r.layout
	content, rest := e.content()
	if !e.isRun() {
		saved := &r.grow(1)[0]
		saved.Layout, saved.Row, saved.Run = layout, content, nil
		e.readPlacement(saved)
		return rest
	}
	if r.used == len(r.runs) {
		r.runs = append(r.runs, new(report.Run))
	}
	run, plain := r.runs[r.used], e.plainRows()
	r.used++
	values, err := run.DecodeHeads(content)
	if err == nil && (!r.troubledOnly || plain != run.All()) {
		err = run.DecodeValues(values)
	}
	if err != nil {
		panic("lane: a saved run does not decode: " + err.Error())
	}
	added := r.grow(run.Len())
	clock.SetRun(r.stamps[:len(added)], run)
	for i := range added {
		saved, stamp := &added[i], &r.stamps[i]
		saved.Layout, saved.Row, saved.Run, saved.Index, saved.At.End, saved.At.Err = layout, nil, run, i, stamp.Own.End, stamp.Own.Err
		saved.Late, saved.Loose, saved.plain, saved.hidden, saved.dur = false, false, plain.Has(i), run.Hidden(i), uint16(stamp.Dur)
	}
	return rest
}

func (r *stretchReader) parse(f *form, number uint32) *report.Layout {
	if int(number) < len(r.parsed) {
		return r.parsed[number]
	}
	if f.received <= keptTracks {
		return f.outline
	}
	if r.own[f] == nil {
		r.own[f] = f.layout()
	}
	return r.own[f]
}

func (r *stretchReader) grow(count int) (added []Saved) {
	r.series = slices.Grow(r.series, count)[:len(r.series)+count]
	return r.series[len(r.series)-count:]
}

// unpack gives each report of the series a Row, in memory that is not reused.
func (r *stretchReader) unpack() {
	const usualHeadBytes = 48
	var bytes []byte
	for i := range r.series {
		saved := &r.series[i]
		if saved.Run == nil {
			continue
		}
		if saved.Index == 0 {
			bytes = make([]byte, 0, saved.Run.Len()*(usualHeadBytes+saved.Run.Columns()*9/8))
		}
		bytes = saved.Decode(&r.row).Append(bytes[len(bytes):])
		saved.Row, saved.Run = slices.Clip(bytes), nil
	}
}
