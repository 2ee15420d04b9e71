package shard_test

import (
	"slices"
	"testing"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/knownbug"
	"example.com/freezeframe/report"
)

// The client is silent for good, and its own gateway is well. A straggler at the hung gateways would leave the same log.
func TestHungGatewaysDelayNoRoomThatHasNoSessionOnThem(t *testing.T) {
	if knownbug.Expect(t, "ms further behind") {
		return
	}
	_, calm := afterSilence(120_000, 200_000, 0)
	if _, behind := afterSilence(120_000, 200_000, 2); behind > calm {
		t.Errorf("the room's watermark falls %d ms further behind", behind-calm)
	}
}

// silentInRelease3 returns a shard whose only session has been silent for some time since a report that named fra-3. The allowance is 20 s.
func silentInRelease3(silence int64) (r *rig, owedFrom int64) {
	r = newRigAt(lastOfRelease3, 1, 8192, start, 20_000, 1<<32)
	s := r.shards[0]
	s.do(command.KindReview, &command.Review{Lease: clock.Always.To, Start: []string{"fra-3", "ams-1"}})
	r.runTo(r.now + 40_000)
	opened := r.now
	at := r.register("another", report.Session{ID: "s", Participant: "a", JoinedAt: opened})
	r.runTo(opened + 1000)
	r.send(at, spoken(opened, 0, false, 0))
	r.runTo(r.now + silence)
	return r, opened + 1000
}

// relayLagAfterAnUpgrade returns how far a relay's watermark is behind the clock just after that shard's upgrade.
func relayLagAfterAnUpgrade(t *testing.T, relay string, silence int64) int64 {
	t.Helper()
	r, _ := silentInRelease3(silence)
	defer r.close()
	r.raiseTo(placement.LatestClusterVersion)
	return r.now - evidence(r.shards[0].Shard, relay).Watermark
}

// The earlier release let a silent session hold only the relay that it had last named, and no watermark may go back.
func TestASessionThatMovedUnheardBeforeAnUpgradeHoldsItsNewRelay(t *testing.T) {
	if knownbug.Expect(t, "has passed what the session owes") {
		return
	}
	if lag := relayLagAfterAnUpgrade(t, "ams-1", 15_000); lag < 15_000 {
		t.Errorf("the relay's watermark is %d ms behind, and so has passed what the session owes", lag)
	}
}

func TestASessionThatWasSilentForLongBeforeAnUpgradeStillHoldsItsRelay(t *testing.T) {
	for _, silence := range []int64{15_000, 30_000, 100_000, 400_000} {
		if lag := relayLagAfterAnUpgrade(t, "fra-3", silence); lag < min(silence, 20_000) {
			t.Errorf("after %d ms of silence the relay's watermark is only %d ms behind", silence, lag)
		}
	}
}

// The one copy that is left of another shard has fallen behind, and nobody has asked the relay's owner about that time before.
func TestAnOwnerGivesSettledVotesThoughAnotherShardHasNoUsableCopy(t *testing.T) {
	if knownbug.Expect(t, "the votes have a gap") {
		return
	}
	m := newOwnersModel(t, 1, 4, map[string]int{})
	m.startRelay("r1")
	m.runTo(start + 200_000)
	own := m.ownerOf("r1")
	m.all[slices.IndexFunc(m.all, func(s *modelShard) bool { return s != own })].down = true
	if got := must(m.keepers[0].Answer(t.Context(), questionOn("r1", false, 0), own.Board())); got.Gap != nil {
		t.Errorf("the votes have a gap: %v", got.Gap)
	}
}
