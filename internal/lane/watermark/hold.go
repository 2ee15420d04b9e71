package watermark

// TokenLife, in ms, is for how long a session may come back. With the default life of a token, none has one for longer.
const TokenLife = 26 * 60 * 60 * 1000

// Hold is one session's claim on its lane's watermark.
type Hold struct {
	// Frontier is the time up to which the session has delivered.
	Frontier int64
	// Registered starts the allowance of a session that joined in the past.
	Registered int64
	// LeftAt, if not 0, is the time after which the session owes nothing.
	LeftAt int64
}

// Limit returns how far the hold lets a watermark go. It is never below the frontier
// or the horizon, whichever is less, and it never falls as the log time rises.
func (h Hold) Limit(logTime LogTime) int64 {
	switch {
	case h.Registered > logTime.Overdue:
		return min(logTime.Horizon(), h.Frontier)
	case h.LeftAt == 0 || h.LeftAt > logTime.Overdue:
		return min(logTime.Horizon(), max(h.Frontier, logTime.Overdue))
	}
	return logTime.Horizon()
}
