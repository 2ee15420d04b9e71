package shard_test

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/go-cmp/cmp"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/storage/history"
)

// Release 2.0.0 wrote the shard. In its room, 139 viewers lose u-0 for eight seconds, and one more sends 2,000 healthy reports on them.
func TestOverlappingReportsHideNoOutageInWindowsOfReleaseTwo(t *testing.T) {
	snapshot := must(os.Open("testdata/overlapped-2.0.0.snapshot"))
	defer snapshot.Close()
	r := &rig{now: start + 70_000, cache: shard.NewWindowCache(64 << 20), shards: []*rigShard{{disk: vfs.NewMem()}}}
	must(0, history.Options{FS: r.shards[0].disk}.Restore("/shard", snapshot))
	r.open(r.shards[0])
	defer r.close()
	recorded := offline.New(offline.Options{})
	r.exportTo(t, recorded, "7731")
	span := clock.Span{From: start + 30_000, To: start + 60_000}
	got := must(r.service().Verdict(t.Context(), "7731", "u-0", span, query.Options{}))
	if want := must(recorded.Service().Verdict(t.Context(), "7731", "u-0", span, query.Options{})); got.Side == verdict.None || got.Digest != want.Digest {
		t.Errorf("the shard says %q, and diagnose %q", got.Sentence, want.Sentence)
	}
	for _, step := range []int64{1, 10} {
		q := &scan.Question{Windows: &window.Query{Grids: []window.Grid{{Span: span, StepSeconds: step}}}}
		seriesIn := func(rooms query.Rooms) []window.Series {
			return must(must(rooms.Open(t.Context(), "7731")).Ask(t.Context(), q)).Windows.Grids[0].Series()
		}
		if diff := cmp.Diff(seriesIn(recorded), seriesIn(r)); diff != "" {
			t.Errorf("in steps of %d s:\n%s", step, diff)
		}
	}
}
