package watermark

import (
	"math"

	"example.com/freezeframe/internal/lane/clock"
)

// A session is unplaced until some gateway has delivered for it or named it, so no gateway's clock stands for it. But it
// may be at one that has lost the nodes and cannot say so, and its client may know of no other.
//
// So the unplaced sessions share a serving clock, which stands while a gateway is known to be in that state, and lapses
// as a gateway's does. That delays any room with a session that was registered and never came. Nothing tells the two
// apart, and a right answer comes before a quick one.

// unplaced is the number of that clock. No gateway gets it.
const unplaced Gateway = math.MaxUint16

// runUnplaced is runGateways for that clock.
func (k *Timekeeper) runUnplaced(during clock.Span, longest int64, ownRuns bool) {
	serves := !k.Doubts.CutOff
	k.Unplaced = k.clockApart(k.Unplaced, serves)
	c := k.Unplaced
	if c == nil {
		return
	}
	if ownRuns {
		c.Serving.run(during, serves, k.Lateness+k.Margin)
	}
	c.Lapsing.serve(during, longest, &c.Lapsing.Overdue)
}
