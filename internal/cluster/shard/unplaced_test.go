package shard_test

import (
	"testing"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/lib/knownbug"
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
	if knownbug.Expect(t, "reports are late") {
		return
	}
	for _, doubts := range []watermark.Doubts{{}, {Hung: 1}} {
		if late := newcomerInACut(t, doubts, 100).lateAfterTheCut(); late > 0 {
			t.Errorf("with %+v, %d reports are late", doubts, late)
		}
	}
}

// A lane that has not changed for an allowance is summed up on the shard's own clock.
func TestANewcomerThatWasRegisteredLongAheadIsNotLateAtACutOffGateway(t *testing.T) {
	if knownbug.Expect(t, "reports are late") {
		return
	}
	v := newOneViewer(t, 20_000, 60_000)
	v.joined = v.now + 40_000
	v.at = v.register("room", report.Session{ID: "ahead", Participant: "u-2", JoinedAt: v.joined})
	v.wait(40)
	delete(v.up, "a")
	v.shards[0].do(command.KindDoubts, &watermark.Doubts{CutOff: true})
	v.wait(60)
	if late := v.lateAfterTheCut(); late > 0 {
		t.Errorf("%d reports are late", late)
	}
}

// Its client never comes. One that waits at that gateway would leave the same log.
func TestACutOffGatewayDelaysNoRoomWithASessionThatNeverComes(t *testing.T) {
	if knownbug.Expect(t, "ms further behind") {
		return
	}
	calm, cut := newcomerInACut(t, watermark.Doubts{}, 100), newcomerInACut(t, watermark.Doubts{CutOff: true}, 100)
	if behind := calm.watermarkOf("room") - cut.watermarkOf("room"); behind > 0 {
		t.Errorf("the room's watermark falls %d ms further behind", behind)
	}
}

func TestACutOffGatewayAddsOneLapseToTheWaitForASessionThatNeverComes(t *testing.T) {
	v := newcomerInACut(t, watermark.Doubts{CutOff: true}, 0)
	var behind int64
	for range 200 {
		v.wait(1)
		behind = max(behind, v.now-max(v.watermarkOf("room"), v.joined))
	}
	if longest := watermark.LongestHold(20_000); behind < longest-1000 || behind > longest {
		t.Errorf("the room fell %d ms behind, want %d", behind, longest)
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

func TestNewcomersThatStayWithCutOffGatewaysAreNotLateOnAnyCopy(t *testing.T) {
	t.Parallel()
	eachOfSeeds(t, (*modelSeeds+2)/3, modelAllowances, func(t *testing.T, seed uint64, allowance int64) {
		m := newModel(seed, allowance, cutOff)
		m.homebound = true
		m.runBesideACopy(t, seed)
	})
}
