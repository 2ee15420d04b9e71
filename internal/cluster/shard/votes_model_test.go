package shard_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/cluster/owner"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/notice"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/report"
)

// The model has real shards and keepers, and plays the gateways and the network between them. It checks that
// no late report is acknowledged before its owners have a notice of it, and it checks each answer of an owner:
//
//   - One that may be final holds every vote that was acknowledged, and none of a room whose erasure was.
//   - Any other holds those that were acknowledged 5 s ago, or names a gap.
//   - Once a question could be final it always can, and its votes without the late ones and with the erased ones never change.
//   - It then has no gap while its owner is up, and each other shard has one copy that is not behind.

var ownedRelays = []string{"r1", "r2", "r3", "r4"}

// modelShard is a shard's majority, and one more copy that follows it now and then.
type modelShard struct {
	*rigShard
	follower *rigShard
	down     bool
}

func (s *modelShard) catchUp() {
	for _, entry := range s.log[len(s.follower.log):] {
		s.follower.apply(entry)
	}
}

// caller is a room of one session.
type caller struct {
	room, relay string
	at          command.Address
	// saved counts its reports, and acked has the time of each one's acknowledgement.
	saved int
	acked []int64
	// unsettled has, by relay, the log index of its last report that came behind that watermark.
	unsettled map[string]uint64
	// erased says that its lane is gone, and erasedAt when that was acknowledged.
	erased   bool
	erasedAt int64
}

type ownersModel struct {
	*rig
	t       *testing.T
	dice    *rand.Rand
	all     []*modelShard
	callers []*caller
	keepers [2]*owner.Keeper
	// delayed has the commands that are still on their way, though their senders have given up.
	delayed []func()
	finals  map[relayvote.Want][]relayvote.Tally
	// seen counts what has happened, so that a run which shows nothing fails.
	seen map[string]int
}

func newOwnersModel(t *testing.T, seed uint64, shards int, seen map[string]int) *ownersModel {
	m := &ownersModel{rig: newRig(shards, 8192, start-1000, 15_000, 1<<32), t: t, dice: rand.New(rand.NewPCG(seed, 34)), seen: seen}
	m.finals = map[relayvote.Want][]relayvote.Tally{}
	t.Cleanup(m.close)
	for _, s := range m.shards {
		follower := &rigShard{id: s.id, disk: vfs.NewMem()}
		m.open(follower)
		t.Cleanup(func() { must(0, follower.Close()) })
		m.all = append(m.all, &modelShard{rigShard: s, follower: follower})
	}
	for i := range m.keepers {
		m.keepers[i] = keeperInStep(m, m.clock)
	}
	for i := range 12 {
		c := &caller{room: fmt.Sprint("room-", i), relay: ownedRelays[i%len(ownedRelays)], unsettled: map[string]uint64{}}
		c.at = m.register(c.room, report.Session{ID: "s", Participant: "u-2", Role: report.Viewer, JoinedAt: start})
		m.callers = append(m.callers, c)
	}
	return m
}

// keeperInStep does nothing in the background.
func keeperInStep(shards owner.Shards, now func() time.Time) *owner.Keeper {
	keeper := owner.NewKeeper(shards, now)
	keeper.Spawn = func(work func()) { work() }
	return keeper
}

func (m *ownersModel) ownerOf(relay string) *modelShard {
	return m.all[notice.OwnerOf(relay, len(m.all))]
}

// propose may lose a command or its answer, and may deliver it again much later.
func (m *ownersModel) propose(s *modelShard, kind command.Kind, body any) error {
	deliver := func() {
		if !s.down {
			s.do(kind, body)
		}
	}
	if m.dice.IntN(6) == 0 {
		m.delayed = append(m.delayed, deliver)
	}
	fate := m.dice.IntN(8)
	if fate != 0 {
		deliver()
	}
	if s.down || fate < 2 {
		return errLost
	}
	return nil
}

// announce has either copy tell some owners, one at a time so that a seed replays the run.
func (m *ownersModel) announce(s *modelShard, owners notice.Owners) bool {
	replica := s.Shard
	if m.dice.IntN(4) == 0 {
		s.catchUp()
		replica = s.follower.Shard
	}
	var untold notice.Owners
	for _, to := range m.all {
		untold |= replica.Announce(m.t.Context(), owners&notice.Only(to.id), func(_ context.Context, _ uint32, n *notice.Notice) error {
			return m.propose(to, command.KindNotice, n)
		})
	}
	if c := replica.Announced(); c != nil && m.dice.IntN(2) == 0 {
		_ = m.propose(s, command.KindAnnounced, c)
	}
	return untold == 0
}

