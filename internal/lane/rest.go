package lane

import (
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/ledger"
	"example.com/freezeframe/internal/lane/watermark"
)

// RestingFrontier returns a frontier whose plain watermark.Hold gives the lane's watermark at every log time from this one
// until the lane changes. There is one once every session's allowance has run out on every clock.
func (l *Lane) RestingFrontier(logTime watermark.LogTime) (least int64, rests bool) {
	if l.Changed() >= logTime.Slowest() {
		return 0, false
	}
	least = ledger.Settled
	if l.silent > 0 {
		least = 0
	}
	for seat := range l.frontiers {
		switch hold := l.holdAt(seat); {
		case hold.Frontier == ledger.Settled:
		case hold.JoinsAfter(logTime.Slowest(), logTime):
			return 0, false
		case hold.LeftAt == 0:
			least = min(least, hold.Frontier)
		case hold.LeftAt > logTime.Overdue:
			return 0, false
		}
	}
	return least, l.Watermark(logTime) == watermark.Hold{Frontier: least}.Limit(logTime)
}

// JoinedLate covers the times for which Late counts a session.
func (l *Lane) JoinedLate() (missed clock.Span) {
	for _, late := range l.lateSessions {
		missed = missed.Cover(late.Missed)
	}
	return missed
}
