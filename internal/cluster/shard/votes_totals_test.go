package shard_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/report"
)

// A relay that nobody has asked about takes past rooms in time. But a control may have been final without them, so there they are late.
func TestTotalsAreThoseOfDiagnoseAndKeepWhatAFinalControlRead(t *testing.T) {
	v, recorded := newVoting(vfs.NewMem(), command.Settings{ClusterVersion: placement.LatestClusterVersion}), offline.New(offline.Options{})
	defer func() { must(0, v.shard.Close()) }()
	attend := func(room, relay string, person int) {
		session := fmt.Sprint(room, "-", person)
		at := v.join(room, session)
		for seq := range int64(40) {
			r := heard(seq, relay, 20*int((seq/10+int64(person))%3/2))
			v.do(reports(at, r))
			must(0, recorded.AddReport(room, session, r))
		}
	}
	totalsOf := func(tallies []relayvote.Tally) []relayvote.Tally { return relayvote.AddUp(tallies, votedSeconds) }
	diagnosed := func() []relayvote.Tally {
		wants := []relayvote.Want{{Relay: relayvote.AllRelays, Seconds: votedSeconds}}
		return totalsOf(must(recorded.Votes(t.Context(), &query.VotesQuestion{Wants: wants})).Evidence[0].Tallies)
	}
	v.runTo(start + 40_000)
	for person := range 12 {
		attend(fmt.Sprint("room-", person%4), fmt.Sprint("r", person%2), person)
	}
	controlOf := func(relay string) relayvote.Evidence {
		want := relayvote.Want{Relay: relayvote.AllRelays, About: relay, Seconds: votedSeconds}
		return must(v.shard.Votes(&shard.VotesQuestion{Wants: []relayvote.Want{want}, FoundingShards: 1})).Evidence[0]
	}
	v.startRelays(relayvote.AllRelays, "r0")
	v.runTo(start + 120_000)
	first := controlOf("r0")
	if len(first.Tallies) != 2 || first.Watermark < start+60_000 || !reflect.DeepEqual(totalsOf(first.Tallies), diagnosed()) {
		t.Fatalf("want a total for each relay, behind the watermark and equal to %v, got %v", diagnosed(), first)
	}
	attend("room-0", "r0", 13)
	attend("past", "new", 14)
	for _, when := range []string{"in memory", "sealed"} {
		now := controlOf("r0").Tallies
		if !reflect.DeepEqual(totalsOf(now), diagnosed()) {
			t.Errorf("%s: the totals are %v, and those of diagnose %v", when, totalsOf(now), diagnosed())
		}
		if then := totalsOf(slices.DeleteFunc(now, isLate)); !reflect.DeepEqual(then, totalsOf(first.Tallies)) {
			t.Errorf("%s: without the late reports the totals are %v, and were %v", when, then, totalsOf(first.Tallies))
		}
		if own := evidence(v.shard, "new").Tallies; reportsIn(only(own, inTime)) != 40 || slices.ContainsFunc(own, func(t relayvote.Tally) bool { return t.Erased }) {
			t.Errorf("%s: the new relay's own votes are %v", when, own)
		}
		if late := only(controlOf("new").Tallies, isLate); len(late) != 1 {
			t.Errorf("%s: nobody has asked about the new relay, so only the session on r0 is late for its control, but got %v", when, late)
		}
		v.seal(v.now + 500)
	}
}

// Whether a past room is late for a control depends only on whether that relay's watermark had passed when its reports came.
// It does not depend on when the room was registered, nor on whether it has been erased since.
func TestAPastRoomIsLateForTheControlsThatMayHaveBeenFinal(t *testing.T) {
	r := newRig(1, 8192, start+200_000, 20_000, 1<<32)
	defer r.close()
	s := r.shards[0]
	at := r.register("past", report.Session{ID: "s", Participant: "u-2", Role: report.Viewer, JoinedAt: start})
	r.runTo(r.now + 30_000)
	s.do(command.KindStartRelays, &command.StartRelays{Relays: []string{"asked before"}})
	r.send(at, heard(0, "new", 20))
	s.do(command.KindStartRelays, &command.StartRelays{Relays: []string{"asked after"}})
	expect := func(when string) {
		t.Helper()
		for relay, late := range map[string]int{"asked before": 1, "asked after": 0, "never asked": 0} {
			want := relayvote.Want{Relay: relayvote.AllRelays, About: relay, Seconds: votedSeconds}
			got := must(r.Votes(t.Context(), &query.VotesQuestion{Wants: []relayvote.Want{want}})).Evidence[0].Tallies
			if len(got) != 1 || len(only(got, isLate)) != late {
				t.Errorf("%s: the control of the relay %q reads %v, want one tally of which %d is late", when, relay, got, late)
			}
		}
	}
	expect("in memory")
	r.erase("past")
	expect("erased")
	s.WantSeal()
	r.runTo(r.now + 500)
	s.WaitForSeal()
	r.restart(s)
	expect("sealed")
	r.runTo(r.now + 3_700_000)
	expect("once all watermarks have started")
}

