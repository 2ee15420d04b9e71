package watermark

import "math"

// TokenLife, in ms, is for how long a session may come back. With the default life of a token, none has one for longer.
const TokenLife = 26 * 60 * 60 * 1000

// LongestHold returns for how long a report is waited for at most under an allowance, while the service is neither down nor overloaded. Both are in ms.
func LongestHold(lateness int64) int64 { return lateness + Margin(lateness) + Lapse }

// Hold is what one session asks of its lane's watermark.
type Hold struct {
	// Frontier is the time up to which the session has delivered.
	Frontier int64
	// Start is when the allowance for its earlier reports began: when it was Registered, or as Moved has said.
	Start, Registered int64
	// LeftAt, if not 0, is the time after which the session owes nothing.
	LeftAt int64
	// Gateway is the one that last delivered for it, or kept it waiting, and Heard is when.
	Gateway Gateway
	Heard   int64
}

// clock returns the gateway by whose clock the session goes, or 0 for the shard's own. That is its gateway until it has been silent there for the allowance,
// or has stopped trying at one that is overloaded. One that has no gateway yet goes by the clock of the unplaced in the same way,
// counted from when it joins if that is later.
func (h Hold) clock(logTime LogTime) Gateway {
	switch {
	case h.Gateway == 0 && max(h.Registered, h.Heard) > logTime.OverdueAt(unplaced):
		return unplaced
	case h.Gateway != 0 && h.Heard >= max(logTime.OverdueAt(h.Gateway), logTime.unheard):
		return h.Gateway
	case h.JoinsAfter(logTime.OverdueAt(unplaced), logTime):
		return unplaced
	}
	return 0
}

// Overdue returns the overdue time of the session's clock.
func (h Hold) Overdue(logTime LogTime) int64 { return logTime.OverdueAt(h.clock(logTime)) }

// Limit returns how far the hold lets a watermark go. It is never below the frontier
// or the horizon, whichever is less, and it never falls as the log time rises.
func (h Hold) Limit(logTime LogTime) int64 { return h.limit(logTime, h.Overdue(logTime)) }

// LimitWhenHeard is Limit for a session that was heard just before this tick, and so gets no margin.
// It may be higher than the Limit at the next tick, so the caller must keep what it reaches.
func (h Hold) LimitWhenHeard(logTime LogTime) int64 {
	clock := h.clock(logTime)
	return h.limit(logTime, logTime.OverdueAt(clock)+logTime.marginAt(clock))
}

// limit ends the wait by the session's own clock, or by the one lapse that a report gets wherever the session moves.
func (h Hold) limit(logTime LogTime, overdue int64) int64 {
	return min(logTime.Horizon(), max(h.forgiven(h.Start, overdue), h.forgiven(h.Registered, logTime.lapsed)))
}

// forgiven returns the time up to which nothing more is awaited, on a clock with an overdue time, if the allowance began at start.
func (h Hold) forgiven(start, overdue int64) int64 {
	switch {
	case start > overdue:
		return h.Frontier
	case h.LeftAt == 0 || h.LeftAt > overdue:
		return max(h.Frontier, overdue)
	}
	return math.MaxInt64
}

// Moved returns the Start with which a session takes what is left of its allowance to another gateway's clock.
//
// Without it, one that has waited at a dead gateway would be overdue with the first report of its backlog.
// A move back takes away what the move out gave, so no client gains by going to and fro.
func (h Hold) Moved(to Gateway, logTime LogTime) (start int64, moved bool) {
	due, overdue := min(max(h.Frontier, h.Start), logTime.Now), h.Overdue(logTime)
	if logTime.delays == nil || due <= overdue {
		return 0, false
	}
	left, joined := logTime.delays.clockOf(h.clock(logTime)), logTime.delays.clockOf(to)
	return joined.beganAt(left.spentSince(due)), left != joined
}
