package shard_test

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/report"
)

func sendersFault(at, end int64) command.Judged {
	i := incident.Incident{ID: "i", Blame: verdict.Blame{Side: verdict.Sender, Culprit: "u-1"}, Room: "a", Start: start, End: end, Compared: 9}
	return command.Judged{Case: incident.Case{Subject: incident.Subject{Room: "a"}, Slice: start / incident.SliceMs}, At: at, Incidents: []incident.Incident{i}}
}

func TestAWebhookHearsOfAnIncidentsLaterEnd(t *testing.T) {
	const want = "[incident.opened 15000 incident.ended 15000 incident.opened 55000 incident.ended 55000]"
	v := newVoting(vfs.NewMem(), command.Settings{ClusterVersion: placement.LatestClusterVersion})
	defer v.shard.Close()
	v.join("a", "s")
	for _, lasted := range []int64{15_000, 16_000, 55_000, 55_000, 54_000} {
		v.judge(sendersFault(start, start+lasted))
	}
	var told []any
	for _, e := range must(v.shard.Pulse(&shard.PulseQuestion{Work: true})).Events {
		told = append(told, e.Type, e.Incident.End-start)
	}
	if got := fmt.Sprint(told); got != want {
		t.Errorf("told %s, want %s", got, want)
	}
}

func TestARoomTakesNoJudgementFromBeforeItsIDWasErased(t *testing.T) {
	v := newVoting(vfs.NewMem(), command.Settings{ClusterVersion: placement.LatestClusterVersion})
	defer v.shard.Close()
	v.join("a", "s")
	before := v.shard.LogTime().Now
	v.do(command.Encode(command.KindErase, &command.Erase{Lane: command.LaneName{Room: "a"}}))
	v.now += 1000
	v.do(command.Encode(command.KindTick, &watermark.Tick{Now: v.now, Lateness: 20_000, Retention: 3_600_000}))
	v.do(command.Encode(command.KindAssign, &command.Assign{Room: "a", Sessions: []report.Session{{ID: "next", Participant: "next", JoinedAt: start}}, Now: v.now, LaneSize: 100, Reload: before + 1}))

	stale := sendersFault(before, start+9000)
	stale.Closed = true
	v.judge(stale)
	pulse := must(v.shard.Pulse(&shard.PulseQuestion{Work: true}))
	if listed := v.pages(incident.Filter{Span: clock.Always}); len(listed) != 0 || len(pulse.Events) != 0 || len(pulse.Suspects) != 1 {
		t.Errorf("%d incidents are listed, %d events wait, and %d slices are to be judged again", len(listed), len(pulse.Events), len(pulse.Suspects))
	}
	v.judge(sendersFault(v.now, start+9000))
	if listed := v.pages(incident.Filter{Span: clock.Always}); len(listed) != 1 {
		t.Errorf("after a later judgement, %d incidents are listed", len(listed))
	}
}

// A log of release 5.0.0 must be applied as it was then.
func TestAFinalIncidentThatIsJudgedOtherwiseIsRevisedFromRelease6On(t *testing.T) {
	for version, want := range map[int]verdict.Status{placement.VersionOfRelease5: verdict.Final, placement.VersionOfRelease6: verdict.Revised} {
		v := newVoting(vfs.NewMem(), command.Settings{ClusterVersion: version})
		defer v.shard.Close()
		v.join("a", "s")
		for _, lasted := range []int64{9000, 11_000} {
			judged := sendersFault(start, start+lasted)
			judged.Closed, judged.Incidents[0].Status = true, verdict.Final
			v.judge(judged)
		}
		if listed := v.pages(incident.Filter{Span: clock.Always}); len(listed) != 1 || listed[0].Status != want {
			t.Errorf("at version %d, the incidents are %+v", version, listed)
		}
	}
}
