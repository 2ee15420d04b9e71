package lane

// TouchDepth is how many pointers Save follows, one after the other, from a lane.
const TouchDepth = 4

const cacheLine = 64

// Touch reads the memory that Save will need for a session, at one depth, and returns a sum to keep the reads alive.
//
// A node holds far more sessions than its caches, so Save would wait for memory a dozen
// times in a row. Touching many sessions, a depth at a time, lets the processor wait for them together.
func (l *Lane) Touch(depth int, slot uint32) (sum int64) {
	switch {
	case depth == 0:
		return int64(len(l.seats)) + l.opening
	case int(slot) >= len(l.seats):
		return 0
	case depth == 1:
		return int64(l.seats[slot]) + int64(l.open.reports)
	}
	seat, seated := l.seats.of(slot)
	if !seated {
		return 0
	}
	s, to := &l.sessions[seat], &l.open.series[seat]
	if depth == 2 {
		return s.heard + s.ledger.Tip.End + s.ledger.Ends.To + l.frontiers[seat] + int64(len(to.packed)) + int64(to.slot)
	}
	if free := to.packed[len(to.packed):cap(to.packed)]; len(free) > 2*cacheLine {
		sum = int64(free[0] + free[cacheLine] + free[2*cacheLine])
	}
	if s.form != nil {
		sum += int64(s.form.hash) + int64(s.form.space[cacheLine])
	}
	return sum
}
