// Package clock places reports on the servers' clock.
//
// A placement depends on the session's own reports and on nothing else: not on
// when they arrived, nor in which order. A report with time exchanges is placed
// by them alone. One without is loose, and is placed from near neighbours.
package clock

import "example.com/freezeframe/report"

const (
	// driftPerMillion widens an exchange with its age. NTP assumes 15; phones and laptops are worse.
	driftPerMillion = 200
	// driftEvery so many ms, that is one more.
	driftEvery = 1_000_000 / driftPerMillion
	// UnsyncedErr is the error of a client's own clock, in ms, when nothing corrects it.
	UnsyncedErr = 3000
	// stepTolerance is how far, in ms, t may disagree with dur between two reports before the clock is taken to have stepped or slept.
	stepTolerance = 250

	// LookBack and LookAhead bound, in ms of reported time, the neighbours that can place a loose report.
	LookBack  = 60_000
	LookAhead = 8_000
	// MaxNeighbours bounds the same search when intervals are very short.
	MaxNeighbours = 64
)

// Placement is the end of a report's interval in corrected time. The true end is within Err ms of End.
type Placement struct {
	End int64
	Err int32
}

// Stamp is all that placing needs of a report.
type Stamp struct {
	_           struct{} `cbor:",toarray"`
	Seq, T, Dur int64
	// Anchored says that the report has usable exchanges, and Own is where they place it.
	Anchored bool
	Own      Placement
	Last     bool
}

// StampOf reads a report's head.
func StampOf(h *report.Head) (s Stamp) {
	s.Set(h)
	return s
}

// Set is StampOf in place.
func (s *Stamp) Set(h *report.Head) {
	own, anchored := anchor(h.T, h.Clock())
	s.Seq, s.T, s.Dur, s.Anchored, s.Own.End, s.Own.Err, s.Last = h.Seq, h.T, h.Duration(), anchored, own.End, own.Err, h.Last.On()
}

// anchor intersects the bounds that each exchange puts on the clock's offset.
// The server read its clock between sent and received, however lopsided the path.
func anchor(t int64, exchanges []report.Exchange) (Placement, bool) {
	low, high := Always.From, Always.To
	for i := range exchanges {
		if e := &exchanges[i]; e.Received >= e.Sent {
			l, h := bounds(t, e)
			low, high = max(low, l), min(high, h)
		}
	}
	switch {
	case low == Always.From:
		return Placement{}, false
	case low <= high:
		return between(t, low, high), true
	}
	// The exchanges contradict each other. Believe the tightest, and count the gap as error.
	bestLow, bestHigh := Always.From, Always.To
	for i := range exchanges {
		if l, h := bounds(t, &exchanges[i]); exchanges[i].Received >= exchanges[i].Sent && h-l < bestHigh-bestLow {
			bestLow, bestHigh = l, h
		}
	}
	return placed(t+(bestLow+bestHigh)>>1, (bestHigh-bestLow)/2+low-high), true
}

// bounds returns the least and the most that the clock's offset can be at t, by one exchange.
func bounds(t int64, e *report.Exchange) (low, high int64) {
	drift := driftSince(e.Sent, t)
	return e.Server - e.Received - drift, e.Server - e.Sent + drift
}

// driftSince is how far a clock's offset can have moved from an exchange to t.
func driftSince(sent, t int64) int64 { return driftAfter(abs(t - sent)) }

func driftAfter(elapsed int64) int64 { return 1 + int64(uint64(elapsed)/driftEvery) }

// between places t by the least and the most that the clock's offset can be.
func between(t, low, high int64) Placement { return placed(t+(low+high)>>1, (high-low+1)/2) }

func placed(end, err int64) Placement { return Placement{End: end, Err: int32(min(err, 1<<30))} }

func abs(v int64) int64 { return max(v, -v) }

// Place places stamps[i], given the session's stamps in order of seq. Stamps
// beyond the nearest anchored one on either side may be left out.
// Settled says that no further report of the session can change the result.
func Place(stamps []Stamp, i int) (at Placement, settled bool) { return Bare{}.Place(stamps, i) }