// In each room only the second lane was hit. Taken lane by lane, or both rooms as one, they would weigh otherwise.
func TestErasedRoomsOfSeveralLanesLeaveTheTotalsAsTheyFirstStood(t *testing.T) {
	r := newRig(3, 4, start, 20_000, 1<<32)
	defer r.close()
	opened, rooms := r.now-600_000, []string{"large", "larger"}
	for _, room := range rooms {
		r.deliver(r.enter(room, opened, false, false, false, false, true, true), 0, pastSeconds, nil)
	}
	want := relayvote.Want{Relay: relayvote.AllRelays, About: "ams-1", Seconds: relayvote.Seconds{First: opened / 1000, Next: opened/1000 + pastSeconds}}
	totals := func() []relayvote.Tally {
		got := must(r.Votes(t.Context(), &query.VotesQuestion{Wants: []relayvote.Want{want}})).Evidence[0]
		got.JoinErasedPieces()
		return relayvote.AddUp(got.Tallies, want.Seconds)
	}
	first := totals()
	for _, room := range rooms {
		r.erase(room)
		if got := totals(); len(got) == 0 || !reflect.DeepEqual(got, first) {
			t.Errorf("with the marks of %q, the totals are %v, and were %v", room, got, first)
		}
	}
}

// Totals that were kept must follow seals, stragglers whose rooms are partly sealed, and questions on parts of a page.
func TestKeptTotalsAreThoseOfDiagnoseAsReportsComeAndAreSealed(t *testing.T) {
	const people, seconds = 24, 70
	v, recorded := newVoting(vfs.NewMem(), command.Settings{ClusterVersion: placement.LatestClusterVersion}), offline.New(offline.Options{})
	defer func() { must(0, v.shard.Close()) }()
	v.runTo(start + seconds*1000)
	dice := rand.New(rand.NewPCG(63, 1))
	var sends []func()
	for person := range people {
		room, session, relay := fmt.Sprint("room-", person%8), fmt.Sprint("s-", person), fmt.Sprint("r", dice.IntN(3))
		at, seq := v.join(room, session), int64(0)
		sends = append(sends, func() {
			for next := min(seconds, seq+dice.Int64N(30)); seq < next; seq++ {
				r := heard(seq, relay, 20*(dice.IntN(5)/4))
				v.do(reports(at, r))
				must(0, recorded.AddReport(room, session, r))
			}
		})
	}
	for step := range 150 {
		sends[dice.IntN(people)]()
		if step%25 == 12 {
			v.seal(v.now + 500)
		}
		first := start/1000 + dice.Int64N(seconds)
		wants := []relayvote.Want{{Relay: relayvote.AllRelays, Seconds: relayvote.Seconds{First: first, Next: first + dice.Int64N(seconds)}}}
		got := must(v.shard.Votes(&shard.VotesQuestion{Wants: wants, FoundingShards: 1})).Evidence[0].Tallies
		want := must(recorded.Votes(t.Context(), &query.VotesQuestion{Wants: wants})).Evidence[0].Tallies
		if got, want := relayvote.AddUp(got, wants[0].Seconds), relayvote.AddUp(want, wants[0].Seconds); !reflect.DeepEqual(got, want) {
			t.Fatalf("at step %d, the totals of %v are %v, and those of diagnose %v", step, wants[0].Seconds, got, want)
		}
		wants[0].About = fmt.Sprint("r", step%3)
		got = must(v.shard.Votes(&shard.VotesQuestion{Wants: wants, Pooled: true, FoundingShards: 1})).Evidence[0].Tallies
		if len(got) > 2 || !reflect.DeepEqual(ownAndRest(got, wants[0]), ownAndRest(want, wants[0])) {
			t.Fatalf("at step %d, the pooled totals of %v are %v, and all those of diagnose %v", step, wants[0], got, want)
		}
	}
}

