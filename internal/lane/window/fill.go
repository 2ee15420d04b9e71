package window

import (
	"math/bits"
	"slices"
	"sync"

	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/summary"
)

// canvas is where the marks of joined trails are gathered before they go into the columns. A fault's page has several
// for each session and sender. Here each is one write, at a place that takes no search. It is blank between uses.
type canvas struct {
	// A cell is a sender's number times rows, plus a row. Only so many of the first senders have cells.
	rows, senders int
	// ticks is by shade, and then by cell. shades has, by cell, a bit for each shade that has ticks there.
	ticks  [shades][]pageTicks
	shades []uint8
	// taken has, by row, the lowTracks of its only view.
	taken []uint64
	// brushes is by the stream of the present set.
	brushes []brush
	batch   summary.Batch
	trail   trail
}

// mostCells is eight senders of a full lane, in 13 MB.
const mostCells = 1 << 17

// brush says where a stream's marks go. If its bit is not among a row's taken, they are not for the canvas.
type brush struct {
	bit       uint64
	firstCell int
}

// A shade is all that a trail keeps of a mark's traits: twice 0 for light, 1 for heavy or 2 for sharp, plus one if it is starved.
const shades = 6

// shadeOf is shades for a mark that is not for the canvas.
var shadeOf = func() (table [256]uint8) {
	for i := range table {
		traits := summary.Traits(i)
		var g grades
		g.add(traits, 1, 0)
		table[i] = uint8(2*(g.heavy[0]+g.sharp[0]) + g.starved[0])
		if traits&summary.Alone != 0 || traits.Sign() == symptom.Quiet {
			table[i] = shades
		}
	}
	return table
}()

var spareCanvases = sync.Pool{New: func() any { return new(canvas) }}

// addAll fills an empty table from some sets, with each slot in its row. It asks admits about each interval that stands alone, and leaves out some slots.
func (t *table) addAll(sets []mapped, admits func(*summary.Interval) bool, limit *trackLimit) {
	c := spareCanvases.Get().(*canvas)
	wanted := func(one *summary.Interval) bool {
		return int(one.Slot) < len(t.views) && !limit.excludes(one.Slot) && (one.Traits&summary.Alone == 0 || admits(one))
	}
	// Runs come first, as a row's view decides where its marks go.
	for _, s := range sets {
		s.set.Watching.Batches(t.covers, &c.batch, func(runs []summary.Interval) {
			for i := range runs {
				if run := &runs[i]; wanted(run) {
					t.attend(run.Slot, s, run)
				}
			}
		})
	}
	columns := make([]*column, len(t.bySender))
	for sender := range columns {
		columns[sender] = &t.bySender[sender][0]
	}
	c.addMarks(t, columns, sets, wanted)
	// After a panic it may not be blank, so this is not deferred.
	spareCanvases.Put(c)
}

// addColumns gives the table, which has been filled from the sets, the columns that it lacks for a probe.
func (t *table) addColumns(j *judge, sets []mapped) {
	columns := make([]*column, len(t.bySender))
	for sender, read := range j.kinds {
		if j.lacksColumn(t, uint32(sender)) {
			t.bySender[sender] = append(t.bySender[sender], column{kinds: read})
			columns[sender] = j.columnFor(t, uint32(sender))
		}
	}
	t.sheet.laid = false
	c := spareCanvases.Get().(*canvas)
	c.addMarks(t, columns, sets, func(*summary.Interval) bool { return true })
	spareCanvases.Put(c)
}

// addMarks fills an empty column of each sender for whom that is not nil. The table must have its views.
func (c *canvas) addMarks(t *table, columns []*column, sets []mapped, wanted func(*summary.Interval) bool) {
	c.paintMarks(t, columns, sets, wanted)
	for sender, to := range columns[:c.senders] {
		if to == nil {
			continue
		}
		painted, graded := c.trailsOn(sender)
		to.heads, to.grades = slices.Grow(to.heads, roomFor(painted)), slices.Grow(to.grades, roomFor(graded))
		c.wipe(sender, to)
	}
}

