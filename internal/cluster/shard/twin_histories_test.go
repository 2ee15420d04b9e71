package shard_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/report"
)

// Each test here runs two histories that leave the service in the very same state, though the promises ask
// opposite things of it in the two. journal/right-before-quick.md says which side was chosen.

func wantSameLog(t *testing.T, a, b [][]byte) {
	t.Helper()
	if !slices.EqualFunc(a, b, bytes.Equal) {
		t.Error("the logs differ, so the two histories can be told apart")
	}
}

// The straggler must not be late, and the crashed client's room must not be delayed.
func TestAStragglerAtHungGatewaysIsTheTwinOfACrashedClient(t *testing.T) {
	const allowance, wait = 120_000, 22_000
	run := func(hung int, returns bool) (log [][]byte, held bool, triedInVain int) {
		m := newModel(0, allowance)
		defer m.close()
		c := m.clients[0]
		silent := clock.Span{From: c.session.JoinedAt + 20_000, To: c.session.JoinedAt + 20_000 + allowance}
		m.clients, c.stalls, c.crashes, c.ends = m.clients[:1], []clock.Span{silent}, true, silent.From
		if returns {
			c.ends = silent.To + 2*wait
		}
		for m.now < silent.To-ownMargin {
			m.step()
		}
		for _, g := range m.gateways[:hung] {
			g.fault, g.since, g.until = hang, m.now, clock.Always.To
		}
		c.gateway, c.firstGateway = nil, 0
		for m.now < silent.To+wait-modelStep {
			m.step()
		}
		return m.shards[0].log, m.watermarkOf(c.room) <= silent.From, len(c.inVain)
	}
	straggler, held, tried := run(2, true)
	crashed, _, _ := run(2, false)
	wantSameLog(t, straggler, crashed)
	if _, heldWithNoFault, _ := run(0, false); tried != 2 || !held || heldWithNoFault {
		t.Errorf("the straggler tried %d hung gateways; its room is held: %t, and with no fault: %t", tried, held, heldWithNoFault)
	}
}

// Forty reports without exchanges are dated five minutes before their session joined. They may be those of a past stay
// that was registered without joined_at, which means now. A verdict on that time must then read them as soon as they
// are acknowledged, and say that they are late. Only a later report can show that the clock was slow instead.
func TestASlowClocksBareBacklogIsTheTwinOfOneThatIsLate(t *testing.T) {
	const age, bare = 5 * 60_000, 40
	run := func(slowBy int64) (log [][]byte, late int) {
		r := newRig(1, 8, start, 120_000, oneDay)
		defer r.close()
		r.meet("room", "earlier", 60, "u-0")
		dated := r.now
		r.runTo(dated + age)
		at := r.register("room", report.Session{ID: "anna", Participant: "u-1", JoinedAt: r.now})
		r.runTo(r.now + (bare+1)*1000)
		for seq := range bare {
			one := spoken(dated+slowBy, seq, false, 0)
			one.T, one.Clock = one.T-slowBy, nil
			r.send(at, one)
		}
		return r.shards[0].log, strings.Count(strings.Join(r.lines("room"), ""), `"late":true`)
	}
	trulyLate, late := run(0)
	timely, _ := run(age)
	wantSameLog(t, trulyLate, timely)
	if late != bare {
		t.Errorf("only %d of the reports that came five minutes after their time are late", late)
	}
}

// The earlier release has passed the session's reports before it stops, and they are late if it runs on. All that the
// upgrade can do without taking that watermark back is to hold it there for the rest of the allowance.
func TestTheUpgradeHoldsTheRelayOfASessionThatMovedUnheardWhereItFoundIt(t *testing.T) {
	r, at, owedFrom := silentInRelease3(15_000)
	defer r.close()
	served := evidence(r.shards[0].Shard, "ams-1").Watermark
	if served <= owedFrom {
		t.Fatal("the earlier release has not passed what the session owes")
	}
	r.raiseTo(placement.LatestClusterVersion)
	r.runTo(owedFrom + 20_000)
	if moved := evidence(r.shards[0].Shard, "ams-1").Watermark - served; moved != 0 {
		t.Errorf("the watermark has moved by %d ms", moved)
	}
	// Only now does it show that the session has moved. What it sends from behind that watermark must count as late, and the rest not.
	for seq := 1; seq < 20; seq++ {
		one := spoken(owedFrom-1000, seq, false, 0)
		one.Relay = "ams-1"
		r.send(at, one)
	}
	r.runTo(r.now + 1000)
	tallies := evidence(r.shards[0].Shard, "ams-1").Tallies
	for _, tally := range tallies {
		if tally.Late != relayvote.Settled(tally.First, served) || tally.Late != relayvote.Settled(tally.Seconds().Next-1, served) {
			t.Errorf("with a watermark of %d, the votes on %v are late: %t", served, tally.Seconds(), tally.Late)
		}
	}
	if !slices.ContainsFunc(tallies, func(t relayvote.Tally) bool { return t.Late }) {
		t.Error("no vote is late, so no final would be revised")
	}
}

// A call on the lost shard either heard the relay well or lost most of it. A final must count that vote.
func TestTheShardsThatAreLeftCannotTellHowALostShardVoted(t *testing.T) {
	run := func(lostPackets int) (left [][]byte, votes []byte) {
		m := newOwnersModel(t, 1, 4, map[string]int{})
		m.startRelay("r1")
		own := m.ownerOf("r1")
		c := m.callers[slices.IndexFunc(m.callers, func(c *caller) bool { return c.at.Shard != own.id })]
		m.runTo(start + 10_000)
		for seq := range int64(10) {
			m.send(c.at, heard(seq, "r1", lostPackets))
		}
		m.runTo(start + 200_000)
		for _, s := range m.all {
			if s.id != c.at.Shard {
				left = append(left, s.log...)
			}
		}
		return left, cborenc.Marshal(must(m.keepers[0].Answer(t.Context(), questionOn("r1", false, 0), own.Board())).Evidence)
	}
	afterHealth, healthy := run(0)
	afterLoss, hit := run(40)
	wantSameLog(t, afterHealth, afterLoss)
	if bytes.Equal(healthy, hit) {
		t.Error("the votes are the same, so one answer would do for both")
	}
}
