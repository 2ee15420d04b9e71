package window

import "unsafe"

// column is one trail for each of some rows.
type column struct {
	// kinds says, of a sender's column, which of their tracks it is about.
	kinds kinds
	heads []head
	// grades has those of the trails that are more than stray losses, which few are outside a fault.
	grades []grades
	// places has one more than each row's index in heads, in runs of runRows. starts has one more than where each run begins.
	places, starts []uint32
	// tiles has, by block of the table's sheet, one more than where its signs begin.
	tiles []uint32
}

const runRows = 64

// head is all that there is to most trails.
type head struct {
	touched pageTicks
	row     uint32
	// graded is twice one more than the index of its grades, plus hasTracks. A trail with no grades has only light signs, with packets missing.
	graded uint32
}

// hasTracks says, of a trail by sender, that the session has trails by track too.
const hasTracks = 1

// find returns the index of a row's trail, or -1.
func (c *column) find(row uint32) int {
	if run := int(row / runRows); run < len(c.starts) && c.starts[run] != 0 {
		return int(c.places[c.starts[run]-1+row%runRows]) - 1
	}
	return -1
}

// headOf begins a row's trail if it has none.
func (c *column) headOf(row uint32) *head {
	if i := c.find(row); i >= 0 {
		return &c.heads[i]
	}
	run := int(row / runRows)
	if run >= len(c.starts) {
		c.starts = lengthened(c.starts, run+1)
	}
	if c.starts[run] == 0 {
		c.starts[run], c.places = uint32(len(c.places))+1, lengthened(c.places, len(c.places)+runRows)
	}
	c.heads = append(c.heads, head{row: row})
	c.places[c.starts[run]-1+row%runRows] = uint32(len(c.heads))
	return &c.heads[len(c.heads)-1]
}

// gradesOf returns a trail's grades. It uses spare for one that has none of its own.
func (c *column) gradesOf(h *head, spare *grades) *grades {
	if at := h.graded / 2; at != 0 {
		return &c.grades[at-1]
	}
	*spare = grades{starved: h.touched}
	return spare
}

// add joins a trail to a row's.
func (c *column) add(row uint32, more *trail) {
	h := c.headOf(row)
	if h.graded/2 == 0 {
		if stray := more.heavy.empty() && more.starved == more.touched; stray {
			h.touched.join(&more.touched)
			return
		}
		c.grades = append(c.grades, grades{starved: h.touched})
		h.graded += 2 * uint32(len(c.grades))
	}
	h.touched.join(&more.touched)
	c.grades[h.graded/2-1].join(&more.grades)
}

// firstMissing returns the first tick on which a trail has more than a row's, or pageLength.
func (c *column) firstMissing(row uint32, other *trail) int {
	var known trail
	if i := c.find(row); i >= 0 {
		known.touched, known.grades = c.heads[i].touched, *c.gradesOf(&c.heads[i], &known.grades)
	}
	return known.firstMissing(other)
}

func (c *column) clear(row uint32) {
	if i := c.find(row); i >= 0 {
		h := &c.heads[i]
		h.touched, h.graded = pageTicks{}, h.graded&^hasTracks
		*c.gradesOf(h, new(grades)) = grades{}
	}
}

// appendTrail appends the trail at an index, unless there is none.
func (c *column) appendTrail(trails []trail, i int, of track, quiet bool) []trail {
	if i < 0 || c.heads[i].touched.empty() {
		return trails
	}
	var spare grades
	return append(trails, trail{c.heads[i].touched, *c.gradesOf(&c.heads[i], &spare), of, quiet, c.kinds})
}

func (c *column) reset() {
	*c = column{heads: c.heads[:0], grades: c.grades[:0], places: c.places[:0], starts: c.starts[:0], tiles: c.tiles[:0]}
}

// roomFor leaves room for the trails that later reports begin.
func roomFor(trails int) int { return trails + trails/8 }

func (c *column) bytes() int {
	trails := unsafe.Sizeof(head{})*uintptr(cap(c.heads)) + unsafe.Sizeof(grades{})*uintptr(cap(c.grades))
	return int(unsafe.Sizeof(*c)+trails) + 4*(cap(c.places)+cap(c.starts)+cap(c.tiles))
}
