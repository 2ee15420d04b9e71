package shard_test

import (
	"testing"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/report"
)

func TestARepeatTakesTheNamesThatAnEarlierReleasesRepeatLeft(t *testing.T) {
	r := weekLong(t, shard.AheadVersion-1)
	r.register("weekly", report.Session{ID: "ahead", Participant: "u-1", Name: "Ahead", JoinedAt: r.now + 60_000})
	renewed := report.Session{ID: "renewed", Participant: "u-3", Name: "Renewed", JoinedAt: r.now + 60_000}
	r.register("weekly", renewed)
	r.runTo(r.now + 1000)
	r.raiseTo(shard.AheadVersion - 1) // as the first entry of a restored log does
	repeat := &command.Erase{Lane: command.LaneName{Room: "weekly"}, Only: command.AllEarlier, Repeats: r.now}
	r.runTo(r.now + 1000)
	r.register("weekly", report.Session{ID: "later", Participant: "u-2", Name: "Later"})
	r.register("weekly", renewed)

	for _, step := range []struct {
		version  int
		repeated bool
		names    string
	}{
		{shard.AheadVersion - 1, false, "AheadLaterRenewed"},
		{shard.AheadVersion, false, "LaterRenewed"},
		{shard.AheadVersion, true, "LaterRenewed"},
	} {
		result, names := r.raiseTo(step.version).shards[0].do(command.KindErase, repeat), ""
		for _, m := range must(rigRoom{r, "weekly"}.Ask(t.Context(), &scan.Question{People: []string{"u-1", "u-2", "u-3"}})).People {
			names += m.Name
		}
		if result.Repeated != step.repeated || names != step.names {
			t.Errorf("%+v: repeated is %t, and the room has the names %q", step, result.Repeated, names)
		}
	}
}

// A backup is dated by its shard's last tick, and a session by its proposer's clock.
func TestARenewalCountsForASessionThatWasRegisteredJustBeforeTheBackup(t *testing.T) {
	r := weekLong(t, shard.AheadVersion)
	renewed := report.Session{ID: "renewed", Participant: "u-3", Name: "Renewed", JoinedAt: r.now + 60_000}
	r.shards[0].do(command.KindAssign, &command.Assign{Room: "weekly", Sessions: []report.Session{renewed}, Now: r.now + 100})
	r.raiseTo(shard.AheadVersion) // as the first entry of a restored log does
	r.runTo(r.now + 1000)
	repeat := &command.Erase{Lane: command.LaneName{Room: "weekly"}, Only: command.AllEarlier, Repeats: r.now}
	r.runTo(r.now + 1000)
	r.register("weekly", renewed)
	r.shards[0].do(command.KindErase, repeat)
	if people := must(rigRoom{r, "weekly"}.Ask(t.Context(), &scan.Question{People: []string{"u-3"}})).People; len(people) != 1 || people[0].Name != renewed.Name {
		t.Errorf("the room has %+v", people)
	}
}
