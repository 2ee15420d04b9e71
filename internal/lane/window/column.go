package window

import (
	"slices"
	"unsafe"
)

// column is one trail for each of some rows.
type column struct {
	// The trails are in two lists, as most counts need only the first.
	heads  []head
	grades []grades
	// places has one more than each row's index in those lists, in runs of runRows. starts has one more than where each run begins.
	places, starts []uint32
	// ordered is how many of the first trails are known to be in order of row.
	ordered int
}

const runRows = 64

type head struct {
	touched pageTicks
	row     uint32
	depth   depth
}

// depth says how much of a session's signs on one sender lies beyond its head.
type depth uint8

const (
	// Without this, the joined trail has only light signs.
	hasHeavy depth = 1 << iota
	// hasTracks says that the session has trails by track too.
	hasTracks
)

// find returns the index of a row's trail, or -1.
func (c *column) find(row uint32) int {
	if run := int(row / runRows); run < len(c.starts) && c.starts[run] != 0 {
		return int(c.places[c.starts[run]-1+row%runRows]) - 1
	}
	return -1
}

// begin returns the index of an empty trail for a row that has none.
func (c *column) begin(row uint32) int {
	run := int(row / runRows)
	if run >= len(c.starts) {
		c.starts = lengthened(c.starts, run+1)
	}
	if c.starts[run] == 0 {
		c.starts[run], c.places = uint32(len(c.places))+1, lengthened(c.places, len(c.places)+runRows)
	}
	if n := len(c.heads); n == cap(c.heads) {
		// append would copy a large list five times as often.
		c.heads, c.grades = slices.Grow(c.heads, n), slices.Grow(c.grades, n)
	}
	c.heads, c.grades = append(c.heads, head{row: row}), append(c.grades, grades{})
	c.places[c.starts[run]-1+row%runRows] = uint32(len(c.heads))
	return len(c.heads) - 1
}

func (c *column) of(row uint32) int {
	if i := c.find(row); i >= 0 {
		return i
	}
	return c.begin(row)
}

func (c *column) clear(row uint32) {
	if i := c.find(row); i >= 0 {
		c.heads[i], c.grades[i] = head{row: row}, grades{}
	}
}

// appendTrail appends the trail at an index, unless there is none.
func (c *column) appendTrail(trails []trail, i int, of track, quiet bool) []trail {
	if i < 0 || c.heads[i].touched.empty() {
		return trails
	}
	return append(trails, trail{c.heads[i].touched, c.grades[i], of, quiet})
}

func (c *column) reset() {
	c.heads, c.grades, c.places, c.starts = c.heads[:0], c.grades[:0], c.places[:0], c.starts[:0]
	c.ordered = 0
}

// inOrder returns a copy whose trails are in order of row, so that a count goes through its lists by row in one sweep.
func (c *column) inOrder() column {
	const spareShare = 8
	room := len(c.heads) + len(c.heads)/spareShare
	o := column{
		heads: make([]head, 0, room), grades: make([]grades, 0, room),
		places: make([]uint32, 0, len(c.places)), starts: make([]uint32, len(c.starts)), ordered: len(c.heads),
	}
	for run, start := range c.starts {
		if start == 0 {
			continue
		}
		o.starts[run] = uint32(len(o.places)) + 1
		for _, place := range c.places[start-1:][:runRows] {
			if place != 0 {
				o.heads, o.grades = append(o.heads, c.heads[place-1]), append(o.grades, c.grades[place-1])
				place = uint32(len(o.heads))
			}
			o.places = append(o.places, place)
		}
	}
	return o
}

// keepInOrder puts the trails in order if a good part of them have been added since they last were.
func (c *column) keepInOrder() {
	const few, share = 256, 4
	if added := len(c.heads) - c.ordered; added > few && added > c.ordered/share {
		*c = c.inOrder()
	}
}

func (c *column) bytes() int {
	return int(unsafe.Sizeof(*c)+unsafe.Sizeof(head{})*uintptr(cap(c.heads))+unsafe.Sizeof(grades{})*uintptr(cap(c.grades))) + 4*(cap(c.places)+cap(c.starts))
}
