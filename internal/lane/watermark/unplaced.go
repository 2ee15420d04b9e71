package watermark

import (
	"math"

	"example.com/freezeframe/internal/lane/clock"
)

// A session is unplaced until some gateway has delivered for it or named it, so no gateway's clock stands for it. But it
// may be at one that is dead, hung or cut off, and its client may know of no other.
//
// So the unplaced sessions share a serving clock, which stands while any gateway is missing, and lapses as a gateway's
// does. That delays any room with a session that was registered and never came. Nothing tells the two apart, and a right
// answer comes before a quick one. Before cluster version 7, only a gateway that said that it was cut off stopped this
// clock, and a session left it an allowance after its registration, though it was yet to join.

// unplaced is the number of that clock. No gateway gets it.
const unplaced Gateway = math.MaxUint16

// runUnplaced is runGateways for that clock.
func (k *Timekeeper) runUnplaced(during clock.Span, longest int64, ownRuns bool) {
	serves := !k.someGatewayIsMissing()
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

// someGatewayIsMissing has two sources. The log shows a failure soonest, but only of the gateways that have clients of this shard.
func (k *Timekeeper) someGatewayIsMissing() bool {
	if k.Release5From == 0 {
		return k.Doubts.CutOff
	}
	for id, g := range k.Gateways {
		if k.conditionOf(id, g) == Shut {
			return true
		}
	}
	return k.Doubts.CutOff || k.Doubts.Dead || k.Doubts.Hung > 0
}

// JoinsAfter reports whether the session is yet to be heard, and is awaited as one that joins after a time.
// One that connected well ahead of its stay counts too, as it may have to connect again when that begins.
func (h Hold) JoinsAfter(t int64, logTime LogTime) bool {
	// An earlier session may be part of a sum that has served a watermark by the shard's own clock.
	covered := logTime.release5From != 0 && h.Registered >= logTime.release5From
	unheard := h.Gateway == 0 || h.Frontier > h.Heard+Lag
	return covered && unheard && h.Frontier > t
}