// report sends all that is unacknowledged up to a seq, as a gateway does.
func (m *ownersModel) report(c *caller, next int) {
	s := m.all[c.at.Shard]
	if s.down || c.erased {
		return
	}
	var awaits notice.Owners
	for seq := len(c.acked); seq < next; seq++ {
		outcome, _, err := command.NextOutcome(s.apply(reports(c.at, heard(int64(seq), c.relay, 0))))
		must(0, err)
		c.saved, awaits = max(c.saved, seq+1), awaits|outcome.Awaits
		for _, relay := range []string{c.relay, relayvote.AllRelays} {
			if outcome.Saved > 0 && relayvote.Settled(start/1000+int64(seq), s.RelayMark(relay).Watermark) {
				c.unsettled[relay] = s.Begun()
			}
		}
		if outcome.Status != command.Accepted {
			m.seen["an owner is given up"]++
			return
		}
		if outcome.Awaits != 0 && outcome.Duplicate > 0 {
			m.seen["a duplicate waits"]++
		}
	}
	gatewayDies := m.dice.IntN(5) == 0
	if gatewayDies || awaits != 0 && !m.announce(s, awaits) {
		return
	}
	for relay, index := range c.unsettled {
		if len(c.acked) < next && m.ownerOf(relay).Board().Floors[s.id] < index {
			m.t.Fatalf("a late report of %s is acknowledged, and the owner of %q has no notice of it", c.room, relay)
		}
	}
	for len(c.acked) < next {
		c.acked = append(c.acked, m.now)
	}
}

func (m *ownersModel) eraseCaller(c *caller) {
	s := m.all[c.at.Shard]
	if s.down || c.erasedAt != 0 {
		return
	}
	m.erase(c.room)
	c.erased = true
	if m.announce(s, notice.AllOwners) {
		c.erasedAt = m.now
		m.seen["an erasure"]++
	}
}

// Gather does what the router's does.
func (m *ownersModel) Gather(_ context.Context, q *query.VotesQuestion) (*owner.Gathered, error) {
	if q.Wants[0].Seconds.Len() > 0 {
		m.seen["a gathering"]++
	} else {
		m.seen["all watermarks are read"]++
	}
	all := &owner.Gathered{Votes: query.Votes{Evidence: []relayvote.Evidence{{Watermark: clock.Always.To}}}, Slowest: []uint32{0}}
	asked, floors := &shard.VotesQuestion{Wants: q.Wants, Pooled: q.Pooled, Apart: q.Apart, FoundingShards: len(m.all)}, m.ownerOf(q.Wants[0].Relay).Board().Floors
	for _, s := range m.all {
		replica := s.Shard
		if s.down {
			replica, all.OnlySettled = s.follower.Shard, true
		}
		got := overTheWire(must(replica.Votes(asked)))
		if s.down && (q.Until == 0 || replica.Begun() < floors[s.id] || !got.Passed(q.Until)) {
			all.Gap = errLost
			continue
		}
		if got.Evidence[0].Watermark < all.Evidence[0].Watermark {
			all.Slowest[0] = s.id
		}
		all.Evidence[0].Merge(&got.Evidence[0])
	}
	if all.OnlySettled && all.Gap == nil {
		m.seen["a survivor is read"]++
	}
	return all, nil
}

func (m *ownersModel) Watermark(_ context.Context, id uint32, relay string) (int64, bool, error) {
	m.seen["one shard is asked"]++
	if m.all[id].down {
		return 0, false, errLost
	}
	mark := m.all[id].RelayMark(relay)
	return mark.Watermark, mark.Started, nil
}

// questionOn asks about the nth 10 s of a relay, or of its control.
func questionOn(relay string, control bool, nth int64) *query.VotesQuestion {
	want := relayvote.Want{Relay: relay, Seconds: relayvote.Seconds{First: start/1000 + 10*nth, Next: start/1000 + 10*nth + 25}}
	if control {
		want.Relay, want.About = relayvote.AllRelays, relay
	}
	return &query.VotesQuestion{Wants: []relayvote.Want{want}, Until: want.Seconds.Span().To + relayvote.GuardMs}
}

