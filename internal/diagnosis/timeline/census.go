package timeline

import "example.com/freezeframe/internal/lane/clock"

// Census counts sessions and reports in each step.
type Census struct {
	// Reports counts those saved that end in the step. Expected adds an estimate of those still owed.
	Reports  []int `json:"reports"`
	Expected []int `json:"expected"`
	// Present counts the sessions in the room at the step's end. One that crashed counts until its left_at.
	Present []int `json:"present"`
	Joins   []int `json:"joins"`
	Leaves  []int `json:"leaves"`
}

func (c *Census) columns() [5]*[]int {
	return [...]*[]int{&c.Reports, &c.Expected, &c.Present, &c.Joins, &c.Leaves}
}

// NewCensus returns a census of nobody. Set its Reports, add each session, and then Finish it.
func NewCensus(g Grid) *Census {
	c := new(Census)
	for _, column := range c.columns() {
		*column = make([]int, g.Steps())
	}
	return c
}

// AddStay counts one session's time in the room.
func (c *Census) AddStay(g Grid, stay clock.Span) {
	if stay.From < g.From && stay.To >= g.From {
		c.Present[0]++
	}
	if g.Contains(stay.From) {
		c.Joins[g.Index(stay.From)]++
	}
	if g.Contains(stay.To) {
		c.Leaves[g.Index(stay.To)]++
	}
}

// AddOwed counts the reports that one session owes. Most owe few, and halving finds their steps.
// Paced says that they end a second or more apart, so that steps which owe one for each second need no halving.
func (c *Census) AddOwed(g Grid, paced bool, owed func(ends clock.Span) int) {
	perStep := 0
	if paced {
		perStep = int(g.Step / second)
	}
	var spread func(first, end, total int)
	spread = func(first, end, total int) {
		switch {
		case total <= 0:
		case end-first == 1:
			c.Expected[first] += total
		case total == perStep*(end-first):
			for step := first; step < end; step++ {
				c.Expected[step] += perStep
			}
		default:
			middle := (first + end) / 2
			early := owed(g.Between(first, middle))
			spread(first, middle, early)
			spread(middle, end, total-early)
		}
	}
	spread(0, g.Steps(), owed(g.Span))
}

// Finish works out the columns that follow from the others.
func (c *Census) Finish() {
	present := c.Present[0]
	for step := range c.Present {
		present += c.Joins[step] - c.Leaves[step]
		c.Present[step] = present
		c.Expected[step] += c.Reports[step]
	}
}

// Merge adds a finished census of other sessions on the same grid.
func (c *Census) Merge(o *Census) {
	others := o.columns()
	for i, column := range c.columns() {
		add(*column, *others[i])
	}
}

func add(sum, column []int) {
	for step, n := range column {
		sum[step] += n
	}
}
