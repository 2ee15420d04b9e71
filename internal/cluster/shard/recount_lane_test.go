package shard_test

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/diagnosis/cohort"
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/votes"
	"example.com/freezeframe/report"
)

const providersOpened = start - 600_000

// providers has rooms of one speaker each. Those on the network AS0 have no connection for 8 s.
func providers(t *testing.T, version int) (*rig, []*pastRoom) {
	r := newRigAt(version, 1, 8, start, 20_000, 1<<32)
	t.Cleanup(r.close)
	var rooms []*pastRoom
	for i := range 12 {
		tags := report.NewTags(map[string]string{"network": fmt.Sprint("AS", i%2)})
		at := r.register(fmt.Sprint("room-", i), report.Session{ID: "s-0", Participant: "u-0", JoinedAt: providersOpened, Tags: tags})
		rooms = append(rooms, &pastRoom{opened: providersOpened, hit: []bool{false}})
		rooms[i].at = append(rooms[i].at, at)
	}
	return r, rooms
}

func (r *rig) deliverProviders(rooms []*pastRoom, from, to int) {
	for i, m := range rooms {
		r.deliver(m, from, to, func(one *report.Report) {
			if i%2 == 0 && one.Seq >= 40 && one.Seq < 48 {
				one.Connection = report.Disconnected
			}
		})
	}
}

func (r *rig) sendersCourse() cohort.Course {
	scope := cohort.Scope{Seconds: relayvote.SecondsOver(clock.Span{From: providersOpened + 30_000, To: providersOpened + 60_000})}
	return must(r.shards[0].Cohorts(&cohort.Question{Scope: scope, Senders: true, Courses: []cohort.ID{cohort.IDOf("network", "AS0")}})).Answer.Courses[0]
}

// The version rises in the middle of the fault, so that half of its reports leave their marks as they are saved.
func TestTheUpgradeAddsEachMarkThatRelease4LeftOutOnce(t *testing.T) {
	fresh, rooms := providers(t, placement.LatestClusterVersion)
	fresh.deliverProviders(rooms, 0, pastSeconds)
	want := fresh.sendersCourse()

	r, rooms := providers(t, placement.VersionOfRelease4)
	s := r.shards[0]
	r.deliverProviders(rooms, 0, 44)
	r.raiseTo(placement.VersionOfRelease5).deliverProviders(rooms, 44, pastSeconds)
	s.recount(t, math.MaxInt)
	if got := r.sendersCourse(); reflect.DeepEqual(got, want) || slices.Max(want.Troubled) == 0 {
		t.Fatalf("while a node of 5.0.0 may serve, the marks are %v of %v", got, want)
	}
	r.checkpointNow()
	r.raiseTo(placement.VersionOfRelease6)
	if s.LacksVotes(clock.Always).Any {
		t.Error("verdicts wait again for votes that have been corrected")
	}
	s.recount(t, math.MaxInt)
	for range 2 { // with the marks in memory, and in history
		if got := r.sendersCourse(); !reflect.DeepEqual(got, want) {
			t.Errorf("the marks are %v, want %v", got, want)
		}
		r.checkpointNow()
		r.restart(s)
	}
}

func TestNewRulesSeekTheFaultsOfCohortsAgain(t *testing.T) {
	r, rooms := providers(t, placement.VersionOfRelease5)
	r.deliverProviders(rooms, 0, pastSeconds)
	commands := must(r.raiseTo(placement.VersionOfRelease6).shards[0].NextRecounts(t.Context()))
	for len(commands) > 0 && commands[0].Lane == 0 {
		r.shards[0].recount(t, 1)
		commands = must(r.shards[0].NextRecounts(t.Context()))
	}
	if len(commands) != 1 || !slices.ContainsFunc(commands[0].Troubles, func(k votes.TroubleKey) bool { return k.Relay == incident.Cohorts.Relay }) {
		t.Errorf("the first lane gives %+v", commands)
	}
}

func TestTheUpgradeMakesNoPageForEachOfAViewersScatteredReports(t *testing.T) {
	const reports, apartMs = 3000, 672_000
	r := newRigAt(placement.VersionOfRelease5, 1, 8, start, 20_000, 1<<32)
	t.Cleanup(r.close)
	at := r.enter("odd", start, false).at[0]
	for seq := range reports {
		r.send(at, spoken(start+int64(seq)*apartMs, seq, false, 0))
	}
	s := r.raiseTo(placement.VersionOfRelease6).shards[0]
	for must(s.NextRecounts(t.Context()))[0].Lane == 0 {
		s.recount(t, 1)
	}
	if made := testing.AllocsPerRun(1, func() { must(s.NextRecounts(t.Context())) }); made > reports/2 {
		t.Errorf("reading %d reports took %.0f allocations", reports, made)
	}
}
