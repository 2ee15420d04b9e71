package shard_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/panel"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/internal/lib/knownbug"
	"example.com/freezeframe/report"
)

// rollBack keeps so many entries of a shard's log, and begins an era. It takes and returns the length of the log at the start of each.
func (r *rig) rollBack(s *rigShard, entries int, eras []int) []int {
	kept := s.log[:entries]
	must(0, s.Close())
	s.disk, s.log = vfs.NewMem(), nil
	r.open(s)
	for i := range eras {
		eras[i] = min(eras[i], entries)
	}
	eras = append(eras, entries)
	for era, length := range eras {
		for _, entry := range kept[len(s.log):length] {
			s.apply(entry)
		}
		s.NextEntry(uint64(length+1), uint64(era+1))
	}
	return eras
}

// reclaim does what a shard's leader does at the start of an era, with the shards that it can reach. It returns the lanes that were disowned.
func (r *rig) reclaim(t *testing.T, home *rigShard, reached ...*rigShard) (disowned []command.FurtherLane) {
	var lanes []command.FurtherLane
	for _, s := range reached {
		lanes = append(lanes, must(s.Holdings(t.Context(), &shard.HoldingsQuestion{For: home.id, Since: home.Era().LostFrom - 1, Until: home.Era().LostUntil})).Lanes...)
	}
	slices.SortFunc(lanes, func(a, b command.FurtherLane) int { return a.Name.Number - b.Name.Number })
	early := len(reached) < len(r.shards)
	for _, lane := range lanes {
		s := r.shards[lane.Shard]
		if home.do(command.KindReclaim, &command.Reclaim{FurtherLane: lane, Sessions: must(s.SessionHashes(lane.Name)), Early: early}).Outdated && !early {
			s.do(command.KindDisown, &lane.Name)
			disowned = append(disowned, lane)
		}
	}
	home.do(command.KindMended, &command.Mended{Era: home.Era().Number, Reclaimed: !early, Release: true, Now: r.now})
	return disowned
}

// seat registers a session of "room" wherever its home says.
func (r *rig) seat(one report.Session) command.Address {
	home := r.shardOf("room", 0)
	got := home.do(command.KindAssign, &command.Assign{Room: "room", Sessions: []report.Session{one}, Now: r.now, PanelFrom: 60})
	if got.Room.Runs == nil {
		got.Room.Runs = []command.Run{{Shard: home.id, Among: len(r.shards)}}
	}
	number := got.Places[0].Number
	if panel.Has(one.ID, one.Role) && !got.Room.MayHavePanel(number) {
		panic(fmt.Sprintf("%s is of the panel, whose questions leave out its lane %d", one.ID, number))
	}
	if number == 0 {
		return got.Places[0].Address
	}
	further := &command.Register{Lane: got.Room.Lane("room", number), Sessions: []report.Session{one}, Now: r.now, Floor: got.Room.Watermark}
	return r.shards[got.Room.ShardOf(number)].do(command.KindRegister, further).Places[0].Address
}

func (r *rig) inquire(at command.Address) command.Status {
	outcome, _, err := command.NextOutcome(r.shards[at.Shard].apply(command.AppendPart(command.NewReports(nil), &command.Part{Address: at})))
	return must(outcome, err).Status
}

// A room fills, with a panel if it gets large. Again and again its home goes back to some earlier entry.
func TestAHomeThatWentBackKeepsEachSessionOfTheOtherShardsInItsPlace(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 0))
		r := newRig(2+rng.IntN(4), 1+rng.IntN(6), start, 20_000, shortRetention)
		home, seats := r.shardOf("room", 0), map[report.Session]command.Address{}
		var all []report.Session
		earliest := len(home.log)
		var eras []int
		for range 3 {
			for range rng.IntN(30) {
				one := report.Session{ID: fmt.Sprint("s-", len(all)), Participant: "u", Role: []report.Role{report.Viewer, report.Viewer, report.Speaker}[rng.IntN(3)], JoinedAt: r.now}
				seats[one] = r.seat(one)
				all = append(all, one)
				r.runTo(r.now + 500*rng.Int64N(2))
			}
			eras = r.rollBack(home, earliest+rng.IntN(len(home.log)-earliest+1), eras)
			r.runTo(r.now + 1000)
			if disowned := r.reclaim(t, home, r.shards...); len(disowned) > 0 {
				t.Fatalf("seed %d: %+v are given up", seed, disowned)
			}
			rng.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
			for _, one := range all {
				was, status := seats[one], r.inquire(seats[one])
				seats[one] = r.seat(one)
				if stays := status == command.Told; stays && seats[one] != was || !stays && (status != command.LostSession || was.Shard != home.id) {
					t.Fatalf("seed %d: %s was at %+v, where it gets status %d, and is now at %+v", seed, one.ID, was, status, seats[one])
				}
			}
		}
		r.close()
	}
}

