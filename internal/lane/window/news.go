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
	// rows lists the rows that will change. Changing has, by row, on which ticks they may, and is empty between uses.
	rows     []uint32
	changing []pageTicks
	batch    summary.Batch
}

var spareNews = sync.Pool{New: func() any { return new(news) }}

// newsFor returns empty news, which must be released.
func newsFor(x *raster) *news {
	n := spareNews.Get().(*news)
	n.raster, n.changing = x, lengthened(n.changing, len(x.rows))
	return n
}

func (n *news) release() {
	for _, row := range n.rows {
		n.changing[row] = pageTicks{}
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
			n.add(set, list, one, n.raster.ticksOf(one))
		}
	}
}

// readAll keeps those of a list's intervals of which their rows lack anything.
func (n *news) readAll(set, list int) {
	x, s := n.raster, n.sets[set]
	s.list(list).Batches(x.covers, &n.batch, func(some []summary.Interval) {
		if list == marks {
			x.fetchSigns(s, some)
		}
		for i := range some {
			switch one := &some[i]; {
			case int(one.Slot) >= len(x.rows):
			case one.Traits&summary.Alone != 0 || x.alone.rows.has(one.Slot):
				n.add(set, list, one, x.ticksOf(one)) // it may add to the session as it is cut
			case list == runs:
				n.add(set, list, one, x.missingOfRun(s, one))
			default:
				n.add(set, list, one, x.missingOfMark(s, one))
			}
		}
	})
}

// add takes an interval that may change its row on some ticks.
func (n *news) add(set, list int, one *summary.Interval, ticks pageTicks) {
	row := one.Slot
	if int(row) >= len(n.raster.rows) || ticks.empty() {
		return
	}
	n.raster.alone.note(one)
	if n.changing[row].empty() {
		n.rows = append(n.rows, row)
	}
	n.changing[row].join(&ticks)
	n.bySet[set][list] = append(n.bySet[set][list], *one)
}

// tell adds the news to the rows.
func (n *news) tell() {
	x := n.raster
	var edits [pageLength / logTicks]int
	for _, row := range n.rows {
		edits[n.changing[row].first()/logTicks]++
	}
	x.kept.expect(&edits)
	for _, row := range n.rows {
		x.kept.noteEdit(&x.table, row, n.changing[row].first(), n.changing[row])
	}
	for set, s := range n.sets {
		for some := range slices.Chunk(n.bySet[set][runs], len(n.batch)) {
			x.fetchRows(some)
			for i := range some {
				if run := &some[i]; x.getsSecondView(s, run) {
					x.unsettle(run)
				} else {
					x.attend(run.Slot, s, run)
				}
			}
		}
	}
	x.seatRows()
	for set, s := range n.sets {
		for some := range slices.Chunk(n.bySet[set][marks], len(n.batch)) {
			x.fetchSigns(s, some)
			for i := range some {
				x.mark(some[i].Slot, s, &some[i])
			}
		}
	}
}
