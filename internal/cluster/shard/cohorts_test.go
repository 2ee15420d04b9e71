package shard_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/cohort"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/report"
)

// One copy never seals. The other seals and restarts now and then, so that its lanes shed those who have left.
func TestCohortsAreThoseOfDiagnoseWheneverACopySeals(t *testing.T) {
	rng, disk := rand.New(rand.NewPCG(1, 5)), vfs.NewMem()
	steady, recorded := newVoting(vfs.NewMem(), command.Settings{ClusterVersion: placement.LatestClusterVersion}), offline.New(offline.Options{})
	shaky, applied := open(disk, time.Hour), 0
	roomOf := func(i int) string { return fmt.Sprint("room-", i%5) }
	var addresses []command.Address
	for i := range 60 {
		s := report.Session{ID: fmt.Sprint(i), Participant: fmt.Sprint("u-", i), JoinedAt: start, Tags: report.NewTags(map[string]string{"network": fmt.Sprint("AS", i%3)})}
		steady.entries = append(steady.entries, command.Encode(command.KindAssign, &command.Assign{Room: roomOf(i), Sessions: []report.Session{s}, Now: steady.now, LaneSize: 8192}))
		addresses = append(addresses, steady.assign(roomOf(i), steady.now, s)[0].Address)
		must(0, recorded.AddSession(roomOf(i), &s))
	}
	for seq := range int64(130) {
		steady.runTo(start + (seq+1)*1000)
		for i, at := range addresses {
			r, leaves := heard(seq, "r1", 0), i < 15
			if i%3 == 0 && seq >= 100 && seq < 110 {
				r = heard(seq, "r1", 20)
			}
			r.Last = report.FlagIf(leaves && seq == 10)
			if leaves && seq > 10 {
				continue
			}
			for range 1 + rng.IntN(2) {
				steady.do(reports(at, r))
			}
			must(0, recorded.AddReport(roomOf(i), fmt.Sprint(i), r))
		}
		if rng.IntN(6) == 0 {
			shaky.WantSeal()
		}
		if rng.IntN(20) == 0 {
			must(0, shaky.Close())
			shaky = open(disk, time.Hour)
			applied = int(shaky.Durable())
		}
		for ; applied < len(steady.entries); applied++ {
			must(shaky.Apply(uint64(applied+1), steady.entries[applied]))
		}
	}
	scope := cohort.Scope{Seconds: relayvote.Seconds{First: start/1000 + 80, Next: start/1000 + 125}}
	want := must(recorded.FindCohorts(t.Context(), query.CohortsQuestion{Scope: scope}))
	if len(want.Faults) != 1 || want.Faults[0].Value != "AS0" || want.Faults[0].Affected != 15 || want.Faults[0].Compared != 15 {
		t.Fatalf("diagnose finds %+v", want)
	}
	for _, s := range []*shard.Shard{steady.shard, shaky} {
		got := must(cohort.Find(scope, func(q *cohort.Question) (*cohort.Answer, error) { return must(s.Cohorts(q)).Answer, nil }))
		if !reflect.DeepEqual(got, want) {
			t.Errorf("a copy finds %+v, and diagnose %+v", got, want)
		}
		must(0, s.Close())
	}
}

func TestKeptDigestsOfMarksForgetAnErasedRoom(t *testing.T) {
	r := newRig(1, 8192, start, 20_000, 1<<32)
	defer r.close()
	s := r.shards[0]
	for _, room := range []string{"kept", "erased"} {
		tags := report.NewTags(map[string]string{"network": "AS1"})
		at := r.register(room, report.Session{ID: "s", Participant: "u", Role: report.Viewer, JoinedAt: start, Tags: tags})
		for seq := range int64(10) {
			r.send(at, heard(seq, "r", 20))
		}
	}
	s.WantSeal()
	r.runTo(r.now + 500)
	s.WaitForSeal()
	troubled := func() int {
		return must(s.Cohorts(&cohort.Question{Scope: cohort.Scope{Seconds: relayvote.Seconds{First: start / 1000, Next: start/1000 + 20}}})).Answer.Troubled[cohort.IDOf("network", "AS1")]
	}
	before := troubled()
	r.erase("erased")
	if after := troubled(); before != 2 || after != 1 {
		t.Errorf("%d members were in trouble before the erasure, and %d after it", before, after)
	}
}
