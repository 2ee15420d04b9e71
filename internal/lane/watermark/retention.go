package watermark

import (
	"slices"

	"example.com/freezeframe/internal/lane/clock"
)

// Data ages only while a shard is seen to run. A long gap between two ticks may be an outage, or a jump of every
// clock, and after a restart nothing tells them apart. So the data from before it is kept that much longer.

const (
	// KeepAll is the Retention of a tick that expires nothing.
	KeepAll = 1 << 60
	// maxCountedGap, in ms, lets data age through elections and restarts.
	maxCountedGap = 120_000
	// maxGaps bounds the gaps that a shard remembers.
	maxGaps = 64
)

// CountedGap returns the longest gap between ticks that counts toward a retention. It is the most by which a jump can bring expiry forward.
func CountedGap(retention int64) int64 { return max(maxTickGap, min(retention/100, maxCountedGap)) }

// Retain returns the Retention for the next tick, which is at now: the one wanted, and the gaps that fall within it.
func (g *Timekeeper) Retain(now, retention int64) int64 {
	if gap := (clock.Span{From: g.LogTime.Now, To: now}); gap.From != 0 && gap.Length() > CountedGap(retention) {
		g.Gaps = append(g.Gaps, gap)
	}
	g.Gaps = slices.DeleteFunc(g.Gaps, func(gap clock.Span) bool { return gap.To <= g.LogTime.Expired })
	if len(g.Gaps) > maxGaps {
		// Moving a gap later only keeps more.
		g.Gaps[1].From -= g.Gaps[0].Length()
		g.Gaps = slices.Delete(g.Gaps, 0, 1)
	}
	for _, gap := range slices.Backward(g.Gaps) {
		if gap.To > now-retention {
			retention += gap.Length()
		}
	}
	return retention
}

// StartRetention precedes the first Retain. If expiry has been held back until now, that time counts as a gap.
func (g *Timekeeper) StartRetention(retention int64) {
	if held := (clock.Span{From: g.LogTime.Expired + retention, To: g.LogTime.Now}); g.LogTime.Expired != 0 && held.Length() > CountedGap(retention) {
		g.Gaps = []clock.Span{held}
	}
}

// Allowances returns the lateness and retention that the latest ticks must have had at least, or 0 for what does not show yet.
func (g *Timekeeper) Allowances() (lateness, retention int64) {
	if g.LogTime.Overdue != 0 {
		for _, span := range g.Served {
			lateness += span.Length()
		}
	}
	return lateness, g.LogTime.Now - g.LogTime.Expired
}