// waits reports whether the home of "room" has a registration tried again later. Otherwise it has taken it.
func (r *rig) waits(one report.Session) bool {
	var result command.Result
	assign := &command.Assign{Room: "room", Sessions: []report.Session{one}, Now: r.now, PanelFrom: 60}
	must(0, cborenc.Unmarshal(r.shardOf("room", 0).apply(command.Encode(command.KindAssign, assign)), &result))
	return result.Refusal != nil && result.Refusal.Code == apierr.Unavailable
}

// The vouch is false, and some shards are down for a while. Meanwhile the backend renews all tokens, and people join.
func TestTheLanesOfAnUnheardShardAreNeitherGivenUpNorDoubled(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		rng := rand.New(rand.NewPCG(seed, 1))
		r := newRig(3+rng.IntN(3), 1+rng.IntN(6), start, 20_000, shortRetention)
		home, seats := r.shardOf("room", 0), map[report.Session]command.Address{}
		earliest := len(home.log)
		var all []report.Session
		for i := range 5 + rng.IntN(40) {
			all = append(all, report.Session{ID: fmt.Sprint("s-", i), Participant: "u", JoinedAt: r.now * rng.Int64N(2)})
			seats[all[i]] = r.seat(all[i])
		}
		r.rollBack(home, earliest+rng.IntN(2)*rng.IntN(len(all)), nil)
		r.runTo(r.now + 1000)
		if !r.waits(all[0]) || home.Withheld() == nil {
			t.Fatalf("seed %d: the shard serves before it has asked the others", seed)
		}
		down := r.shardOf("room", 1+rng.IntN(len(r.shards)-1))
		disowned := r.reclaim(t, home, slices.DeleteFunc(slices.Clone(r.shards), func(s *rigShard) bool { return s == down || s != home && rng.IntN(3) == 0 })...)
		r.runTo(r.now + 10_000)
		renewed := map[report.Session]command.Address{}
		newcomers := []report.Session{{ID: "new-1", Participant: "u", JoinedAt: r.now}, {ID: "new-2", Participant: "u", JoinedAt: r.now}}
		for _, one := range slices.Backward(slices.Concat(newcomers, all)) {
			if !r.waits(one) {
				renewed[one] = r.seat(one)
			}
		}
		if disowned = append(disowned, r.reclaim(t, home, r.shards...)...); len(disowned) > 0 {
			t.Fatalf("seed %d: %+v are given up", seed, disowned)
		}
		for _, places := range []map[report.Session]command.Address{seats, renewed} {
			for _, one := range slices.Concat(newcomers, all) {
				if was, had := places[one]; had && r.inquire(was) == command.Told && r.seat(one) != was {
					t.Fatalf("seed %d: %s is both at %+v and at %+v", seed, one.ID, was, r.seat(one))
				}
			}
		}
		r.close()
	}
}

