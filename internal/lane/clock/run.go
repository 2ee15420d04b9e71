package clock

import (
	"math"

	"example.com/freezeframe/report"
)

// SetRun is Set for each row of a run, with a stamp for each. Most of its rows have the same exchanges, which are compared only once.
func SetRun(stamps []Stamp, run *report.Run) {
	var shared *report.Head
	var best tightest
	for i := range stamps {
		seq, t, dur, head := run.Timing(i)
		if head != shared {
			shared = head
			best.choose(head.Clock())
		}
		low, high := best.low-driftAfter(t-best.lowSent), best.high+driftAfter(t-best.highSent)
		if s := &stamps[i]; t >= best.from && low <= high {
			own := between(t, low, high)
			s.Seq, s.T, s.Dur, s.Anchored, s.Own.End, s.Own.Err, s.Last = seq, t, dur.Or(report.DefaultDur), true, own.End, own.Err, head.Last.On()
		} else {
			s.Set(run.Head(i))
		}
	}
}

// tightest is the highest lower bound and the lowest upper bound that some exchanges put on a clock's offset, and when those two were sent.
// All bounds widen at the same pace, so the same two are the tightest at every time after the last exchange.
type tightest struct {
	low, lowSent, high, highSent int64
	// from is when the last was sent. With no usable exchange, it is after every time.
	from int64
}

func (b *tightest) choose(exchanges []report.Exchange) {
	// A bound's rank is the bound that it would have been at time 0, in units so fine that nothing is rounded.
	bestLow, bestHigh := int64(math.MinInt64), int64(math.MaxInt64)
	*b = tightest{}
	for i := range exchanges {
		e := &exchanges[i]
		if e.Received < e.Sent {
			continue
		}
		low, high := e.Server-e.Received, e.Server-e.Sent
		if rank := low*driftEvery + e.Sent; rank > bestLow {
			bestLow, b.low, b.lowSent = rank, low, e.Sent
		}
		if rank := high*driftEvery - e.Sent; rank < bestHigh {
			bestHigh, b.high, b.highSent = rank, high, e.Sent
		}
		b.from = max(b.from, e.Sent)
	}
	if bestHigh == math.MaxInt64 {
		b.from = math.MaxInt64
	}
}