func (m *ownersModel) ask(keeper int, q *query.VotesQuestion) {
	want := q.Wants[0]
	if m.ownerOf(want.Relay).down {
		return
	}
	got := must(m.keepers[keeper].Answer(m.t.Context(), q, m.ownerOf(want.Relay).Board()))
	evidence := got.Evidence[0]
	first, wasFinal := m.finals[want]
	final := q.Until != 0 && evidence.Watermark >= q.Until
	survivorsAreBehind := slices.ContainsFunc(m.all, func(s *modelShard) bool { return s.down && len(s.follower.log) < len(s.log) })
	if wasFinal && q.Until != 0 && (!final || got.Gap != nil && !survivorsAreBehind) {
		m.t.Fatalf("%v could be final, and now has the watermark %d and the gap %v", want, evidence.Watermark, got.Gap)
	}
	if got.Gap != nil {
		return
	}
	ackedBy := m.now - 5000
	if final || q.Whole {
		ackedBy = m.now
	}
	m.checkVotes(want, evidence.Tallies, ackedBy)
	// A verdict reads a control only with its relay's votes.
	_, relayIsFinal := m.finals[relayvote.Want{Relay: want.About, Seconds: want.Seconds}]
	if !final || want.About != "" && !relayIsFinal {
		return
	}
	m.seen["a final"]++
	m.finals[want] = relayvote.AddUp(slices.DeleteFunc(slices.Clone(evidence.Tallies), isLate), want.Seconds)
	if wasFinal && !reflect.DeepEqual(roomsBySecond(m.finals[want], want), roomsBySecond(first, want)) {
		m.t.Fatalf("as they were first closed, the votes of %v are %v, and were %v", want, m.finals[want], first)
	}
}

// roomsBySecond takes totals, in which each room has 16 units.
func roomsBySecond(totals []relayvote.Tally, want relayvote.Want) []int {
	rooms := make([]int, want.Seconds.Len())
	for _, total := range totals {
		for i, counts := range total.Counts {
			rooms[i] += counts.Total() / 16
		}
	}
	return rooms
}

func (m *ownersModel) checkVotes(want relayvote.Want, tallies []relayvote.Tally, ackedBy int64) {
	for i, rooms := range roomsBySecond(relayvote.AddUp(relayvote.WithoutErased(tallies), want.Seconds), want) {
		seq := int(want.Seconds.First-start/1000) + i
		var least, most int
		for _, c := range m.callers {
			if want.Relay != relayvote.AllRelays && want.Relay != c.relay {
				continue
			}
			if !c.erased && seq < len(c.acked) && c.acked[seq] <= ackedBy {
				least++
			}
			if seq < c.saved && (c.erasedAt == 0 || c.erasedAt > ackedBy) {
				most++
			}
		}
		if rooms < least || rooms > most {
			m.t.Fatalf("at %d ms, %v has %d rooms in second %d, want %d to %d", m.now-start, want, rooms, seq, least, most)
		}
	}
}

func (m *ownersModel) tick() {
	m.now += 500
	for _, s := range m.all {
		if !s.down {
			s.do(command.KindTick, &watermark.Tick{Now: m.now, Serving: true})
		}
	}
}

func (m *ownersModel) mishap() {
	s := m.all[m.dice.IntN(len(m.all))]
	switch n := m.dice.IntN(60); {
	case s.down:
		s.down = n > 15
	case n < 2:
		s.down = true
		if n == 0 {
			s.catchUp()
		}
	case n < 4:
		m.restart(s.rigShard) // A new leader has the log, and nothing else.
	case n < 6:
		s.WantSeal()
		m.tick()
		s.WaitForSeal()
		m.restart(s.rigShard)
	case n < 7:
		m.eraseCaller(m.callers[m.dice.IntN(3)])
	case n < 9:
		m.keepers[n%2] = keeperInStep(m, m.clock)
	case n < 14:
		m.announce(s, notice.AllOwners)
	case n < 22:
		s.catchUp()
	case n < 30 && len(m.delayed) > 0:
		m.delayed[m.dice.IntN(len(m.delayed))]()
	}
}

