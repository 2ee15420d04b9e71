package lane

import (
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/ledger"
	"example.com/freezeframe/internal/lane/watermark"
)

// hold returns what a session asks of the watermark.
func (s *session) hold(frontier, moved int64) watermark.Hold {
	return watermark.Hold{Frontier: frontier, Start: max(s.registered, moved), Registered: s.registered, LeftAt: s.leftAt, Gateway: s.gateway, Heard: s.heard}
}

func (l *Lane) holdAt(seat int) watermark.Hold {
	if l.dormant != nil {
		r := l.dormant.read(uint32(seat))
		return r.hold(r.frontier, r.moved)
	}
	s := &l.sessions[seat]
	return s.hold(l.frontiers[seat], l.moved[s.slot])
}

// setMoved with 0 forgets a slot.
func (l *Lane) setMoved(slot uint32, start int64) {
	switch {
	case start == 0:
		delete(l.moved, slot)
	case l.moved == nil:
		l.moved = map[uint32]int64{slot: start}
	default:
		l.moved[slot] = start
	}
}

// Bind has a session's allowance run on a gateway's clock. It must come before Hear.
func (l *Lane) Bind(slot uint32, gateway watermark.Gateway) {
	seat := l.seatOf(slot)
	s := &l.sessions[seat]
	if s.gateway == gateway {
		return
	}
	// With no clock behind, there is nothing to take along, and the rest of the session need not be read.
	if l.time.ClocksDiffer() {
		if start, moved := l.holdAt(int(seat)).Moved(gateway, l.time); moved {
			l.setMoved(slot, start)
			l.registered = max(l.registered, start)
		}
	}
	s.gateway = gateway
}

// Excuse starts a seated session's allowance afresh, as the service has just kept it from delivering.
func (l *Lane) Excuse(slot uint32) {
	l.setMoved(slot, l.time.Now)
	l.registered = max(l.registered, l.time.Now)
}

// Advance brings the watermark up to the log time. It must be called before any
// change to the lane, and at the first tick after one. Other ticks can be
// skipped, so an idle lane costs nothing.
func (l *Lane) Advance(logTime watermark.LogTime) {
	l.wake()
	l.time = logTime
	if logTime.Now == l.logTime {
		return
	}
	if l.furthest > logTime.Now {
		l.capFrontiers(logTime.Now)
	}
	if !l.standsStill(logTime) && !l.stillHeld(logTime) {
		var least int64
		least, l.holder = l.leastHold(logTime, l.logTime)
		l.watermark = max(l.watermark, least)
	}
	l.logTime = logTime.Now
}

// capFrontiers sees to it that no report accounts for time after it was saved, whatever its timestamp says.
func (l *Lane) capFrontiers(now int64) {
	l.furthest = now
	for seat, frontier := range l.frontiers {
		switch {
		case frontier <= now, frontier == ledger.Settled:
		case l.irregular[seat] && l.sessions[seat].ledger.Next() == 0: // it is yet to join
			l.furthest = max(l.furthest, frontier)
		default:
			l.frontiers[seat] = now
		}
	}
}

// stillHeld reports whether the session that last held the watermark lets it go no further. One straggler
// holds a lane for hundreds of ticks, and the other sessions then need no look.
func (l *Lane) stillHeld(logTime watermark.LogTime) bool {
	return l.holder < len(l.frontiers) && l.frontiers[l.holder] <= l.watermark && l.limitAt(l.holder, &logTime, l.logTime) <= l.watermark
}

func (l *Lane) standsStill(logTime watermark.LogTime) bool {
	return logTime.Now <= l.logTime || l.opening > logTime.Overdue
}

// Watermark returns the time before which the lane's windows are closed.
func (l *Lane) Watermark(logTime watermark.LogTime) int64 {
	if l.standsStill(logTime) {
		return l.watermark
	}
	return l.Limit(logTime)
}

// Limit returns how far the sessions let a watermark go. It differs from Watermark only in that a new lane does not stand still.
func (l *Lane) Limit(logTime watermark.LogTime) int64 {
	least, _ := l.leastHold(logTime, never)
	return max(l.watermark, least)
}

// never is a time at which no session was heard.
const never = -1

// leastHold gives no margin to the sessions that were heard at the time justNow. It also returns the seat that has that hold, or else 0.
func (l *Lane) leastHold(logTime watermark.LogTime, justNow int64) (least int64, holder int) {
	least, slowest := logTime.Horizon(), logTime.Slowest()
	if l.silent > 0 {
		least = min(least, logTime.Overdue)
	}
	if limit, ok := l.quietLimit(logTime); ok {
		return min(least, limit), 0
	}
	for seat, frontier := range l.frontiers {
		if frontier >= least {
			continue
		}
		if least <= slowest && l.registered <= slowest {
			break // as no hold goes lower
		}
		if limit := l.limitAt(seat, &logTime, justNow); limit < least {
			least, holder = limit, seat
		}
	}
	return least, holder
}

// limitAt returns how far a session lets the watermark go, if its frontier is before the horizon.
func (l *Lane) limitAt(seat int, logTime *watermark.LogTime, justNow int64) int64 {
	if frontier := l.frontiers[seat]; frontier >= logTime.Overdue+logTime.Margin() && !l.irregular[seat] {
		return frontier // as its hold would say, without a wait for the session's memory
	}
	hold := l.holdAt(seat)
	if hold.Heard == justNow {
		return hold.LimitWhenHeard(*logTime)
	}
	return hold.Limit(*logTime)
}

// Changed returns when the lane last changed, or when a session's allowance began, if that is later. It must follow Advance.
func (l *Lane) Changed() int64 { return max(l.logTime, l.registered) }

// Owing returns the times for which sessions owe reports. One that has not left owes them for as long as its token may work.
func (l *Lane) Owing() (spans []clock.Span) {
	if l.silent > 0 {
		spans = append(spans, clock.Span{To: l.logTime + watermark.TokenLife})
	}
	for seat, frontier := range l.frontiers {
		if frontier == ledger.Settled {
			continue
		}
		until := l.holdAt(seat).LeftAt
		if until == 0 {
			until = max(frontier, l.logTime) + watermark.TokenLife
		}
		spans = append(spans, clock.Span{From: frontier, To: until})
	}
	return spans
}
