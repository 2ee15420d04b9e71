package shard_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/incidentstore"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/report"
)

// savedByRelease4 returns a cluster that has just been upgraded, one of its rooms from before, and a recording of them all.
func savedByRelease4(t *testing.T, edit func(*report.Report)) (*rig, *pastRoom, *offline.Rooms) {
	r := newRigAt(placement.VersionOfRelease4, 1, 8, start, 20_000, 1<<32)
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

func (r *rig) LacksVotes(_ context.Context, span clock.Span) (lacks bool) {
	for _, s := range r.shards {
		lack := s.LacksVotes(span)
		if lack.Unwanted {
			s.do(command.KindStartRelays, &command.StartRelays{OldVotes: span})
		}
		lacks = lacks || lack.InSpan
	}
	return lacks
}

// settledVerdict has the shard take steps until a verdict is no longer provisional, and returns how many that took.
func (r *rig) settledVerdict(t *testing.T, m *pastRoom, between func()) (v *verdict.Verdict, steps int) {
	for service := r.service(); steps < 100; steps++ {
		for range 3 { // a question that is repeated may not be judged again
			r.runTo(r.now + 1000)
			v = must(service.Verdict(t.Context(), m.id, "u-1", clock.Span{From: m.opened + 30_000, To: m.opened + 60_000}, query.Options{}))
			if v.Status != verdict.Provisional {
				return v, steps
			}
		}
		r.shards[0].recount(t, 1)
		between()
	}
	t.Fatalf("it stays at %q", v.Sentence)
	return nil, 0
}

func TestNoFinalLacksTheVotesThatTheUpgradeHasYetToAdd(t *testing.T) {
	r, m, recorded := savedByRelease4(t, neverConnects)
	got, _ := r.settledVerdict(t, m, func() {
		r.checkpointNow()
		r.restart(r.shards[0])
	})
	if want := diagnosed(t, recorded, m); got.Digest != want.Digest {
		t.Errorf("the shard says %q, and diagnose %q", got.Sentence, want.Sentence)
	}
}

// The rooms of an earlier hour stand for the days of history that the pass would read first.
func TestSomebodyWhoNeverConnectedWaitsOnlyForTheVotesOfTheirOwnMinutes(t *testing.T) {
	const older, alike = 40, 12
	r := newRigAt(placement.VersionOfRelease4, 1, 8, start, 20_000, 1<<32)
	t.Cleanup(r.close)
	recorded := offline.New(offline.Options{})
	var m *pastRoom
	for i := range older + alike {
		opened := int64(start - 600_000)
		if i < older {
			opened -= 3_600_000
		}
		m = r.enter(fmt.Sprint("room-", i), opened, false, false, false)
		r.deliver(m, 0, pastSeconds, neverConnects)
		r.exportTo(t, recorded, m.id)
	}
	r = r.raiseTo(placement.VersionOfRelease5)
	s, want := r.shards[0], diagnosed(t, recorded, m)
	r.checkpointNow()
	r.restart(s)

	got, steps := r.settledVerdict(t, m, func() {})
	if got.Digest != want.Digest || steps > alike+1 || !s.LacksVotes(clock.Always).InSpan {
		t.Errorf("after %d steps the shard says %q, and diagnose %q", steps, got.Sentence, want.Sentence)
	}
	s.recount(t, math.MaxInt)
	if got := r.verdictOn(t, m); got.Digest != want.Digest || got.Status == verdict.Provisional || s.LacksVotes(clock.Always).Any {
		t.Errorf("after the whole pass it says %q", got.Sentence)
	}
	expectVotesAsDiagnosed(t, r, recorded, clock.Span{From: start - 2*3_600_000, To: start})
}

// expectVotesAsDiagnosed compares the rooms' votes on their relay, and the totals.
func expectVotesAsDiagnosed(t *testing.T, r *rig, recorded query.Relays, span clock.Span) {
	t.Helper()
	seconds := relayvote.SecondsOver(span)
	for relay, sum := range map[string]func([]relayvote.Tally, relayvote.Seconds) []relayvote.Tally{"fra-3": relayvote.Sum, relayvote.AllRelays: relayvote.AddUp} {
		q := &query.VotesQuestion{Wants: []relayvote.Want{{Relay: relay, About: "fra-3", Seconds: seconds}}}
		got, want := sum(must(r.Votes(t.Context(), q)).Evidence[0].Tallies, seconds), sum(must(recorded.Votes(t.Context(), q)).Evidence[0].Tallies, seconds)
		if len(want) == 0 || !reflect.DeepEqual(got, want) {
			t.Errorf("on %q the shard has %d votes, and diagnose %d", relay, reportsIn(got), reportsIn(want))
		}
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
		if got := r.verdictOn(t, m); got.Status == verdict.Provisional || !r.shards[0].LacksVotes(clock.Always).Any {
			t.Errorf("%s: %q", m.id, got.Sentence)
		}
	}
}

func TestTheUpgradeLeavesOneVoteASecondToASessionThatReportedMoreOften(t *testing.T) {
	for name, wasFinal := range map[string]bool{"in time": false, "behind the watermark": true} {
		t.Run(name, func(t *testing.T) {
			r, m, recorded := savedByRelease4(t, func(one *report.Report) {
				one.Dur, one.T = report.N(500), one.T-500*one.Seq
			})
			s, span := r.shards[0], clock.Span{From: m.opened - 60_000, To: start}
			if wasFinal {
				s.do(command.KindStartRelays, &command.StartRelays{Relays: []string{"fra-3"}})
				r.runTo(r.now + 400_000)
			}
			r.checkpointNow()
			s.recount(t, math.MaxInt)
			for range 2 { // with the corrections in memory, and in history
				expectVotesAsDiagnosed(t, r, recorded, span)
				r.checkpointNow()
				r.restart(s)
			}
			tallies := must(r.Votes(t.Context(), &query.VotesQuestion{Wants: []relayvote.Want{{Relay: "fra-3", Seconds: relayvote.SecondsOver(span)}}})).Evidence[0].Tallies
			// Of 24 listeners' 70 reports, half were too many.
			if late := reportsIn(slices.DeleteFunc(tallies, inTime)); wasFinal && late != 24*pastSeconds/2 || !wasFinal && late != 0 {
				t.Errorf("%d votes are late", late)
			}

			exported := offline.New(offline.Options{})
			r.exportTo(t, exported, m.id)
			var evidence bytes.Buffer
			must(0, r.service().ExportEvidence(t.Context(), m.id, func(w io.Writer) error {
				return s.Export(t.Context(), rigLane(m.id, must(s.Room(m.id)), 0), clock.Always, w)
			}, &evidence))
			must(0, exported.Load(t.Context(), "evidence", &evidence))
			expectVotesAsDiagnosed(t, r, exported, span)
		})
	}
}

// Release 4.0.0 gave a vote to a report that covers no second's middle. Taking it back leaves the seal a block with no votes.
func TestAShardSealsThoughTheUpgradeHasTakenBackAllItsVotes(t *testing.T) {
	r := newRigAt(placement.VersionOfRelease4, 1, 8, start, 20_000, 1<<32)
	t.Cleanup(r.close)
	m := r.enter("glimpse", start/1000*1000-60_000, false, false)
	r.deliver(m, 0, 1, func(one *report.Report) { one.Dur, one.T = report.N(300), one.T-700 })
	s := r.raiseTo(placement.VersionOfRelease5).shards[0]
	s.recount(t, math.MaxInt)

	s.WaitForSeal()
	before := s.Durable()
	s.WantSeal()
	r.runTo(r.now + 500)
	for s.Durable() == before {
		if faults := s.Faults(); len(faults) > 0 {
			t.Fatal(faults)
		}
		time.Sleep(time.Millisecond)
	}
}
