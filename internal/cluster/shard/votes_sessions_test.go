package shard_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/report"
)

// Copies of release 4.0.0 apply the same log until the cluster version rises, and must count the same until then.
func TestVotesCountSessionsFromClusterVersion7(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	v := newVoting(disk, command.Settings{ClusterVersion: placement.VersionOfRelease4})
	eager, unconnected := v.join("room", "eager"), v.join("room", "unconnected")
	play := func(from, to int64) {
		for second := from; second < to; second++ {
			v.runTo(start + (second+1)*1000)
			for half := range int64(2) {
				r := heard(second, "r", 0)
				r.Seq, r.Dur, r.T = 2*second+half, report.N(500), r.T-500+500*half
				r.Clock = []report.Exchange{{Sent: r.T - 20, Server: r.T - 10, Received: r.T}}
				v.do(reports(eager, r))
			}
			r := heard(second, "r", 0)
			r.Received, r.Connection = nil, report.Failed
			v.do(reports(unconnected, r))
		}
	}
	play(0, 10)
	v.do(command.Encode(command.KindSettings, &command.Settings{ClusterVersion: placement.VersionOfRelease5}))
	play(10, 20)
	// A copy that starts again knows from its state how to count.
	v.shard.WantSeal()
	play(20, 25)
	must(0, v.shard.Close())
	v.shard = open(disk, time.Hour)
	for i := int(v.shard.Durable()); i < len(v.entries); i++ {
		must(v.shard.Apply(uint64(i+1), v.entries[i]))
	}
	play(25, 30)

	counts := only(evidence(v.shard, "r").Tallies, inTime)[0].Counts[start/1000-votedSeconds.First:]
	for second, got := range counts[:30] {
		want := relayvote.Counts{relayvote.Fine: 1, relayvote.Dark: 1}
		if second < 10 {
			want = relayvote.Counts{relayvote.Fine: 2}
		}
		if got != want {
			t.Errorf("second %d has the votes %v, want %v", second, got, want)
		}
	}
}
