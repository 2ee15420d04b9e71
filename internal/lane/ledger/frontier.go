package ledger

import (
	"math"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

// Settled is the frontier of a session that owes nothing.
const Settled = math.MaxInt64

// All in ms.
const (
	// leftRounding is by how much two times may differ, and still be one moment on two clocks.
	leftRounding = 5
	// leftDoubt is the most error with which a report's end is taken as it is placed. The servers' own clocks may be as far apart.
	leftDoubt = 250
)

// Frontier is the corrected time up to which the session has delivered, or given up on, every report.
// A last report may be of any length, so one that has left owes it until its others surely go all the way to left_at.
func (l *Ledger) Frontier(s *report.Session) int64 {
	if s.Unmeasured() {
		return Settled
	}
	p := l.prefix(s)
	if l.Total > 0 && p.next >= l.Total || s.LeftAt != 0 && p.next >= l.Tip.Next && s.LeftAt <= p.sure {
		return Settled
	}
	return p.reach
}

// awaitsExchange reports whether a session's first reports may have nothing but its own clock to place them. After a minute that counts.
func (r *Run) awaitsExchange(first *Run) bool {
	return r.End-r.Reach >= clock.UnsyncedErr && r.End-first.Start <= clock.LookBack
}

// pace is how long a dropped report beside the run is taken to have lasted.
func (r *Run) pace() int64 { return min(max(0, r.End-r.Start)/(r.Next-r.First), report.DefaultDur) }

// spared leaves a tenth of a time that goes by pace to spare.
func spared(ms int64) int64 { return ms - ms/10 }

// prefix is the seqs before next, which are all saved or dropped.
type prefix struct {
	next int64
	// reach is as in a Run, and end is where the last of them is placed.
	reach, end int64
	// sure is how soon they can really have ended, if the dropped ones kept the pace.
	sure int64
}

func (l *Ledger) prefix(s *report.Session) prefix {
	p := prefix{reach: s.JoinedAt, end: s.JoinedAt, sure: s.JoinedAt}
	dropped, doubtsStart := l.Dropped, true
	var run *Run
	for i := 0; ; i++ {
		for ; len(dropped) > 0 && dropped[0].First() <= p.next; dropped = dropped[1:] {
			p.next = max(p.next, dropped[0].Last()+1)
		}
		if i > len(l.Earlier) || l.Tip.Next == 0 || l.run(i).First > p.next {
			break
		}
		run = l.run(i)
		p.next, p.reach, p.end = max(p.next, run.Next), run.Reach, run.End
		first := l.run(0)
		doubtsStart = doubtsStart && run.awaitsExchange(first)
		if doubtsStart {
			p.reach = min(p.reach, s.JoinedAt+spared(first.First*first.pace())+run.End-first.Start)
		} else if run.Next == 1 {
			p.reach = reachAfter(s.JoinedAt, run.End-run.Start, p.reach)
		}
	}
	if run == nil {
		return p
	}
	// However wrong the client's clock is, its reports began no sooner than joined_at. Their number bounds a step of that clock.
	byLength := s.JoinedAt + min(run.End-run.Start, (run.Next-run.First)*report.DefaultDur)
	p.sure = max(p.reach, byLength)
	switch {
	case p.end-p.reach > leftDoubt:
		p.sure = min(p.end, p.sure)
	case byLength > p.end+leftRounding: // so they did begin sooner
		p.sure = p.reach
	}
	if p.next > run.Next {
		// No later report dates these dropped seqs, so the session's pace does. A sleep within the run
		// stretches its mean interval, so the newest report's own interval bounds that.
		gone := (p.next - run.Next) * min(run.pace(), l.Dur)
		p.reach, p.end, p.sure = p.reach+spared(gone), p.end+gone, p.sure+gone
	}
	return p
}
