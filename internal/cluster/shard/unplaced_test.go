package shard_test

import (
	"fmt"
	"testing"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/report"
)

// newcomerInACut has the viewer join as gateway a loses the nodes, which come to have some doubts 5 s later. It returns after a time.
func newcomerInACut(t *testing.T, doubts watermark.Doubts, seconds int) *oneViewer {
	v := newOneViewer(t, 20_000, 60_000)
	v.wait(1)
	delete(v.up, "a")
	v.wait(5)
	v.shards[0].do(command.KindDoubts, &doubts)
	v.wait(seconds)
	return v
}

// lateAfterTheCut has the viewer come out of its back-off, and deliver in several entries.
func (v *oneViewer) lateAfterTheCut() int {
	v.boot("a")
	v.shards[0].do(command.KindDoubts, &watermark.Doubts{})
	v.sealAndRestart(v.shards[0])
	v.wait(8)
	v.deliver("a", 1)
	v.wait(1)
	return v.lateAfterBacklog("a")
}

func TestANewcomerAtAGatewayThatHasLostTheNodesIsNotLate(t *testing.T) {
	if late := newcomerInACut(t, watermark.Doubts{CutOff: true}, 100).lateAfterTheCut(); late > 0 {
		t.Errorf("%d reports are late", late)
	}
}

// The gateway is dead, or the nodes cannot reach it. Neither shows that any client stays with it.
func TestANewcomerWhoseOnlyGatewayDoesNotAnswerIsNotLate(t *testing.T) {
	for _, doubts := range []watermark.Doubts{{}, {Hung: 1}} {
		if late := newcomerInACut(t, doubts, 100).lateAfterTheCut(); late > 0 {
			t.Errorf("with %+v, %d reports are late", doubts, late)
		}
	}
}

// everyFailure has what the nodes' knocks can find.
var everyFailure = []watermark.Doubts{{CutOff: true}, {Dead: true}, {Hung: 1}}

// The gateway had no client of this shard, whose log therefore shows nothing of its failure.
func TestANewcomerAtAFailedGatewayThatItsShardNeverHeardIsNotLate(t *testing.T) {
	for _, doubts := range everyFailure {
		v := newOneViewer(t, 20_000, 60_000)
		delete(v.up, "a")
		v.wait(5)
		v.shards[0].do(command.KindDoubts, &doubts)
		v.wait(100)
		if late := v.lateAfterTheCut(); late > 0 {
			t.Errorf("with %+v, %d reports are late", doubts, late)
		}
	}
}

// registeredAhead has the viewer registered two allowances before it joins. It is then the time of the join, at which gateway a fails.
// A lane that has not changed for an allowance is summed up, and that must not lose sight of the viewer behind a session that never came.
func registeredAhead(t *testing.T, doubts watermark.Doubts, connects bool) *oneViewer {
	v := newOneViewer(t, 20_000, 60_000)
	v.shards[0].do(command.KindReview, &command.Review{Lease: clock.Always.To, Start: []string{"fra-3"}})
	v.joined = v.now + 40_000
	v.at = v.register("room", report.Session{ID: "ahead", Participant: "u-2", JoinedAt: v.joined})
	if connects {
		v.connect("a")
	}
	v.wait(30)
	v.sealNow()
	v.restart(v.shards[0])
	v.wait(int(v.joined-v.now) / 1000)
	delete(v.up, "a")
	v.shards[0].do(command.KindDoubts, &doubts)
	return v
}

func TestANewcomerThatWasRegisteredLongAheadIsNotLateAtACutOffGateway(t *testing.T) {
	for _, doubts := range everyFailure {
		for _, connects := range []bool{false, true} {
			v := registeredAhead(t, doubts, connects)
			v.wait(60)
			if passed := evidence(v.shards[0].Shard, "fra-3").Watermark - v.joined; passed > 0 {
				t.Errorf("with %+v, the relay's watermark is %d ms past the join", doubts, passed)
			}
			if late := v.lateAfterTheCut(); late > 0 {
				t.Errorf("with %+v, and connected ahead: %t, %d reports are late", doubts, connects, late)
			}
		}
	}
}