func TestOnlyWhatAnUnheardShardMayHaveWaitsForIt(t *testing.T) {
	t.Parallel()
	r := newRig(3, 2, start, 20_000, shortRetention)
	defer r.close()
	home, host := r.shardOf("room", 0), report.Session{ID: "host", Participant: "u", JoinedAt: r.now}
	r.seat(host)
	entries := len(home.log)
	r.rollBack(home, entries, nil)
	r.reclaim(t, home, home)
	r.runTo(r.now + 10_000)
	if _, err := home.Room("room"); err != nil || r.waits(host) || r.waits(report.Session{ID: "new", Participant: "u", JoinedAt: r.now}) {
		t.Errorf("a ticket, a renewal or a newcomer waits after a true vouch: %v", err)
	}

	r.reclaim(t, home, r.shards...)
	r.seat(report.Session{ID: "further", Participant: "u", JoinedAt: r.now})
	r.rollBack(home, entries, []int{entries})
	r.reclaim(t, home, home, r.shardOf("room", 1))
	if _, err := home.Room("room"); !apierr.Is(err, apierr.Unavailable) {
		t.Errorf("a room that is known to lack a lane gets %v", err)
	}
	home.do(command.KindNote, &command.Note{Room: "room", Key: "link", Value: []byte("kept")}) // an error would fail the copy
	r.reclaim(t, home, r.shards...)
	if room, err := home.Room("room"); room.Lanes != 2 {
		t.Errorf("the room has %d lanes once all are heard: %v", room.Lanes, err)
	}
}

// repeatedAhead registers a guest an hour ahead, in entries that a vouch loses. It reports whether a repeat some time later doubles them.
func repeatedAhead(t *testing.T, after, leftAfter int64) (doubled bool) {
	r := newRig(2, 1, start, 20_000, 1<<32)
	defer r.close()
	home, entries := r.shardOf("room", 0), len(r.shardOf("room", 0).log)
	guest := report.Session{ID: "guest", Participant: "u", JoinedAt: r.now + 3_600_000}
	r.seat(report.Session{ID: "host", Participant: "u"})
	token := r.seat(guest)
	r.rollBack(home, entries, nil)
	r.reclaim(t, home, home)
	r.now += after
	if leftAfter != 0 {
		guest.LeftAt = guest.JoinedAt + leftAfter
	}
	return !r.waits(guest) && r.seat(guest) != token
}

func TestASessionThatWasRegisteredLongBeforeItJoinsKeepsItsPlaceOnAnUnheardShard(t *testing.T) {
	t.Parallel()
	for _, repeat := range []struct{ after, leftAfter int64 }{{0, 0}, {3_500_000, 0}, {3_660_000, 60_000}, {4_000_000, 0}} {
		if repeatedAhead(t, repeat.after, repeat.leftAfter) {
			t.Errorf("%+v: the guest has a second place", repeat)
		}
	}
}

// The repeat is then just what a newcomer's backend sends, and a true vouch must let those in.
func TestASessionThatWasRegisteredAheadKeepsItsPlaceThoughItIsRepeatedAsItJoins(t *testing.T) {
	if knownbug.Expect(t, "has a second place") {
		return
	}
	if repeatedAhead(t, 3_600_000, 0) {
		t.Error("the guest has a second place")
	}
}

// The room was made anew after a vouch that was not mended, as one before the upgrade. The next vouch finds its old lane.
func TestALaneThatItsRoomHasGoneOnWithoutTakesNoMoreReports(t *testing.T) {
	t.Parallel()
	r := newRig(2, 1, start, 20_000, shortRetention)
	defer r.close()
	home, entries := r.shardOf("room", 0), len(r.shardOf("room", 0).log)
	guest := report.Session{ID: "guest", Participant: "u"}
	r.seat(report.Session{ID: "host", Participant: "u"})
	token := r.seat(guest)
	eras := r.rollBack(home, entries, nil)
	home.do(command.KindMended, &command.Mended{Era: home.Era().Number, Reclaimed: true, Release: true})
	r.seat(report.Session{ID: "newcomer", Participant: "u"})
	r.rollBack(home, len(home.log), eras)
	r.reclaim(t, home, r.shards...)
	if status := r.inquire(token); status != command.LostSession {
		t.Errorf("a report that no room would read gets status %d", status)
	}
	if at := r.seat(guest); r.inquire(at) != command.Told {
		t.Error("the new token does not work")
	}
}

