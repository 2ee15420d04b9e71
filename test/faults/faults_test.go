package main

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/freezeframe/test/faults/check"
	"example.com/freezeframe/test/faults/rig"
)

func TestPromisesHoldThroughFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("takes about 100 s")
	}
	dir, err := os.MkdirTemp("", "freezeframe-faults-")
	if err != nil {
		t.Fatal(err)
	}
	result, err := run{dir: dir, seed: 1, panel: true, progress: t.Output(), schedule: []string{
		rig.Calm, "isolate", "clock", "power-all", "corrupt-log", "stale-majority", "corrupt-history", "fsync-fails-all", "wipe", "outage-paused", "overlap", "backup",
	}}.execute(context.Background())
	if err != nil {
		t.Fatalf("%v; the evidence is in %s", err, dir)
	}
	result.Print(t.Output())
	if len(result.Broken) > 0 {
		t.Fatalf("a promise was broken; the evidence is in %s", dir)
	}
	for _, p := range []check.Promise{
		check.Durable, check.Once, check.Whole, check.FinalStands, check.SameAsOffline, check.Monotonic, check.NotEarly, check.RightTime,
		check.UpToDate, check.Timelines, check.OtherRooms, check.Clients, check.Understood, check.Erased, check.Expires, check.Restores, check.Held,
	} {
		if result.Checked[p] == 0 {
			t.Errorf("the run never put %s to the test", p)
		}
	}
	if result.Counts[check.Observed] == 0 {
		t.Error("no verdict with observations was held against a replay")
	}
	if err := os.RemoveAll(dir); err != nil {
		t.Error(err)
	}
}

// The mutants take minutes to run, but a change that leaves one behind shows at once.
func TestMutantsFitTheSource(t *testing.T) {
	patched := maps.Clone(mutants)
	patched["the hook for slow-apply"] = mutant{patch: rig.ApplyHook}
	patched["the brief assignments of the drill large-brief"] = mutant{patch: rig.BriefAssignments}
	patched["the small panel"] = mutant{patch: rig.SmallPanel}
	for name, m := range patched {
		source, err := os.ReadFile(filepath.Join("..", "..", m.patch.File))
		if n := strings.Count(string(source), m.patch.Old); err != nil || n != 1 {
			t.Errorf("%s: %s holds %q %d times (%v); move the patch in mutants.go with the code", name, m.patch.File, m.patch.Old, n, err)
		}
	}
}