// ownAndRest returns all that a chronic relay's control reads.
func ownAndRest(tallies []relayvote.Tally, want relayvote.Want) []relayvote.Tally {
	totals := relayvote.AddUp(tallies, want.Seconds)
	for i := range totals {
		if totals[i].Room != relayvote.TotalID(want.About) {
			totals[i].Room = relayvote.RoomID{0xff}
		}
	}
	return relayvote.Sum(totals, want.Seconds)
}

// A room that was whole when its sealed totals were kept must not count twice once it has a second lane, nor at all once it is erased.
func TestKeptTotalsFollowARoomThatGrowsAndIsErased(t *testing.T) {
	r := newRig(1, 4, start, 20_000, 1<<32)
	defer r.close()
	s := r.shards[0]
	want := relayvote.Want{Relay: relayvote.AllRelays, Seconds: votedSeconds}
	weight := func() (sum int) {
		got := must(s.Votes(&shard.VotesQuestion{Wants: []relayvote.Want{want}, FoundingShards: 1})).Evidence[0].Tallies
		for _, total := range relayvote.AddUp(relayvote.WithoutErased(got), want.Seconds) {
			sum += total.Total()
		}
		return sum
	}
	attend := func(room string, people ...int) {
		for _, person := range people {
			at := r.register(room, report.Session{ID: fmt.Sprint("s", person), Participant: fmt.Sprint("u-", person), Role: report.Viewer, JoinedAt: start})
			r.send(at, heard(0, "r", 0))
		}
	}
	attend("growing", 1, 2, 3, 4)
	attend("erased", 1)
	s.WantSeal()
	r.runTo(r.now + 500)
	s.WaitForSeal()
	ofTwo := weight()
	attend("growing", 5)
	if got := weight(); got != ofTwo || got == 0 {
		t.Errorf("with a second lane the rooms weigh %d, and weighed %d", got, ofTwo)
	}
	r.erase("erased")
	if got := weight(); got != ofTwo/2 {
		t.Errorf("one room weighs %d, and two weighed %d", got, ofTwo)
	}
}

// At the peak, each of 12 shards has about this many rooms, on 300 relays or each on its own. The monitor reads 90 s at a time.
func BenchmarkTotals(b *testing.B) {
	const rooms, seconds = 4000, 90
	for _, relays := range []int{300, rooms} {
		for _, sealedSeconds := range []int64{0, 70, seconds} {
			b.Run(fmt.Sprint(relays, " relays/", sealedSeconds, " s sealed"), func(b *testing.B) {
				v := newVoting(vfs.NewMem(), command.Settings{ClusterVersion: placement.LatestClusterVersion})
				defer func() { must(0, v.shard.Close()) }()
				v.runTo(start + seconds*1000)
				var places []command.Address
				for room := range rooms {
					places = append(places, v.join(fmt.Sprint("room-", room), "s"))
				}
				for seq := range int64(seconds) {
					for _, room := range rand.New(rand.NewPCG(1, 1)).Perm(rooms) {
						v.do(reports(places[room], heard(seq, fmt.Sprint("r", room%relays), 0)))
					}
					if seq+1 == sealedSeconds {
						v.seal(v.now + 500)
					}
				}
				want := relayvote.Want{Relay: relayvote.AllRelays, About: "r0", Seconds: relayvote.Seconds{First: start / 1000, Next: start/1000 + seconds}}
				for name, pooled := range map[string]bool{"all": false, "pooled": true} {
					b.Run(name, func(b *testing.B) {
						for b.Loop() {
							must(v.shard.Votes(&shard.VotesQuestion{Wants: []relayvote.Want{want}, Pooled: pooled, FoundingShards: 1}))
						}
					})
				}
			})
		}
	}
}

func TestLateAndErasedControlsJudgeARelaysIncidentAgain(t *testing.T) {
	twoOfThreeLose := func(person, second int) int { return lostDuring(40, 48, false)(person%3, second) }
	roomsOn := func(relays ...string) (all []arrival, rooms []string) {
		for _, relay := range relays {
			for i := range 4 {
				rooms = append(rooms, fmt.Sprint(relay, "/", i))
				all = append(all, lecture{rooms[len(rooms)-1], relay, sliceStart, 4, 70, twoOfThreeLose}.arrivals()...)
			}
		}
		return all, rooms
	}
	afterTheFact(t, func(w *watched) {
		own, _ := roomsOn("fra-3")
		w.play(own)
		w.expect("with one relay", "fra-3")
		elsewhere, rooms := roomsOn("ams-1", "lon-2")
		w.play(elsewhere)
		w.expect("with the same on two more")
		for _, room := range rooms {
			w.eraseRoom(room)
		}
		w.expect("without those again", "fra-3")
	})
}