func (m *ownersModel) startRelay(relay string) {
	for _, s := range m.all {
		if !s.down {
			s.do(command.KindStartRelays, &command.StartRelays{Relays: []string{relay}})
		}
	}
}

func TestOwnersGiveAllThatWasAcknowledgedWhateverFails(t *testing.T) {
	seen, seeds := map[string]int{}, uint64(16)
	if testing.Short() {
		seeds = 5
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			m := newOwnersModel(t, seed, 4, seen)
			for step := range 360 {
				m.tick()
				m.mishap()
				second := step / 2
				if step%10 == 0 { // The last relays start when others have long been final.
					m.startRelay(ownedRelays[m.dice.IntN(min(len(ownedRelays), 2+second/60))])
				}
				for i, c := range m.callers {
					behind := [...]int{0, 35, 70}[i%3]
					if m.dice.IntN(4) == 0 {
						m.report(c, second-behind)
					} else if m.dice.IntN(4) == 0 {
						m.report(c, c.saved)
					}
				}
				for range 6 {
					q := questionOn(ownedRelays[m.dice.IntN(len(ownedRelays))], m.dice.IntN(2) == 0, int64(max(0, second/10-m.dice.IntN(10))))
					switch m.dice.IntN(8) {
					case 0:
						q.Until = 0
					case 1:
						q.Whole = true
					}
					m.ask(m.dice.IntN(4)/3, q)
				}
			}
		})
	}
	for _, event := range []string{"a final", "a duplicate waits", "an owner is given up", "an erasure", "a survivor is read", "one shard is asked"} {
		if seen[event] == 0 {
			t.Errorf("in no run did this happen: %s; these did: %v", event, seen)
		}
	}
}

// However many tickets there are, all shards are read once for settled times, and once every few seconds for open ones.
func TestTicketsShareWhatAnOwnerHasGathered(t *testing.T) {
	m := newOwnersModel(t, 1, 12, map[string]int{})
	for _, relay := range ownedRelays {
		m.startRelay(relay)
	}
	m.runTo(start + 200_000)
	deliver := func(c *caller, next int) {
		for try := 0; len(c.acked) < next || m.all[c.at.Shard].OwesNotices(); try++ {
			if try == 100 {
				t.Fatalf("the reports of %s are not acknowledged", c.room)
			}
			m.announce(m.all[c.at.Shard], notice.AllOwners)
			m.report(c, next)
		}
	}
	for _, c := range m.callers {
		deliver(c, 150)
	}
	expect := func(what string, nth int64, gatherings int) {
		t.Helper()
		clear(m.seen)
		for range 20 { // which take 10 s
			m.tick()
			for _, relay := range ownedRelays {
				m.ask(0, questionOn(relay, true, nth))
			}
		}
		if got := m.seen["all watermarks are read"]; got > min(1, gatherings) {
			t.Errorf("80 controls on %s read all watermarks %d times", what, got)
		}
		if got := m.seen["a gathering"]; got != gatherings {
			t.Errorf("80 controls on %s read all shards %d times, want %d", what, got, gatherings)
		}
	}
	expect("a settled time", 0, 1)
	deliver(m.callers[0], 151)
	expect("that time, after a late report on another", 0, 0)
	expect("an open time", 20, 4)
}

// Either may be an old disk, which lacks late votes that no board knows of.
func TestACopyFromBeforeAnUpgradeOrBeforeItsShardBeganAnswersNothingAlone(t *testing.T) {
	passed := func(r *rig, s *rigShard) bool {
		s.do(command.KindStartRelays, &command.StartRelays{Relays: []string{"r1"}})
		r.runTo(r.now + 30_000)
		return must(s.Votes(&shard.VotesQuestion{Wants: []relayvote.Want{{Relay: "r1"}}, FoundingShards: 1})).Passed(start)
	}
	for version, want := range map[int]bool{lastOfRelease3: false, placement.LatestClusterVersion: true} {
		r := newRigAt(version, 1, 8192, start, 15_000, 1<<32)
		defer r.close()
		if got := passed(r, r.shards[0]); got != want || evidence(r.shards[0].Shard, "r1").Watermark < start {
			t.Errorf("at cluster version %d, a copy whose watermark has passed answers alone: %v", version, got)
		}
		if added, _ := r.addShard(1 << 32); passed(r, added) {
			t.Error("so does one of a shard that has not begun")
		}
	}
}