// A further lane that is quiet comes to rest, and one frontier then stands for it.
func TestANewcomerThatWasRegisteredLongAheadHoldsItsRoomFromAFurtherLane(t *testing.T) {
	r := newRig(1, 2, start, 20_000, 1<<40)
	defer r.close()
	r.runTo(r.now + 60_000)
	joins := r.now + 90_000
	// The first lane has two who never come, and the second one more.
	for i, joined := range []int64{r.now, r.now, r.now, joins} {
		r.register("room", report.Session{ID: fmt.Sprint("s", i), Participant: fmt.Sprint("u-", i), JoinedAt: joined})
	}
	r.runTo(joins)
	r.shards[0].do(command.KindDoubts, &watermark.Doubts{Dead: true})
	r.runTo(joins + 60_000)
	if passed := r.watermarkOf("room") - joins; passed > 0 {
		t.Errorf("the watermark is %d ms past the join", passed)
	}
}

// Its client never comes. Until one that waits at the failed gateway delivers, it leaves the same log.
func TestAMissingGatewayAddsOneLapseToTheWaitForASessionThatNeverComes(t *testing.T) {
	for _, doubts := range everyFailure {
		for name, v := range map[string]*oneViewer{"as it joins": newcomerInACut(t, doubts, 0), "ahead": registeredAhead(t, doubts, false)} {
			var behind, relayBehind int64
			for range 200 {
				v.wait(1)
				behind = max(behind, v.now-max(v.watermarkOf("room"), v.joined))
				if name == "ahead" {
					relayBehind = max(relayBehind, v.now-evidence(v.shards[0].Shard, "fra-3").Watermark)
				}
			}
			// The relays' watermarks move once a second.
			if longest := watermark.LongestHold(20_000); behind < longest-1000 || behind > longest || relayBehind > longest+1000 {
				t.Errorf("registered %s and with %+v, the room fell %d ms behind and its relay %d, want %d", name, doubts, behind, relayBehind, longest)
			}
		}
	}
}

// A copy of release 4.0.0 would not wait, and the copies must agree.
func TestADeadGatewayHoldsNoNewcomerBeforeClusterVersion7(t *testing.T) {
	r := newRigAt(placement.VersionOfRelease4, 1, 8192, start, 20_000, 1<<40)
	defer r.close()
	r.runTo(r.now + 60_000)
	r.register("room", report.Session{ID: "s", Participant: "u-1", JoinedAt: r.now})
	r.shards[0].do(command.KindHeartbeat, &command.Heartbeat{Gateway: watermark.GatewayID("a", 2)})
	r.runTo(r.now + 60_000)
	if behind := r.now - r.watermarkOf("room"); behind != 25_000 {
		t.Errorf("the room is held for %d ms", behind)
	}
	dead := watermark.Doubts{Dead: true}
	if r.shards[0].LogTime().Understood(dead) == dead {
		t.Error("the leader would tell of a doubt that some copies drop")
	}
	served := r.watermarkOf("room")
	r.raiseTo(placement.LatestClusterVersion)
	r.runTo(r.now + 1000)
	if r.watermarkOf("room") < served || r.shards[0].LogTime().Understood(dead) != dead {
		t.Error("the upgrade has taken the watermark back, or has not begun the wait")
	}
}

func TestACutOffGatewayDelaysNoRoomWhoseSessionsHaveBeenHeardElsewhere(t *testing.T) {
	v := newcomerInACut(t, watermark.Doubts{CutOff: true}, 0)
	v.deliver("b", 1000)
	v.wait(40)
	if behind := v.now - v.watermarkOf("room"); behind != 25_000 {
		t.Errorf("a silent session holds its room for %d ms", behind)
	}
}

func TestNewcomersThatStayWithFailedGatewaysAreNotLateOnAnyCopy(t *testing.T) {
	t.Parallel()
	eachOfSeeds(t, (*modelSeeds+2)/3, modelAllowances, func(t *testing.T, seed uint64, allowance int64) {
		m := newModel(seed, allowance, cutOff, death)
		m.homebound = true
		m.runBesideACopy(t, seed)
	})
}
