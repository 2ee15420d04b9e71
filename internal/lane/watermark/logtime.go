// Package watermark says how far a lane's windows are closed.
//
// Time enters only as ticks in a shard's log, so every replica computes the same watermarks.
package watermark

import (
	"slices"

	"example.com/freezeframe/internal/lane/clock"
)

// All in ms.
const (
	// joinMargin keeps every watermark behind the clock, so that a registration on its way is not late.
	joinMargin = 1500
	// maxTickGap is the longest time between two ticks that can count as serving. A longer gap was an outage.
	maxTickGap = 1500
	// maxComeback bounds the wait, after an outage, for clients to come out of their back-off.
	maxComeback = 10_000
)

// Tick is a shard leader's reading of the clock and of the service's health.
type Tick struct {
	_ struct{} `cbor:",toarray"`
	// Now is 0 if the leader does not trust its clock. Such a tick moves nothing.
	Now int64
	// Serving says that clients could deliver reports since the last tick.
	Serving bool
	// Lateness and Retention count only until the shard has the cluster's settings.
	Lateness, Retention int64
}

// LogTime is the times that a shard's ticks have reached. None of them goes back, nor does the Horizon.
type LogTime struct {
	_   struct{} `cbor:",toarray"`
	Now int64
	// Overdue is the time since which the service has served for the whole lateness allowance.
	Overdue int64
	// Expired is the time before which history is gone.
	Expired int64
	// Ceiling, unless it is 0, bounds the Horizon after an outage. It is not stored, as it follows from the Outages.
	Ceiling int64 `cbor:"-"`
	// Joiners bound it further in their rooms. They are stored apart too.
	Joiners *Joiners `cbor:"-"`
}

// heldAt bounds the Horizon by a time.
func (t LogTime) heldAt(ceiling int64) LogTime {
	if t.Ceiling == 0 || ceiling < t.Ceiling {
		t.Ceiling = ceiling
	}
	return t
}

// Horizon is the watermark of a lane in which nobody owes a report.
func (t LogTime) Horizon() int64 {
	if t.Ceiling != 0 {
		return min(t.Ceiling, t.Now-joinMargin)
	}
	return max(0, t.Now-joinMargin)
}

// Timekeeper turns ticks into the log time. Its fields are exported for storage only.
type Timekeeper struct {
	LogTime LogTime `cbor:"Tide"`
	// Served is the serving time since LogTime.Overdue.
	Served []clock.Span
	// Comeback is how much more serving time passes before the allowance runs again.
	Comeback int64
	// Gaps are the times after LogTime.Expired that do not count toward retention.
	Gaps []clock.Span `cbor:",omitempty"`
}

// Clone returns a copy that shares nothing.
func (g *Timekeeper) Clone() Timekeeper {
	return Timekeeper{g.LogTime, slices.Clone(g.Served), g.Comeback, slices.Clone(g.Gaps)}
}

// Apply takes the next tick.
func (g *Timekeeper) Apply(t Tick) {
	since := clock.Span{From: g.LogTime.Now, To: t.Now}
	if since.Empty() {
		return
	}
	g.LogTime.Now, g.LogTime.Expired = t.Now, max(g.LogTime.Expired, t.Now-t.Retention)
	switch {
	case !t.Serving || since.Length() > maxTickGap:
		// Clients back off for about as long as they have been failing. A shard that has never served has none.
		if len(g.Served) > 0 {
			g.Comeback = min(g.Comeback+since.Length(), maxComeback)
		}
	case g.Comeback > 0:
		g.Comeback = max(0, g.Comeback-since.Length())
	default:
		g.serve(since, t.Lateness)
	}
}

func (g *Timekeeper) serve(since clock.Span, lateness int64) {
	if last := len(g.Served) - 1; last >= 0 && g.Served[last].To == since.From {
		g.Served[last].To = since.To
	} else {
		g.Served = append(g.Served, since)
	}
	for i, span := range slices.Backward(g.Served) {
		if span.Length() >= lateness {
			g.LogTime.Overdue = span.To - lateness
			g.Served = slices.Delete(g.Served, 0, i)
			g.Served[0].From = g.LogTime.Overdue
			return
		}
		lateness -= span.Length()
	}
}
