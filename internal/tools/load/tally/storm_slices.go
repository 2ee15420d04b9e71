package tally

import (
	"cmp"
	"fmt"
	"io"
	"time"
)

// StormSlice counts a storm's calls that were due in one slice. A mean over the run would hide its worst seconds.
type StormSlice struct {
	// First has the waits of the tickets' first calls, and Calls those of all. One that got no verdict is endless, and Unanswered counts those.
	First      Waits `json:"first,omitzero"`
	Calls      Waits `json:"calls,omitzero"`
	Unanswered int64 `json:"unanswered,omitzero"`
}

func (s *StormSlice) merge(o *StormSlice) {
	s.First.Merge(o.First)
	s.Calls.Merge(o.Calls)
	s.Unanswered += o.Unanswered
}

// StormCall counts a storm's call that was due at a time in Unix ms.
func (r *Result) StormCall(due int64, wait time.Duration, first, answered bool) {
	s := &r.At(due).Storm
	r.Storm.Calls.Add(wait)
	s.Calls.Add(wait)
	if first {
		s.First.Add(wait)
	}
	if !answered {
		r.Storm.Unanswered++
		s.Unanswered++
	}
}

func (r *Result) printStormSlices(table io.Writer) {
	seconds := r.Load.Slice.Seconds()
	fmt.Fprint(table, "from\ttickets/s\tcalls/s\tfirst p50\tfirst p99\tcalls' p99\tcalls refused\treports refused\tnode cores\t\n")
	for i := range r.Slices {
		s := &r.Slices[i]
		first, calls := s.Storm.First.Spread(), s.Storm.Calls.Spread()
		fmt.Fprintf(table, "%.0f s\t%.0f\t%.0f\t%s\t%s\t%s\t%d\t%d\t%.2f\t\n", float64(i)*seconds, float64(first.Count)/seconds, float64(calls.Count)/seconds,
			millis(first.P50), millis(first.P99), millis(calls.P99), s.Storm.Unanswered, s.Reports.Refusals, s.Nodes.CPUSeconds/seconds)
	}
	fmt.Fprintln(table)
}

// firstWaitTarget is what the p99 of the first answers should keep within in every slice, in ms, while all servers are well.
const firstWaitTarget = 250

// worstSlice describes the slice whose first answers had the highest p99. Of those where that is a miss, it is the one that refused most.
func (r *Result) worstSlice() string {
	seconds := r.Load.Slice.Seconds()
	p99 := func(s *Slice) float64 { return s.Storm.First.Spread().P99 }
	worst, from, over, mostCPU := &r.Slices[0], 0.0, 0, 0.0
	for i := range r.Slices {
		s := &r.Slices[i]
		if cmp.Or(cmp.Compare(p99(s), p99(worst)), cmp.Compare(s.Storm.Unanswered, worst.Storm.Unanswered)) > 0 {
			worst, from = s, float64(i)*seconds
		}
		if p99(s) > firstWaitTarget {
			over++
		}
		mostCPU = max(mostCPU, s.Nodes.CPUSeconds)
	}
	first := worst.Storm.First.Spread()
	return fmt.Sprintf("from %.0f s: first answers p50 %s, p99 %s; refused %d of %d calls; nodes %.2f cores, and %.2f at most in any; p99 over %d ms in %d of %d",
		from, millis(first.P50), millis(first.P99), worst.Storm.Unanswered, worst.Storm.Calls.Spread().Count,
		worst.Nodes.CPUSeconds/seconds, mostCPU/seconds, firstWaitTarget, over, len(r.Slices))
}
