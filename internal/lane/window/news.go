package window

import (
	"slices"
	"sync"

	"example.com/freezeframe/internal/lane/summary"
)

// A raster reads two lists of a set: its runs of Watching, and its marks.
const runs, marks, lists = 0, 1, 2

func (s mapped) list(list int) *summary.Intervals {
	return [lists]*summary.Intervals{&s.set.Watching, &s.set.Marks}[list]
}

// news is the intervals that a raster's rows lack. They are gathered first, as a row's edit must be logged before it changes.
type news struct {
	raster *raster
	sets   []mapped
	bySet  [][lists][]summary.Interval
	// rows lists the rows that will change. Changing has, by row, on how many of the page's last ticks, and is zero between uses.
	rows     []uint32
	changing []uint8
	batch    summary.Batch
}

var spareNews = sync.Pool{New: func() any { return new(news) }}

// newsFor returns empty news, which must be released.
func newsFor(x *raster) *news {
	n := spareNews.Get().(*news)
	n.raster, n.changing = x, lengthened(n.changing, len(x.views))
	return n
}

func (n *news) release() {
	for _, row := range n.rows {
		n.changing[row] = 0
	}
	clear(n.sets)
	n.raster, n.sets, n.rows = nil, n.sets[:0], n.rows[:0]
	spareNews.Put(n)
}

// addSet returns the set's number.
func (n *news) addSet(s mapped) (set int) {
	set, n.sets = len(n.sets), append(n.sets, s)
	n.bySet = lengthened(n.bySet, len(n.sets))
	for list, before := range n.bySet[set] {
		n.bySet[set][list] = before[:0]
	}
	return set
}

// readOpen reads an open set's logs from some places on, or all of a list whose log does not go back so far.
func (n *news) readOpen(set int, seen [lists]int) {
	for list, log := range n.sets[set].set.Logs() {
		if !log.Has(seen[list]) {
			n.readAll(set, list)
			continue
		}
		for one := range log.From(seen[list], n.raster.covers) {
			n.add(set, list, one, n.raster.firstTickOf(one))
		}
	}
}

// readAll keeps those of a list's intervals of which their rows lack anything.
func (n *news) readAll(set, list int) {
	x, s := n.raster, n.sets[set]
	s.list(list).Batches(x.covers, &n.batch, func(some []summary.Interval) {
		if list == marks {
			x.fetchTrails(s, some)
		}
		for i := range some {
			switch one := &some[i]; {
			case int(one.Slot) >= len(x.views):
			case list == runs:
				n.add(set, list, one, x.firstMissingOfRun(s, one))
			default:
				n.add(set, list, one, x.firstMissingOfMark(s, one))
			}
		}
	})
}

// add takes an interval that may change its row from a tick on. That is pageLength if it changes nothing.
func (n *news) add(set, list int, one *summary.Interval, tick int) {
	row := one.Slot
	if int(row) >= len(n.raster.views) {
		return
	}
	n.raster.noteAlone(one) // also if the row has it by another, of which a later column may know nothing
	if tick >= pageLength {
		return
	}
	if n.changing[row] == 0 {
		n.rows = append(n.rows, row)
	}
	n.changing[row] = max(n.changing[row], uint8(pageLength-tick))
	n.bySet[set][list] = append(n.bySet[set][list], *one)
}

// tell adds the news to the rows.
func (n *news) tell() {
	x := n.raster
	var edits [pageLength / logTicks]int
	for _, row := range n.rows {
		edits[(pageLength-int(n.changing[row]))/logTicks]++
	}
	x.kept.expect(&edits)
	for _, row := range n.rows {
		x.kept.noteEdit(&x.table, row, pageLength-int(n.changing[row]))
	}
	// Runs come first, as a row's view decides where its marks go.
	for set, s := range n.sets {
		for i := range n.bySet[set][runs] {
			if run := &n.bySet[set][runs][i]; x.getsSecondView(s, run) {
				x.unsettle(run) // its trails must be taken out of the columns
			} else {
				x.attend(run.Slot, s, run)
			}
		}
	}
	for set, s := range n.sets {
		for some := range slices.Chunk(n.bySet[set][marks], len(n.batch)) {
			x.fetchTrails(s, some)
			for i := range some {
				x.mark(some[i].Slot, s, &some[i])
			}
		}
	}
}

func (t *table) getsSecondView(s mapped, run *summary.Interval) bool {
	only := t.views[run.Slot]
	return only.subscription != 0 && only != severalViews && only != t.viewOf(s, run)
}
