package cluster_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/freezeframe/internal/tools/launch"
	"example.com/freezeframe/internal/tools/load/tally"
)

func TestBenchPlaysAStormOnARoomWithAPast(t *testing.T) {
	t.Parallel()
	path, profiles := filepath.Join(t.TempDir(), "result.json"), t.TempDir()
	small := strings.Fields("bench --storm --participants=200 --tickets=150 --backfill=2m --ramp=2s --warmup=1s --duration=15s --slice=5s --drain=2m")
	out, err := exec.CommandContext(t.Context(), binary(), append(small, "--servers", binary(), "--profiles", profiles, "--out", path)...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	r, err := tally.ReadFiles([]string{path})
	check(t, err)
	written, err := os.ReadDir(profiles)
	check(t, err)
	aged, asked := r.Reports.Acked > 200*80, r.Storm.Tickets() > 30 && r.Outcomes[tally.Right] > 0
	checked := r.Checks.Digests > r.Storm.Tickets() && r.Checks.Covered == r.Keynote.Acked
	if !aged || !asked || !checked || len(written) != 2*3 { // each node's first 10 s, and the rest
		t.Errorf("aged %t, asked %t, checked %t, and %d profiles:\n%s", aged, asked, checked, len(written), out)
	}
}

// The benchmark fails by itself if a report is lost or a verdict differs from diagnose. Here it must also have looked.
func TestBenchChecksEveryWayOfSending(t *testing.T) {
	for _, way := range []string{
		"--per-message=1 --backfill=1m --fault=kill --fault-for=1s --chores",
		"--pack=20 --reconnect=50 --fault=kill-edge --fault-for=1s",
		"--json-reports --per-message=2 --tls=false",
	} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			path := filepath.Join(t.TempDir(), "result.json")
			small := strings.Fields("bench --participants=200 --tickets=120 --ramp=1s --warmup=5s --duration=5s --drain=2m")
			out, err := exec.CommandContext(t.Context(), binary(), slices.Concat(small, strings.Fields(way), []string{"--out", path})...).CombinedOutput()
			if err != nil {
				t.Fatalf("%v\n%s", err, out)
			}
			r, err := tally.ReadFiles([]string{path})
			check(t, err)
			if c := r.Checks; r.Reports.Acked < 1000 || c.Exported == 0 || c.Digests == 0 || c.Covered != r.Keynote.Acked || r.Figures().Tickets.Count != 10 {
				t.Errorf("too little was checked:\n%s", out)
			}
		})
	}
}

// The keynote is longer than one excerpt's evidence, and has other rooms beside it.
func TestBenchInPartsSavesItsFiguresFirstAndJudgesALargeKeynoteOnce(t *testing.T) {
	c := start(t, launch.Config{Nodes: 3})
	storm := strings.Fields("bench --storm --participants=300 --keynote=200 --tickets=150 --backfill=3m --ramp=2s --warmup=1s --duration=10s --slice=5s --drain=2m")
	// A part that comes up after the measured time has begun gives up, so they get long to start.
	storm = append(storm, "--cluster", c.Dir, fmt.Sprint("--start=", time.Now().Add(20*time.Second).Unix()))
	dir := t.TempDir()
	var parts sync.WaitGroup
	for part := range 2 {
		parts.Go(func() {
			path := filepath.Join(dir, fmt.Sprint(part))
			var progress strings.Builder
			cmd := exec.CommandContext(t.Context(), binary(), slices.Concat(storm, []string{fmt.Sprintf("--part=%d/2", part), "--out", path})...)
			cmd.Stderr = &progress
			out, err := cmd.Output()
			if err != nil {
				t.Errorf("part %d: %v\n%s%s", part, err, &progress, out)
				return
			}
			before, _, _ := strings.Cut(progress.String(), " checking, ")
			if !strings.Contains(before, "right at once") || strings.Contains(string(out), "before the checks") {
				t.Errorf("part %d's figures do not come first as unchecked, and then as checked:\n%s%s", part, &progress, out)
			}
			if r, err := tally.ReadFiles([]string{path}); err != nil || (r.Checks.Keynote > 0) != (part == 0) {
				t.Errorf("only part 0 should judge the keynote again, and part %d has: %v\n%s", part, err, out)
			}
		})
	}
	parts.Wait()
}
