package shard_test

import (
	"slices"
	"testing"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/report"
)

// The client is silent for good, and its own gateway is well. A straggler at the hung gateways would leave the same log.
func TestEachHungGatewayDelaysARoomThatIsOwedAReportByOneMargin(t *testing.T) {
	const allowance = 120_000
	for hung := range 3 {
		want := allowance + max(1, int64(hung))*watermark.Margin(allowance)
		if _, behind := afterSilence(allowance, 200_000, hung); behind > want || behind < want-modelStep {
			t.Errorf("beside %d hung gateways the room's watermark falls %d ms behind, want %d", hung, behind, want)
		}
	}
}

// silentInRelease3 returns a shard whose only session has been silent for some time since a report that named fra-3. The allowance is 20 s.
func silentInRelease3(silence int64) (r *rig, at command.Address, owedFrom int64) {
	r = newRigAt(lastOfRelease3, 1, 8192, start, 20_000, 1<<32)
	s := r.shards[0]
	s.do(command.KindReview, &command.Review{Lease: clock.Always.To, Start: []string{"fra-3", "ams-1"}})
	r.runTo(r.now + 40_000)
	opened := r.now
	at = r.register("another", report.Session{ID: "s", Participant: "a", JoinedAt: opened})
	r.runTo(opened + 1000)
	r.send(at, spoken(opened, 0, false, 0))
	r.runTo(r.now + silence)
	return r, at, opened + 1000
}

// relayLagAfterAnUpgrade returns how far a relay's watermark is behind the clock just after that shard's upgrade.
func relayLagAfterAnUpgrade(t *testing.T, relay string, silence int64) int64 {
	t.Helper()
	r, _, _ := silentInRelease3(silence)
	defer r.close()
	r.raiseTo(placement.LatestClusterVersion)
	return r.now - evidence(r.shards[0].Shard, relay).Watermark
}

func TestASessionThatWasSilentForLongBeforeAnUpgradeStillHoldsItsRelay(t *testing.T) {
	for _, silence := range []int64{15_000, 30_000, 100_000, 400_000} {
		if lag := relayLagAfterAnUpgrade(t, "fra-3", silence); lag < min(silence, 20_000) {
			t.Errorf("after %d ms of silence the relay's watermark is only %d ms behind", silence, lag)
		}
	}
}

// The one copy that is left of another shard has fallen behind, and nobody has asked the relay's owner about that time before.
// That shard may have voted either way, as TestTheShardsThatAreLeftCannotTellHowALostShardVoted shows.
func TestAnOwnerNamesTheGapForAsLongAsAShardWithVotesHasNoUsableCopy(t *testing.T) {
	m := newOwnersModel(t, 1, 4, map[string]int{})
	m.startRelay("r1")
	m.runTo(start + 200_000)
	own := m.ownerOf("r1")
	other := m.all[slices.IndexFunc(m.all, func(s *modelShard) bool { return s != own })]
	for _, other.down = range []bool{true, false} {
		if got := must(m.keepers[0].Answer(t.Context(), questionOn("r1", false, 0), own.Board())); (got.Gap != nil) != other.down {
			t.Errorf("the shard is down: %t, and the votes' gap is %v", other.down, got.Gap)
		}
		m.runTo(m.now + 10_000)
	}
}
