package tally

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestRightAtOnceCountsOnlyQuickRightAnswersOfOnlineTickets(t *testing.T) {
	var s Storm
	for _, outcome := range []Outcome{Right, Right, Right, Right, Right, Undecided, Unproven, Refused, Wrong, Ungraded} {
		s.AddOnline(outcome, time.Second, false)
	}
	s.AddOnline(Right, 3*time.Second, false)
	s.LeftOut.Add(Right, 11)
	if f := s.Figures(); f.RightAtOncePercent != 50 || f.WrongPercent != 10 || f.LeftOutPercent != 50 {
		t.Errorf("%+v", f)
	}
}

func TestTheWorstSliceIsFoundInMergedParts(t *testing.T) {
	part := func(index int, wait time.Duration) string {
		r := New(load)
		r.Parts = []int{index}
		first, second := load.Measured().UnixMilli(), load.Measured().Add(load.Slice).UnixMilli()
		r.Slices[0].Nodes.CPUSeconds, r.Slices[1].Nodes.CPUSeconds = 2*load.Slice.Seconds(), load.Slice.Seconds()
		for range 10 {
			r.StormCall(first, time.Millisecond, true, true)
			r.StormCall(first, 5*time.Second, false, true) // a slow poll is no first answer
			r.StormCall(second, time.Millisecond, true, true)
		}
		r.StormCall(second, wait, true, wait != Never)
		return write(t, r)
	}
	r, err := ReadFiles([]string{part(0, time.Millisecond), part(1, Never)})
	if err != nil {
		t.Fatal(err)
	}
	want := fmt.Sprintf("from %.0f s: first answers p50 1.0 ms, p99 a miss; refused 1 of 22 calls; nodes 2.00 cores, and 4.00 at most in any; p99 over 250 ms in 1 of %d",
		load.Slice.Seconds(), load.Slices())
	if got := r.worstSlice(); got != want || r.Storm.Unanswered != 1 {
		t.Errorf("%s, with %d unanswered in all", got, r.Storm.Unanswered)
	}
}

func TestATicketCostsWhatTheServersUsedOverTheBaseline(t *testing.T) {
	run := func(tickets int, cpuSeconds float64) *Result {
		r := New(load)
		r.Load.Storm, r.Load.Keynote, r.Load.Parts, r.Load.TicketsPerMinute, r.Parts = true, 100, 1, 6*tickets, []int{0}
		r.Slices[0].Nodes.CPUSeconds, r.Slices[1].Edges.CPUSeconds = cpuSeconds-1, 1
		for range tickets {
			r.Storm.AddOnline(Right, 0, false)
			r.Storm.Calls.Add(0)
			r.Storm.Calls.Add(0)
		}
		return r
	}
	storm, err := ReadFiles([]string{write(t, run(100, 5))})
	if err != nil {
		t.Fatal(err)
	}
	baseline, err := ReadBaseline(write(t, run(0, 3)), &storm.Load)
	if err != nil {
		t.Fatal(err)
	}
	if got := storm.ticketCost(baseline); !strings.HasPrefix(got, "20.0 ms, or 10.0 ms a call") {
		t.Error(got)
	}
	var printed strings.Builder
	if err := storm.Print(&printed, baseline); err != nil {
		t.Fatal(err)
	}
	lines := strings.Split(strings.TrimSpace(printed.String()), "\n")
	if last := lines[len(lines)-1]; len(last) >= 600 || !strings.Contains(last, "right at once 100.00%") || !strings.Contains(last, "CPU a ticket 20.0 ms,") {
		t.Errorf("the last line is %q", last)
	}
	otherSeed := run(0, 3)
	otherSeed.Load.Seed++
	for name, unfit := range map[string]*Result{"with tickets": run(1, 3), "of another seed": otherSeed} {
		if _, err := ReadBaseline(write(t, unfit), &storm.Load); err == nil {
			t.Errorf("a run %s is taken for a baseline", name)
		}
	}
}
