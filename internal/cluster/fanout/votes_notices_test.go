package fanout

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/notice"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/storage/history"
	"example.com/freezeframe/report"
)

// Its answer would have late reports refused in a rolling restart, though the other copies can tell the owners.
func TestAStoppingNodeDoesNotSayThatOwnersAreOutOfReach(t *testing.T) {
	const now, home = 1_799_093_520_000, 1
	replica, err := shard.Open(home, "/shard", shard.Options{History: history.Options{FS: vfs.NewMem()}, SealEvery: time.Hour, Now: time.Now, Windows: shard.NewWindowCache(1 << 20)})
	if err != nil {
		t.Fatal(err)
	}
	defer replica.Close()
	for i, entry := range [][]byte{
		command.Encode(command.KindSettings, &command.Settings{
			ClusterVersion: placement.LatestClusterVersion, MapVersion: 1, Lateness: 1000, Retention: 1 << 32, LaneSize: 8, FoundingShards: 2, Shards: 2, RoomShards: 2,
		}),
		command.Encode(command.KindAssign, &command.Assign{Room: "room", Sessions: []report.Session{{ID: "s", Participant: "u", JoinedAt: now}}, Now: now, LaneSize: 8}),
		command.Encode(command.KindErase, &command.Erase{Lane: command.LaneName{Room: "room"}, Begin: true, Now: now}),
		command.Encode(command.KindErase, &command.Erase{Lane: command.LaneName{Room: "room"}, Now: now}),
	} {
		if _, err := replica.Apply(uint64(i+1), entry); err != nil {
			t.Fatal(err)
		}
	}
	peers, err := rpc.NewClient(rpc.ClientConfig{Secrets: []string{"a secret that is long enough for a cluster"}})
	if err != nil || !replica.OwesNotices() {
		t.Fatal("the set-up has nothing to tell:", err)
	}
	cluster := dispatch.New(dispatch.Config{Peers: peers})
	if err := errors.Join(cluster.Close(), peers.Close()); err != nil {
		t.Fatal(err)
	}
	if untold, err := New(cluster, peers, 0, time.Now).announceForPeer(t.Context(), replica, notice.AllOwners); !apierr.Is(err, apierr.Unavailable) {
		t.Errorf("got %b, %v", untold, err)
	}
}
