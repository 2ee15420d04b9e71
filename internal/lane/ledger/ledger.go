// Package ledger records which of a session's reports are saved, and so which are still owed.
package ledger

import (
	"slices"
	"sort"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

// maxLeap is how far, in ms, one report may move the frontier beyond its own
// dur. A longer leap is a sleep or a wrong timestamp, and the next report tells which.
const maxLeap = 2000

// Run is saved reports with consecutive seqs, from First up to but not including Next.
type Run struct {
	_           struct{} `cbor:",toarray"`
	First, Next int64
	Start, End  int64 // corrected: the start of the first interval and the end of the last
	Reach       int64 // the time up to which the run surely accounts for the session
}

// Ledger is one session's saved seqs. The zero value has none. Its fields are exported for storage only.
type Ledger struct {
	_       struct{} `cbor:",toarray"`
	Tip     Run      // the highest run, which nearly every report extends
	Total   int64    // how many reports the session has in all, once its last is saved
	Dur     int64    // of the highest report
	Ends    clock.Span
	Earlier []Run
	Dropped []report.SeqRange // sorted and disjoint
}

// Clone returns a copy that shares nothing.
func (l *Ledger) Clone() Ledger {
	c := *l
	c.Earlier, c.Dropped = slices.Clone(l.Earlier), slices.Clone(l.Dropped)
	return c
}

// Extent covers the corrected ends of the session's reports.
func (l *Ledger) Extent() clock.Span { return l.Ends }

// Ending is how far a session's reports go.
type Ending struct {
	// To is that of its Extent.
	To int64
	// Said is whether its last report is saved, and so says that it has ended.
	Said bool
}

// Ending is all that a census needs of most ledgers.
func (l *Ledger) Ending() Ending { return Ending{l.Ends.To, l.Total > 0} }

// MayLastTo reports whether neither a session's last report nor its left_at has it end before a time.
func (e Ending) MayLastTo(t int64, s *report.Session) bool {
	ended := e.Said || s.LeftAt != 0
	return !ended || e.To > t || !e.Said && s.LeftAt >= t
}

// Next is one more than the highest saved seq.
func (l *Ledger) Next() int64 { return l.Tip.Next }

// Saved counts the reports.
func (l *Ledger) Saved() int64 {
	count := l.Tip.Next - l.Tip.First
	for _, run := range l.Earlier {
		count += run.Next - run.First
	}
	return count
}

// Unbroken reports whether every seq below Next is saved.
func (l *Ledger) Unbroken() bool { return l.Tip.First == 0 }

// Finished reports whether every report is saved, up to the session's last.
func (l *Ledger) Finished() bool { return l.Unbroken() && l.Total > 0 }

// Gaps bounds the memory that the session's holes take.
func (l *Ledger) Gaps() int { return len(l.Earlier) + len(l.Dropped) }

// Has reports whether the report with this seq is saved.
func (l *Ledger) Has(seq int64) bool {
	if seq >= l.Tip.First {
		return seq < l.Tip.Next
	}
	i := l.after(seq)
	return i > 0 && seq < l.Earlier[i-1].Next
}

// MissingFrom returns the lowest seq that is not saved, from one on.
func (l *Ledger) MissingFrom(seq int64) int64 {
	if l.Has(seq) {
		return l.runOf(seq).Next
	}
	return seq
}

// EndBefore returns the end of the nearest saved report below a seq that is not saved, or 0.
func (l *Ledger) EndBefore(seq int64) int64 {
	if seq >= l.Tip.Next {
		return l.Tip.End
	}
	if i := l.after(seq); i > 0 {
		return l.Earlier[i-1].End
	}
	return 0
}

// after returns the index of the first earlier run that starts above seq.
func (l *Ledger) after(seq int64) int {
	return sort.Search(len(l.Earlier), func(i int) bool { return l.Earlier[i].First > seq })
}

// Add records a report that the ledger does not have.
func (l *Ledger) Add(s clock.Stamp, at clock.Placement) {
	if s.Seq == l.Tip.Next && s.Seq > 0 && !s.Last {
		l.Extend(s.Dur, at)
		return
	}
	l.Ends = l.Ends.Cover(clock.Instant(at.End))
	if s.Last && (l.Total == 0 || s.Seq < l.Total) {
		l.Total = s.Seq + 1
	}
	run := Run{First: s.Seq, Next: s.Seq + 1, Start: at.End - s.Dur, End: at.End, Reach: at.End - int64(at.Err)}
	switch {
	case l.Tip.Next == 0:
		l.Tip, l.Dur = run, s.Dur
	case s.Seq == l.Tip.Next:
		l.Tip, l.Dur = join(l.Tip, run), s.Dur
	case s.Seq > l.Tip.Next:
		l.Earlier, l.Tip, l.Dur = append(l.Earlier, l.Tip), run, s.Dur
	default:
		l.fill(run)
	}
}

// Extend is Add for the report after the highest saved one, if it is not the session's last.
func (l *Ledger) Extend(dur int64, at clock.Placement) {
	tip := &l.Tip
	tip.Reach = reachAfter(tip.End, dur, at.End-int64(at.Err))
	tip.Next, tip.End, l.Dur = tip.Next+1, at.End, dur
	l.Ends.From, l.Ends.To = min(l.Ends.From, at.End), max(l.Ends.To, at.End+1)
}

// reachAfter bounds the reach of a report by the end of the one before.
func reachAfter(end, dur, reach int64) int64 { return min(reach, end+dur+maxLeap) }

func (l *Ledger) fill(run Run) {
	i := l.after(run.First)
	runs := slices.Insert(append(l.Earlier, l.Tip), i, run)
	for _, j := range [...]int{i, i - 1} {
		if j >= 0 && runs[j].Next == runs[j+1].First {
			runs = slices.Replace(runs, j, j+2, join(runs[j], runs[j+1]))
		}
	}
	l.Earlier, l.Tip = runs[:len(runs)-1], runs[len(runs)-1]
}

func join(low, high Run) Run {
	if high.Next-high.First == 1 {
		high.Reach = reachAfter(low.End, high.End-high.Start, high.Reach)
	}
	high.First, high.Start = low.First, low.Start
	return high
}

// Move places a saved report anew in its run. Ends is for the caller to work out, who knows the other reports.
func (l *Ledger) Move(seq int64, from, to clock.Placement) {
	run := l.runOf(seq)
	if seq == run.First {
		run.Start += to.End - from.End
	}
	if seq == run.Next-1 {
		// The report before may have bounded the reach, so it does not grow.
		run.End, run.Reach = to.End, min(run.Reach, to.End-int64(to.Err))
	}
}

// Bound says that a saved report accounts for the session only up to a time, wherever it is placed.
func (l *Ledger) Bound(seq, reach int64) {
	if run := l.runOf(seq); seq == run.Next-1 {
		run.Reach = min(run.Reach, reach)
	}
}

// BoundAfterHole is Bound for a report whose run has lasted so long, and has nothing but the client's clock to date it.
// The run before the hole then does, with the usual interval for each missing seq.
func (l *Ledger) BoundAfterHole(seq, lasted int64) {
	first := l.runOf(seq).First
	if i := l.after(first - 1); i > 0 {
		before := &l.Earlier[i-1]
		l.Bound(seq, before.End+(first-before.Next)*report.DefaultDur+lasted)
	}
}

func (l *Ledger) runOf(saved int64) *Run {
	if saved >= l.Tip.First {
		return &l.Tip
	}
	return &l.Earlier[l.after(saved)-1]
}

// Drop records seqs that the client has given up on.
func (l *Ledger) Drop(gone report.SeqRange) {
	from := sort.Search(len(l.Dropped), func(i int) bool { return l.Dropped[i].Last()+1 >= gone.First() })
	to := from
	for ; to < len(l.Dropped) && l.Dropped[to].First() <= gone.Last()+1; to++ {
		gone = report.SeqRange{min(gone.First(), l.Dropped[to].First()), max(gone.Last(), l.Dropped[to].Last())}
	}
	l.Dropped = slices.Replace(l.Dropped, from, to, gone)
}

// run returns the i'th run, for i from 0 to len(l.Earlier).
func (l *Ledger) run(i int) *Run {
	if i < len(l.Earlier) {
		return &l.Earlier[i]
	}
	return &l.Tip
}

// Owed estimates how many of the session's reports that end in span, and before now, are not saved.
func (l *Ledger) Owed(s *report.Session, span clock.Span, now int64) int {
	var owed int64
	next, end := int64(0), s.JoinedAt
	if l.Finished() || s.Unmeasured() || l.Unbroken() && l.Tip.Next > 0 && l.Tip.End >= span.To {
		return 0
	}
	for i := 0; i <= len(l.Earlier) && l.Tip.Next > 0; i++ {
		run := l.run(i)
		if missing := run.First - next; missing > 0 {
			step := max(1, (run.Start-end+missing/2)/missing)
			owed += countSteps(run.Start-missing*step, step, span.Intersect(clock.Span{From: span.From, To: run.Start + 1}))
		}
		next, end = run.Next, run.End
	}
	if l.Total == 0 {
		step := max(l.Dur, report.DefaultDur)
		span.To = min(span.To, now)
		if s.LeftAt != 0 {
			span.To = min(span.To, s.LeftAt+1)
			// What is left after the whole intervals is a short last report, unless the clocks' error explains it.
			if (s.LeftAt-end)%step > leftDoubt && span.Contains(s.LeftAt) {
				owed++
			}
		}
		owed += countSteps(end, step, span)
	}
	return int(owed)
}

// Paced reports whether the reports that Owed counts end a second or more apart.
func (l *Ledger) Paced(s *report.Session) bool { return l.Unbroken() && s.LeftAt == 0 }

// countSteps counts the times origin+step, origin+2*step, ... that lie in span.
func countSteps(origin, step int64, span clock.Span) int64 {
	below := func(t int64) int64 {
		if t-origin <= step {
			return 0 // without a division
		}
		return (t - origin - 1) / step
	}
	return max(0, below(span.To)-below(span.From))
}