// The room is from before the upgrade, and so is the disk that is vouched for after it. That is empty, or has another room.
func TestAHomeThatWentBackToBeforeTheUpgradeReclaimsTheLanesOfThatTime(t *testing.T) {
	t.Parallel()
	for _, ticksFirst := range []bool{false, true} {
		for _, empty := range []bool{false, true} {
			r := newRigAt(placement.VersionOfRelease5, 3, 2, start, 20_000, shortRetention)
			home, seats := r.shardOf("room", 0), map[report.Session]command.Address{}
			if !empty {
				r.seat(report.Session{ID: "host", Participant: "u"})
			}
			entries := len(home.log)
			for i := range 9 {
				one := report.Session{ID: fmt.Sprint("s-", i), Participant: "u"}
				seats[one] = r.seat(one)
			}
			upgraded := home.Settings()
			upgraded.ClusterVersion, upgraded.MapVersion = placement.VersionOfRelease6, 2
			for _, s := range r.shards {
				s.do(command.KindSettings, &upgraded)
			}
			r.runTo(r.now + 100_000)
			r.rollBack(home, entries, nil)
			home.NextEntry(uint64(entries+1), uint64(r.now/1000-time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC).Unix()))
			if ticksFirst {
				r.runTo(r.now + 1000)
			}
			home.do(command.KindSettings, &upgraded)
			if home.Withheld() == nil {
				t.Fatalf("the shard serves before it has asked the others (empty: %t)", empty)
			}
			r.reclaim(t, home, r.shards...)
			if room, err := home.Room("room"); room.Lanes < 5 {
				t.Fatalf("the room has %d lanes (empty: %t): %v", room.Lanes, empty, err)
			}
			for one, was := range seats {
				if was.Shard != home.id && r.seat(one) != was {
					t.Errorf("%s has a second place (empty: %t)", one.ID, empty)
				}
			}
			r.close()
		}
	}
}

// Release 5.0.0 applies the same log, and knows nothing of eras.
func TestAVouchBeforeTheUpgradeIsCompleteChangesNothingInAShard(t *testing.T) {
	t.Parallel()
	r := newRigAt(placement.VersionOfRelease5, 1, 10, start, 20_000, shortRetention)
	defer r.close()
	first := r.seat(report.Session{ID: "a", Participant: "u"})
	r.rollBack(r.shards[0], len(r.shards[0].log), nil)
	upgraded := r.shards[0].Settings()
	upgraded.ClusterVersion, upgraded.MapVersion = placement.VersionOfRelease6, 2
	r.shards[0].do(command.KindSettings, &upgraded)
	r.shards[0].NextEntry(uint64(len(r.shards[0].log)+1), 1)
	if next := r.register("next", report.Session{ID: "a", Participant: "u"}); next.Lane != first.Lane+1 {
		t.Errorf("lane %d follows lane %d", next.Lane, first.Lane)
	}
}

// The lost entries had made the room's home. While the shard of its further lane is down, a registration makes that home anew.
func TestAHomeThatWasMadeAnewWhileAShardWasUnheardTakesItsLanesBack(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(r *rig, home *rigShard, eras []int){
		"a second vouch follows": func(r *rig, home *rigShard, eras []int) {
			r.seat(report.Session{ID: "newcomer", Participant: "u", JoinedAt: r.now})
			r.runTo(r.now + 10_000)
			r.rollBack(home, len(home.log), eras)
			r.reclaim(t, home, home)
		},
		"it is refused as too large": func(r *rig, home *rigShard, _ []int) {
			crowd := []report.Session{{ID: "new-1", Participant: "u", JoinedAt: r.now}, {ID: "new-2", Participant: "u", JoinedAt: r.now}}
			home.apply(command.Encode(command.KindAssign, &command.Assign{Room: "room", Sessions: crowd, Now: r.now}))
		},
	} {
		r := newRig(2, 1, start, 20_000, shortRetention)
		home, entries := r.shardOf("room", 0), len(r.shardOf("room", 0).log)
		guest := report.Session{ID: "guest", Participant: "u"}
		r.seat(report.Session{ID: "host", Participant: "u"})
		token := r.seat(guest)
		eras := r.rollBack(home, entries, nil)
		r.reclaim(t, home, home)
		r.runTo(r.now + 10_000)
		meanwhile(r, home, eras)
		if disowned := r.reclaim(t, home, r.shards...); len(disowned) > 0 || r.seat(guest) != token {
			t.Errorf("if %s, %+v are given up", name, disowned)
		}
		r.close()
	}
}

