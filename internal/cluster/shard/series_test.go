package shard_test

import (
	"testing"

	"github.com/google/go-cmp/cmp"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/cborenc"
)

func TestAViewersReportsAreKeptOnceTheyAreAskedForAgain(t *testing.T) {
	r := newRig(1, 8192, start, 120_000, 1<<32)
	defer r.close()
	const seconds = 40
	opened, s := r.meet("room", "", seconds, "u-0", "u-1"), r.shards[0]
	r.sealAndRestart(s)
	q := &scan.Question{Accounts: &scan.AccountsQuestion{Participants: []string{"u-1"}, Ends: clock.Span{From: opened, To: r.now}}}
	var kept []int
	var answers [][]byte
	for range 3 {
		answers = append(answers, cborenc.Marshal(must(s.Ask(command.LaneName{Room: "room"}, q))))
		kept = append(kept, s.SeriesBytes())
	}
	if kept[0] > 512 || kept[1] < 64*seconds || kept[2] != kept[1] {
		t.Errorf("after each question, %v bytes are kept", kept)
	}
	if diff := cmp.Diff(answers[0], answers[2]); diff != "" {
		t.Error(diff)
	}
}