// paintMarks paints the marks that are for those columns, and adds to the table the ones of them that are not for the canvas.
func (c *canvas) paintMarks(t *table, columns []*column, sets []mapped, wanted func(*summary.Interval) bool) {
	c.stretch(t)
	for _, s := range sets {
		c.chooseBrushes(t, columns, s)
		s.set.Marks.Batches(t.covers, &c.batch, func(marks []summary.Interval) {
			for rest := c.paint(&t.page, marks); len(rest) > 0; rest = c.paint(&t.page, rest[1:]) {
				if mark := &rest[0]; int(mark.Slot) < c.rows && wanted(mark) {
					t.mark(mark.Slot, s, mark)
				}
			}
		})
	}
}

// stretch makes the canvas ready for a table that has all its views.
func (c *canvas) stretch(t *table) {
	c.rows = len(t.views)
	c.senders = min(len(t.joined), lowTrackCount, mostCells/max(1, c.rows))
	c.shades = lengthened(c.shades, c.senders*c.rows)
	for shade := range c.ticks {
		c.ticks[shade] = lengthened(c.ticks[shade], len(c.shades))
	}
	c.taken = lengthened(c.taken[:0], c.rows)
	for row, only := range t.views {
		if only != severalViews {
			c.taken[row] = t.subscriptions[only.subscription].lowTracks
		}
	}
}

func (c *canvas) chooseBrushes(t *table, columns []*column, s mapped) {
	c.brushes = lengthened(c.brushes[:0], len(s.tracks))
	for id, of := range s.tracks {
		switch {
		case of == noTrack || columns[of.sender()] == nil || columns[of.sender()].kinds&t.kindOf(of) == 0:
			c.brushes[id].firstCell = noCell
		case int(of.sender()) < c.senders && t.joined[of.sender()]:
			c.brushes[id] = brush{of.lowBit(), int(of.sender()) * c.rows}
		}
	}
}

// noCell is for a stream whose marks nobody reads.
const noCell = -1

// paint adds marks until it meets one that is not for the canvas. It returns that one and the rest.
func (c *canvas) paint(p *page, marks []summary.Interval) []summary.Interval {
	for i := range marks {
		mark := &marks[i]
		if int(mark.ID) >= len(c.brushes) || int(mark.Slot) >= len(c.taken) || mark.Length <= 0 {
			return marks[i:]
		}
		b, shade := &c.brushes[mark.ID], shadeOf[mark.Traits]
		if c.taken[mark.Slot]&b.bit == 0 || shade >= shades {
			if b.firstCell == noCell {
				continue
			}
			return marks[i:]
		}
		cell := b.firstCell + int(mark.Slot)
		c.ticks[shade][cell].add(p.ticks(mark.From, mark.From+int64(mark.Length)))
		c.shades[cell] |= 1 << shade
	}
	return nil
}

// trailsOn counts a sender's trails, and those of them that are more than stray losses.
func (c *canvas) trailsOn(sender int) (all, graded int) {
	const stray = 1 << 1
	for _, has := range c.shades[sender*c.rows:][:c.rows] {
		all, graded = all+int(bit(has != 0)), graded+int(bit(has&^stray != 0))
	}
	return all, graded
}

// wipe takes a sender's trails off the canvas, and adds them to a column in order of row.
func (c *canvas) wipe(sender int, to *column) {
	first := sender * c.rows
	for row, has := range c.shades[first:][:c.rows] {
		if has == 0 {
			continue
		}
		c.trail, c.shades[first+row] = trail{}, 0
		for ; has != 0; has &= has - 1 {
			shade := bits.TrailingZeros8(has)
			ticks := &c.ticks[shade][first+row]
			c.trail.addShade(shade, ticks[0], ticks[1])
			*ticks = pageTicks{}
		}
		to.add(uint32(row), &c.trail)
	}
}

func (t *trail) addShade(shade int, first, second Ticks) {
	ifHeavy, ifSharp, ifStarved := -Ticks(bit(shade >= 2)), -Ticks(bit(shade >= 4)), -Ticks(shade&1)
	t.touched.add(first, second)
	t.heavy.add(first&ifHeavy, second&ifHeavy)
	t.sharp.add(first&ifSharp, second&ifSharp)
	t.starved.add(first&ifStarved, second&ifStarved)
}
