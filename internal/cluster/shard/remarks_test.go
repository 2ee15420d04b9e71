package shard_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/report"
)

func TestRemarksAreKeptFromClusterVersion7(t *testing.T) {
	t.Parallel()
	disk, room := vfs.NewMem(), command.LaneName{Room: "room"}
	v := newVoting(disk, command.Settings{ClusterVersion: placement.VersionOfRelease4})
	remark := func() (dropped bool) {
		s := report.Session{ID: "tv", Participant: "u-tv", Remark: report.Remark{LeftReason: "removed", Measured: report.False}}
		v.entries = append(v.entries, command.Encode(command.KindAssign, &command.Assign{Room: room.Room, Sessions: []report.Session{s}, Now: v.now, LaneSize: 8192}))
		var result command.Result
		must(0, cborenc.Unmarshal(v.apply(v.entries[len(v.entries)-1]), &result))
		return result.RemarksDropped
	}
	check := func(when string, kept bool) {
		t.Helper()
		var export bytes.Buffer
		must(0, v.shard.Export(t.Context(), room, clock.Always, &export))
		span := clock.Span{From: start, To: v.now}
		answer := must(v.shard.Ask(room, &scan.Question{Coverage: &scan.CoverageQuestion{Ends: span, Reads: span}}))
		exported := strings.Contains(export.String(), `"left_reason":"removed","measured":false`)
		if owes := answer.Coverage.Owed > 0 || answer.Coverage.Awaited > 0; exported != kept || owes == kept {
			t.Errorf("%s: the coverage is %+v, and the export %s", when, answer.Coverage, &export)
		}
	}
	v.join(room.Room, "tv")
	if !remark() {
		t.Error("during an upgrade, the proposer is not told that the remark was dropped")
	}
	v.runTo(start + 5000)
	check("during an upgrade", false)

	v.do(command.Encode(command.KindSettings, &command.Settings{ClusterVersion: placement.VersionOfRelease5}))
	if remark() {
		t.Error("after it, the proposer is told that the remark was dropped")
	}
	v.join(room.Room, "tv") // which renews the token, and takes nothing back
	v.runTo(start + 10_000)
	check("after it", true)

	v.shard.WantSeal()
	v.runTo(start + 15_000)
	must(0, v.shard.Close())
	v.shard = open(disk, time.Hour)
	for i := int(v.shard.Durable()); i < len(v.entries); i++ {
		must(v.shard.Apply(uint64(i+1), v.entries[i]))
	}
	check("after a restart", true)
}