// Place gives what the function Place gives.
func (b Bare) Place(stamps []Stamp, i int) (at Placement, settled bool) {
	s := &stamps[i]
	if s.Anchored {
		return s.Own, true
	}
	back := b.walkBack(stamps, i)
	if back.anchor != nil && !back.stepped {
		return sameClock(s, back), true
	}
	ahead := walk(stamps, i, +1, LookAhead)
	settled = !back.missing && !ahead.missing
	switch {
	case ahead.anchor != nil && !ahead.stepped:
		return sameClock(s, ahead), settled
	case back.anchor != nil:
		return acrossStep(s, back), settled
	case ahead.anchor != nil:
		return placed(ahead.anchor.Own.End-ahead.elapsed, int64(ahead.anchor.Own.Err)+UnsyncedErr), settled
	}
	return placed(s.T, UnsyncedErr), settled
}

// Unslept returns the earliest that a loose report after a jump of the clock can end: if the jump was a step, and no sleep.
func (b Bare) Unslept(stamps []Stamp, i int) (earliest int64, jumped bool) {
	if stamps[i].Anchored {
		return 0, false
	}
	back := b.walkBack(stamps, i)
	switch {
	case !back.stepped:
		return 0, false
	case back.anchor != nil:
		return back.anchor.Own.End - int64(back.anchor.Own.Err) + back.elapsed, true
	}
	return back.unsyncedEnd - UnsyncedErr, true
}

// AfterHole returns, for a loose report with no exchange since a missing one just before, how long the reports since then have lasted.
func (b Bare) AfterHole(stamps []Stamp, i int) (lasted int64, found bool) {
	if stamps[i].Anchored {
		return 0, false
	}
	back := b.walkBack(stamps, i)
	return back.elapsed + stamps[i].Dur, back.missing
}

// search is what a walk from a loose report found.
type search struct {
	anchor  *Stamp
	elapsed int64 // the sum of dur between the loose report's end and the anchor's
	stepped bool  // the client's clock jumped on the way
	missing bool  // the walk stopped at a report that may still come
	// unsyncedEnd, in a walk back, is the loose report's end by the clock of the earliest report that it reached.
	unsyncedEnd int64
}

func walk(stamps []Stamp, i, direction int, limit int64) (found search) {
	for range MaxNeighbours {
		here, next := &stamps[i], i+direction
		if direction < 0 && here.Seq == 0 || direction > 0 && here.Last {
			break
		}
		if next < 0 || next == len(stamps) || stamps[next].Seq != here.Seq+int64(direction) {
			found.missing = true
			break
		}
		earlier, later := &stamps[min(i, next)], &stamps[max(i, next)]
		found.elapsed += later.Dur
		if found.elapsed > limit {
			break
		}
		found.stepped = found.stepped || jumps(earlier, later)
		found.unsyncedEnd = stamps[next].T + found.elapsed
		if stamps[next].Anchored {
			found.anchor = &stamps[next]
			break
		}
		if found.elapsed == limit {
			break
		}
		i = next
	}
	return found
}

// jumps reports whether the clock stepped or slept between two neighbouring reports.
func jumps(earlier, later *Stamp) bool { return abs(later.T-earlier.T-later.Dur) > stepTolerance }

func sameClock(s *Stamp, found search) Placement {
	own := found.anchor.Own
	return placed(own.End+s.T-found.anchor.T, int64(own.Err)+1+found.elapsed*driftPerMillion/1_000_000)
}

// acrossStep places a report after a jump of the client's clock, with no exchange since.
// A jump back can only be a step, which dur sees through. A jump ahead is a step or a
// sleep: client clocks are off by seconds, so a longer jump is taken for a sleep.
func acrossStep(s *Stamp, back search) Placement {
	own := back.anchor.Own
	jump := s.T - back.anchor.T - back.elapsed
	switch {
	case jump <= 0:
		return placed(own.End+back.elapsed, int64(own.Err)+stepTolerance)
	case jump <= 2*UnsyncedErr:
		return placed(own.End+back.elapsed, int64(own.Err)+jump)
	}
	return placed(own.End+back.elapsed+jump, int64(own.Err)+UnsyncedErr)
}