// mendedAfter has release 5.0.0 go on after a vouch, and give the lost home's id to another room. The room's home is kept or lost,
// and then gets some sessions anew. It returns the recording after the upgrade, which must have the report of a guest in a further lane.
func mendedAfter(t *testing.T, wait time.Duration, keepsHome bool, anew ...string) (recorded string) {
	r := newRigAt(placement.VersionOfRelease5, 2, 1, start, 20_000, 1<<32)
	defer r.close()
	home, host, guest := r.shardOf("room", 0), report.Session{ID: "host", Participant: "u", JoinedAt: r.now}, report.Session{ID: "guest", Participant: "u"}
	entries := len(home.log)
	r.seat(host)
	if keepsHome {
		entries = len(home.log)
	}
	r.runTo(r.now + 2000) // so the host has joined before the guest's lane begins, whenever he is registered again
	token := r.seat(guest)
	r.rollBack(home, entries, nil)
	home.NextEntry(uint64(entries+1), uint64(r.now/1000-time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC).Unix()))
	r.runTo(r.now + 5000)
	home.do(command.KindAssign, &command.Assign{Room: "other", Sessions: []report.Session{host}, Now: r.now})
	for _, host.ID = range anew {
		r.seat(host)
	}
	r.send(token, spoken(r.now-1000, 0, false, 0))
	r.now += wait.Milliseconds()
	r.runTo(r.now + 1000)
	if r.raiseTo(placement.VersionOfRelease6); home.Era().Reclaiming {
		r.reclaim(t, home, r.shards...)
	}
	recorded = strings.Join(r.lines("room"), "")
	if !strings.Contains(recorded, `"seq":0`) || r.seat(guest) != token {
		t.Errorf("the guest is not in the room, which has %s", recorded)
	}
	return recorded
}

func TestAVouchLongBeforeTheUpgradeIsMendedWithIt(t *testing.T) {
	t.Parallel()
	for _, wait := range []time.Duration{0, 9 * time.Minute, 11 * time.Minute, time.Hour} {
		mendedAfter(t, wait, false)
		for _, recorded := range []string{mendedAfter(t, wait, true), mendedAfter(t, wait, false, "host")} {
			if !strings.Contains(recorded, `"host"`) {
				t.Errorf("after %v the host is not in the room, which has %s", wait, recorded)
			}
		}
	}
}

// A room has one id in its further lanes' names, and this one has lanes under two.
func TestAVouchLongBeforeTheUpgradeIsMendedThoughItsRoomHasFilledAnew(t *testing.T) {
	if knownbug.Expect(t, "the guest is not in the room") {
		return
	}
	mendedAfter(t, time.Hour, false, "host", "newcomer")
}

// The lost entries had erased the room, and made another of its id. A newcomer joins the erased one while the later one's lane is unheard.
func TestANewcomerKeepsNoErasedRoomThatALaterOnesLaneProves(t *testing.T) {
	t.Parallel()
	r := newRig(2, 3, start, 20_000, 1<<32)
	defer r.close()
	home := r.shardOf("room", 0)
	r.meet("room", "erased-", 5, "anna")
	entries := len(home.log)
	r.erase("room")
	r.runTo(r.now + 2000)
	r.meet("room", "later-", 5, "ben", "cleo", "dan", "eve")
	r.rollBack(home, entries, nil)
	r.reclaim(t, home, home)
	r.runTo(r.now + 10_000)
	r.meet("room", "new-", 5, "finn")
	r.reclaim(t, home, r.shards...)
	recorded := strings.Join(r.lines("room"), "")
	if strings.Contains(recorded, "erased-") || strings.Count(recorded, "later-eve") != 6 || strings.Count(recorded, "new-finn") != 6 {
		t.Errorf("the room has %s", recorded)
	}
}
