package tally

import (
	"math"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/tools/load/plan"
)

var load = plan.Load{Participants: 100, Start: 1_799_000_000_000, Ramp: time.Second, Duration: 10 * time.Second, Slice: 5 * time.Second, Pack: 1, Parts: 2}

func write(t *testing.T, r *Result) string {
	path := filepath.Join(t.TempDir(), "result.json")
	if err := r.WriteFile(path); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestPartsAddUpThroughTheirFiles(t *testing.T) {
	var paths []string
	for part := range 2 {
		r := New(load)
		r.Parts = []int{part}
		for i := range 500 {
			r.Ticket(load.Start+1000+int64(i*20), time.Duration(part*500+i+1)*time.Millisecond, Right)
		}
		r.Slices[1].Reports = Reports{Offered: 1000, Acked: 500}
		r.Slices[1].Edges.CPUSeconds = 0.01
		paths = append(paths, write(t, r))
	}
	sum, err := ReadFiles(paths)
	if err != nil {
		t.Fatal(err)
	}
	f := sum.Figures()
	near := func(got, want float64) bool { return math.Abs(got-want) <= want/100 }
	if !sum.Whole() || f.Tickets.Count != 1000 || !near(f.Tickets.P50, 500) || !near(f.Tickets.P99, 990) || !near(f.Tickets.Max, 1000) {
		t.Errorf("tickets: %+v", f.Tickets)
	}
	if f.OfferedPerSecond != 200 || f.AckedPerSecond != 100 || !near(f.Edges.MicrosPerReport, 20) {
		t.Errorf("figures: %+v", f)
	}
	sum.Slices[1].Timely = 2000
	if f := sum.Figures(); !near(f.Edges.MicrosPerReport, 10) {
		t.Errorf("a cluster that only put its acks off: %+v", f.Edges)
	}
	other := New(load)
	other.Load.Seed++
	for _, bad := range [][]string{{paths[0], paths[0]}, {paths[0], write(t, other)}, {"tally_test.go"}} {
		if _, err := ReadFiles(bad); err == nil {
			t.Errorf("%v were merged", bad)
		}
	}
}

func TestAQuickMissIsNoFastAnswer(t *testing.T) {
	for _, miss := range []Outcome{Unproven, Wrong, Differs, Refused, Failed} {
		r := New(load)
		for i := range 100 {
			outcome := Right
			if i < 2 {
				outcome = miss
			}
			r.Ticket(load.Start+1000, time.Millisecond, outcome)
		}
		if f := r.Figures(); f.Misses != 2 || !strings.Contains(f.Tickets.String(), "p50 1.0 ms, p99 a miss") {
			t.Errorf("%s: %d misses, %s", miss, f.Misses, f.Tickets)
		}
	}
}

func TestLossAndWrongCountsFailARun(t *testing.T) {
	for name, spoil := range map[string]func(*Result){
		"":               func(*Result) {},
		"unacknowledged": func(r *Result) { r.Reports.Offered++ },
		"faulty":         func(r *Result) { r.Checks.Faulty++ },
		"different":      func(r *Result) { r.Checks.Different++ },
		"unchecked":      func(r *Result) { r.Checks.Undone++ },
		"lost":           func(r *Result) { r.Checks.Covered-- },
		"counted twice":  func(r *Result) { r.Checks.Covered++ },
	} {
		r := New(load)
		r.Parts, r.Keynote, r.Checks.Covered = []int{0, 1}, Reports{Offered: 50, Acked: 50}, 50
		spoil(r)
		if (r.Err() == nil) != (name == "") {
			t.Errorf("%q: %v", name, r.Err())
		}
	}
}

func TestAMeterOutlastsADeathAndARestart(t *testing.T) {
	past := load
	past.Start, past.Duration = 1, 4*past.Slice
	readings := []Reading{{cpuMetric: 10}, {cpuMetric: 13}, nil, {cpuMetric: 2}, {cpuMetric: 6}}
	used := Meter(t.Context(), &past, func() Reading {
		defer func() { readings = readings[1:] }()
		return readings[0]
	})
	if want := [...]Usage{{CPUSeconds: 3}, {Unread: 1}, {CPUSeconds: 2}, {CPUSeconds: 4}}; [4]Usage(used) != want {
		t.Errorf("got %+v", used)
	}
}

func TestAMeterSpreadsAGapAndNamesAServerThatIsLost(t *testing.T) {
	past := load
	past.Start, past.Duration = 1, 4*past.Slice
	readings := []Reading{{cpuMetric: 10}, nil, {cpuMetric: 16}, nil, nil}
	used := Meter(t.Context(), &past, func() Reading {
		defer func() { readings = readings[1:] }()
		return readings[0]
	})
	if want := [...]Usage{{CPUSeconds: 3}, {CPUSeconds: 3}, {Unread: 1}, {Unread: 1}}; [4]Usage(used) != want {
		t.Errorf("got %+v", used)
	}
	r := New(past)
	r.Charge("https://n7", used, func(s *Slice) *Usage { return &s.Nodes })
	r.Charge("https://e7", used, func(s *Slice) *Usage { return &s.Edges })
	wantPrinted(t, "in 2 slices from 10 s to 20 s: https://e7, https://n7", r)
}

func TestRefusalsAndTheRampAddUpOverParts(t *testing.T) {
	var parts []*Result
	start := time.UnixMilli(load.Start)
	for part, message := range []string{`shard 5 has no room "a b"`, `shard 11 has no room "c"`} {
		r := New(load)
		r.Refusals.Add(General(message), 2)
		r.Registered(40, start, start.Add(time.Duration(part+1)*time.Second))
		r.Registered(1, load.Measured(), load.End())
		parts = append(parts, r)
	}
	wantPrinted(t, "4 times: shard N has no room N", parts...)
	wantPrinted(t, "80 sessions registered in 2.0 s, 40 a second", parts...)
}

// wantPrinted merges results through their files, and looks for a text in what the sum prints.
func wantPrinted(t *testing.T, want string, parts ...*Result) {
	t.Helper()
	var paths []string
	for _, r := range parts {
		paths = append(paths, write(t, r))
	}
	sum, err := ReadFiles(paths)
	if err != nil {
		t.Fatal(err)
	}
	var text strings.Builder
	if err := sum.Print(&text, nil); err != nil || !strings.Contains(text.String(), want) {
		t.Errorf("error %v, and no %q in:\n%s", err, want, &text)
	}
}
