package relayvote

import "slices"

// Clients send trouble at once and gather healthy reports, so the latest seconds have too few fine votes.
// A room of twenty in which two are hit looks like a room of two that failed as a whole.

// WithGatherers returns whole rooms' or totals' tallies as they will be if all who have yet to report on the recent seconds were fine,
// and whether there are any such. After those seconds even the troubled are still to be heard, so no more are added than on the last of them.
func WithGatherers(whole []Tally, recent Seconds) (filled []Tally, differs bool) {
	// The room that asks may itself be behind these.
	filled, recent.Next = slices.Clone(whole), max(recent.Next, newestSecond(whole))
	for i := range filled {
		t := &filled[i]
		t.Counts = slices.Clone(t.Counts)
		var present, unheard int
		for at := max(0, recent.First-1-t.First); at < int64(len(t.Counts)); at++ {
			heard := t.Counts[at].Total()
			present = max(present, heard)
			if t.First+at < recent.Next || present-heard < unheard {
				unheard = present - heard
			}
			t.Counts[at][Fine] += uint32(unheard) //nolint:gosec // not negative
			differs = differs || unheard > 0
		}
	}
	return filled, differs
}

// recent returns the seconds of Gathering on which every prompt report has come.
func (q Question) recent() Seconds {
	return Seconds{First: q.Gathering.From / 1000, Next: (q.Gathering.To + 500) / 1000}
}

// newestSecond returns the last second on which anybody has reported.
func newestSecond(tallies []Tally) (newest int64) {
	for _, t := range tallies {
		for at, c := range slices.Backward(t.Counts) {
			if c.Total() > 0 {
				newest = max(newest, t.First+int64(at))
				break
			}
		}
	}
	return newest
}
