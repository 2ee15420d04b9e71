package shard_test

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/incidentstore"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/knownbug"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/report"
)

// savedByRelease4 returns a cluster that has just been upgraded, one of its rooms from before, and a recording of them all.
func savedByRelease4(t *testing.T, edit func(*report.Report)) (*rig, *pastRoom, *offline.Rooms) {
	r := newRigAt(placement.LeastClusterVersion, 1, 8, start, 20_000, 1<<32)
	t.Cleanup(r.close)
	recorded := offline.New(offline.Options{})
	var last *pastRoom
	for i := range 12 {
		last = r.enter(fmt.Sprint("room-", i), start-600_000, false, false, false)
		r.deliver(last, 0, pastSeconds, edit)
		r.exportTo(t, recorded, last.id)
	}
	return r.raiseTo(placement.VersionOfRelease5), last, recorded
}

func neverConnects(one *report.Report) {
	one.Sent, one.Received, one.RTT, one.Connection = nil, nil, 0, report.Failed
}

func diagnosed(t *testing.T, recorded *offline.Rooms, m *pastRoom) *verdict.Verdict {
	v := must(recorded.Service().Verdict(t.Context(), m.id, "u-1", clock.Span{From: m.opened + 30_000, To: m.opened + 60_000}, query.Options{}))
	if v.Rule != "relay-unreachable" {
		t.Fatalf("the set-up gives %q", v.Sentence)
	}
	return v
}

func TestARelayThatNobodyReachedBeforeTheUpgradeIsNamedAfterIt(t *testing.T) {
	r, m, recorded := savedByRelease4(t, neverConnects)
	s, want := r.shards[0], diagnosed(t, recorded, m)
	r.verdictOn(t, m) // so that the relay's watermark passes
	s.recount(t, 5)
	r.checkpointNow()
	r.restart(s)
	s.recount(t, math.MaxInt)
	if got := r.verdictOn(t, m); got.Digest != want.Digest || got.Status != verdict.Revised {
		t.Errorf("the shard says %q, and diagnose %q", got.Sentence, want.Sentence)
	}
	suspects := must(s.Pulse(&shard.PulseQuestion{Work: true})).Suspects
	if !slices.ContainsFunc(suspects, func(c incidentstore.Suspect) bool { return c.Case.Relay == want.Culprit }) {
		t.Error("nothing has the relay's incident judged")
	}
}

func TestTheUpgradeAddsNoVoteToRoomsThatHaveTheirs(t *testing.T) {
	r, m, _ := savedByRelease4(t, nil)
	want := []relayvote.Want{{Relay: "fra-3", Seconds: relayvote.SecondsOver(clock.Span{From: m.opened, To: start})}}
	votes := func() int {
		return reportsIn(must(r.shards[0].Votes(&shard.VotesQuestion{Wants: want, FoundingShards: 1})).Evidence[0].Tallies)
	}
	before := votes()
	r.shards[0].recount(t, math.MaxInt)
	if after := votes(); before == 0 || after != before {
		t.Errorf("%d votes have become %d", before, after)
	}
}

func (r *rig) LacksVotesUntil(context.Context) (until int64) {
	for _, s := range r.shards {
		until = max(until, s.LacksVotesUntil())
	}
	return until
}

func TestNoFinalLacksTheVotesThatTheUpgradeHasYetToAdd(t *testing.T) {
	r, m, recorded := savedByRelease4(t, neverConnects)
	s, want, service := r.shards[0], diagnosed(t, recorded, m), r.service()
	for steps := 0; r.LacksVotesUntil(t.Context()) != 0; steps++ {
		for range 3 { // a question that is repeated may not be judged again
			r.runTo(r.now + 1000)
			got := must(service.Verdict(t.Context(), m.id, "u-1", clock.Span{From: m.opened + 30_000, To: m.opened + 60_000}, query.Options{}))
			if got.Status != verdict.Provisional || steps > 20 {
				t.Fatalf("after %d steps the shard says %q, and diagnose %q", steps, got.Sentence, want.Sentence)
			}
		}
		s.recount(t, 1)
	}
	if got := r.verdictOn(t, m); got.Digest != want.Digest || got.Status == verdict.Provisional {
		t.Errorf("in the end the shard says %q, and diagnose %q", got.Sentence, want.Sentence)
	}
}

// Their own votes were counted, but not those of the others who came then.
func TestSomebodyWhoListsTracksAndNeverConnectedWaitsForThoseVotesToo(t *testing.T) {
	r, _, _ := savedByRelease4(t, neverConnects)
	m := r.enter("with tracks", start-600_000, make([]bool, 6)...)
	others := &pastRoom{opened: m.opened, hit: m.hit, at: slices.Delete(slices.Clone(m.at), 1, 2)}
	r.deliver(others, 0, pastSeconds, func(one *report.Report) { one.Relay = "ams-1" })
	r.deliver(&pastRoom{opened: m.opened, hit: m.hit, at: m.at[1:2]}, 0, pastSeconds, func(one *report.Report) {
		neverConnects(one)
		one.Received = []report.Received{{Track: "mic", From: "u-0", Kind: report.Audio, Packets: report.N(0)}}
	})
	r.verdictOn(t, m) // which starts the relay's watermark
	if got := r.verdictOn(t, m); got.Status != verdict.Provisional {
		t.Errorf("got %q", got.Sentence)
	}
}

func TestNoOtherVerdictWaitsForTheVotesThatTheUpgradeAdds(t *testing.T) {
	r, connected, _ := savedByRelease4(t, nil)
	r.runTo(r.now + 400_000)
	later := r.enter("later", r.now-180_000, false, false, false)
	r.deliver(later, 0, pastSeconds, neverConnects)
	r.verdictOn(t, later) // which starts the relay's watermark
	for _, m := range []*pastRoom{connected, later} {
		if got := r.verdictOn(t, m); got.Status == verdict.Provisional || r.LacksVotesUntil(t.Context()) == 0 {
			t.Errorf("%s: %q", m.id, got.Sentence)
		}
	}
}

func TestTheUpgradeLeavesOneVoteASecondToASessionThatReportedMoreOften(t *testing.T) {
	if knownbug.Expect(t, "votes, and diagnose") {
		return
	}
	r, m, recorded := savedByRelease4(t, func(one *report.Report) {
		one.Dur, one.T = report.N(500), one.T-500*one.Seq
	})
	r.shards[0].recount(t, math.MaxInt)
	wants := []relayvote.Want{{Relay: "fra-3", Seconds: relayvote.SecondsOver(clock.Span{From: m.opened, To: start})}}
	got := reportsIn(must(r.shards[0].Votes(&shard.VotesQuestion{Wants: wants, FoundingShards: 1})).Evidence[0].Tallies)
	if want := reportsIn(must(recorded.Votes(t.Context(), &query.VotesQuestion{Wants: wants})).Evidence[0].Tallies); got != want {
		t.Errorf("the shard has %d votes, and diagnose %d", got, want)
	}
}
