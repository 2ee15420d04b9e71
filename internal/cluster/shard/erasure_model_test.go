package shard_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/eraser"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/report"
)

var tombstoneSeeds = flag.Uint64("tombstone-seeds", 24, "how many seeds TestNothingFromBeforeAnErasureIsReadableAfterIt runs")

const (
	erasureSteps = 150
	// erasureRetention, in ms, lets a room expire many times within a tombstone's life.
	erasureRetention = 60_000
	// erasureSkew, in ms, is the most by which a gateway's clock is off.
	erasureSkew = 240
)

var erasureRooms, erasurePeople = []string{"daily", "weekly", "board", "clinic"}, []string{"anna", "boris", "chen"}

// sentSession is a session as the backend first sent it, and what must have become of it.
type sentSession struct {
	room string
	report.Session
	// acknowledged says that the backend may send it again. kept says that the cluster must have it.
	acknowledged, kept bool
	// ahead says that it was registered before its joined_at, and lost that a restore has forgotten it before any erasure met it.
	ahead, lost bool
	// gone and nameless say that its room, or its name, has been erased since.
	gone, nameless bool
	// met says that the cluster had it at such an erasure.
	met bool
	// superseded says that the next meeting has taken its id.
	superseded bool
}

type madeErasure struct {
	room, participant string
	at                int64
	sessions          []command.ErasedSession
}

// erasureModel knows only the order in which things began and ended, and no clock.
type erasureModel struct {
	erasingRig
	t        *testing.T
	rng      *rand.Rand
	story    []string
	sessions []*sentSession
	// erasedPeople has when each was last erased in every room.
	erasedPeople map[string]int64
	// delayed has the commands of registrations that have failed, and are still on their way.
	delayed []func()
	// The backup has the first backedUp sessions, and lacks the erasures that are owed.
	backup   [][][]byte
	backedUp int
	owed     []madeErasure
}

func (m *erasureModel) tell(what ...any) { m.story = append(m.story, fmt.Sprintln(m.now, what)) }

func (m *erasureModel) fail(format string, args ...any) {
	m.t.Fatalf("%s, after:\n%s", fmt.Sprintf(format, args...), strings.Join(m.story, ""))
}

func (m *erasureModel) gatewayTime() int64 { return m.now + m.rng.Int64N(2*erasureSkew) - erasureSkew }

func (m *erasureModel) registration(room string, sessions ...report.Session) command.Assign {
	now := m.gatewayTime()
	m.tell("send", room, now, sessions)
	return command.Assign{Room: room, Sessions: sessions, Now: now, NotBefore: now - 2*erasureSkew}
}

// newSession joins now, with or without saying so, or up to three hours ahead.
func (m *erasureModel) newSession(room, participant string) *sentSession {
	s := &sentSession{room: room}
	s.ID, s.Participant, s.Name = fmt.Sprint("s", len(m.sessions)), participant, fmt.Sprint("Name", len(m.sessions))
	s.JoinedAt = oneOf(m.rng, 0, m.now, m.now+m.rng.Int64N(3*3_600_000))
	s.ahead, m.sessions = s.JoinedAt > m.now, append(m.sessions, s)
	return s
}

func (m *erasureModel) join() {
	m.pass(500)
	room, participant := oneOf(m.rng, erasureRooms...), oneOf(m.rng, erasurePeople...)
	var sessions []report.Session
	for range oneOf(m.rng, 1, 1, 1, 1, 1, 1, 1, 1, 2, 2, 3, 40) {
		s := m.newSession(room, participant)
		if old := oneOf(m.rng, m.sessions...); old.room == room && old.gone && old.acknowledged && s.JoinedAt != 0 {
			s.ID, old.acknowledged, old.superseded = old.ID, false, true
		}
		s.acknowledged, s.kept = true, true
		sessions = append(sessions, s.Session)
	}
	m.assign(m.registration(room, sessions...), true)()
}

// failToJoin has a registration time out before its home or after it. Often an erasure follows at once.
func (m *erasureModel) failToJoin() {
	m.pass(500)
	s := m.newSession(oneOf(m.rng, erasureRooms...), oneOf(m.rng, erasurePeople...))
	c := m.registration(s.room, s.Session)
	if m.rng.IntN(2) == 0 {
		// A proxy that has kept its connection open seems to wait. Then only the session's joined_at shows its age.
		byProxy := s.JoinedAt != 0 && !s.ahead && m.rng.IntN(2) == 0
		m.tell("held up before the home", byProxy)
		m.delayed = append(m.delayed, func() { m.assign(c, byProxy)() })
	} else {
		m.tell("held up after the home")
		m.delayed = append(m.delayed, m.assign(c, false))
	}
	if m.rng.IntN(2) == 0 {
		m.eraseOf(s.room, s.Participant)
	}
}

func (m *erasureModel) deliver() {
	m.tell("deliver")
	for _, arrive := range m.delayed {
		arrive()
	}
	m.delayed = nil
}

// sendAgain renews or closes some sessions of one room, in one request.
func (m *erasureModel) sendAgain() {
	room := oneOf(m.rng, erasureRooms...)
	var sessions []report.Session
	var renewed []*sentSession
	reloads := m.rng.IntN(3) == 0
	for _, s := range m.sessions {
		if s.room != room || !s.acknowledged || m.rng.IntN(4) > 0 {
			continue
		}
		again := s.Session
		again.JoinedAt = oneOf(m.rng, 0, s.JoinedAt)
		again.LeftAt = oneOf(m.rng, 0, max(m.now, s.JoinedAt)+1)
		if s.lost && again.JoinedAt == 0 && again.LeftAt == 0 {
			continue // nothing that the restored cluster has can tell this from a new session
		}
		if reloads {
			renewed = append(renewed, s)
		}
		if s.gone && reloads {
			s.JoinedAt = again.JoinedAt // or the next repeat would be in conflict with this one
		}
		sessions = append(sessions, again)
	}
	if len(sessions) == 0 {
		return
	}
	c := m.registration(room, sessions...)
	if reloads {
		c.Reload = m.home(room).try(command.KindAssign, &c).VoidedAt
		m.tell("reload", c.Reload)
	}
	m.assign(c, true)()
	for _, s := range renewed {
		s.gone = false // the backend has loaded it again
	}
}

func (m *erasureModel) eraseAny() {
	m.eraseOf(oneOf(m.rng, erasureRooms...), oneOf(m.rng, erasurePeople...))
}

func (m *erasureModel) hidden() []string {
	return slices.DeleteFunc(slices.Clone(erasureRooms), func(room string) bool {
		_, err := m.home(room).Room(room)
		return err == nil
	})
}

// eraseOf erases the room, the name in it, or the name in every room.
func (m *erasureModel) eraseOf(room, participant string) {
	e, hidden := oneOf(m.rng, madeErasure{room: room}, madeErasure{room: room, participant: participant}, madeErasure{participant: participant}), m.hidden()
	if e.room == "" {
		at, parts := m.erasePerson(participant, m.gatewayTime(), 0)
		e.at, m.owed = at, append(m.owed, parts...)
		m.erasedPeople[participant] = m.now
	} else {
		e.at = m.eraseIn(room, e.participant, m.gatewayTime(), 0)
	}
	m.tell("erase", e)
	if still := m.hidden(); slices.ContainsFunc(hidden, func(room string) bool { return !slices.Contains(still, room) }) {
		m.fail("of the unknown rooms %v, only %v still are", hidden, still)
	}
	if e.at == 0 {
		return
	}
	for _, room := range erasureRooms {
		if cmp.Or(e.room, room) == room {
			e.sessions = append(e.sessions, must(m.home(room).ErasedSessions(m.t.Context(), &eraser.StandingQuestion{Room: room, Participant: e.participant}))...)
		}
	}
	m.owed = append(m.owed, e)
	for _, s := range m.sessions {
		switch {
		case cmp.Or(e.room, s.room) != s.room:
		case e.participant == "":
			s.gone, s.kept, s.met = true, false, s.met || s.kept
		case e.participant == s.Participant:
			s.nameless, s.met = true, s.met || s.kept
		}
	}
}

func (m *erasureModel) outlastRetention() {
	m.tell("outlast the retention")
	for until := m.now + 2*erasureRetention; m.now < until; {
		m.pass(watermark.CountedGap(erasureRetention))
	}
	for _, room := range erasureRooms {
		m.home(room).do(command.KindExpire, &command.Expire{Lane: command.LaneName{Room: room}})
	}
	for _, s := range m.sessions {
		// The id of a session that has expired unerased is free for a new one.
		s.kept, s.acknowledged = false, s.acknowledged && (s.gone || s.nameless)
	}
}

func (m *erasureModel) grow() {
	if len(m.shards) < 4 {
		m.tell("grow")
		m.addShard()
	}
	// A backend loads past sessions of erased people into rooms that have had no erasure, on every shard.
	for _, participant := range slices.Sorted(maps.Keys(m.erasedPeople)) {
		for i := range 6 {
			s := m.newSession(fmt.Sprint("past-", len(m.shards), "-", i), participant)
			s.JoinedAt, s.nameless = m.erasedPeople[participant]-1000, true
			m.assign(m.registration(s.room, s.Session), true)()
		}
	}
}

func (m *erasureModel) takeBackup() {
	m.tell("back up")
	m.backup, m.backedUp, m.owed = m.backUp(), len(m.sessions), nil
}

func (m *erasureModel) restoreBackup() {
	byHashes := m.rng.IntN(2) == 0
	m.tell("restore", byHashes)
	m.restore(m.backup)
	for _, e := range m.owed {
		m.buryAgain(e.sessions, e.at)
		m.repeat(e.room, e.participant, e.at, byHashes)
	}
	m.delayed = nil
	for _, s := range m.sessions[m.backedUp:] {
		s.lost, s.kept = !s.met, false
		s.acknowledged = s.acknowledged && (s.met || !s.ahead)
	}
}

func (m *erasureModel) check() {
	stored, names := map[string]bool{}, map[string]bool{}
	for _, participant := range erasurePeople {
		for _, stay := range m.stays(participant) {
			stored[stay.Room+stay.Member.Session], names[stay.Member.Name] = true, true
		}
	}
	for _, s := range m.sessions {
		switch has := stored[s.room+s.ID] && !s.superseded; {
		case (s.nameless || s.gone) && names[s.Name]:
			m.fail("the name of %+v is back", *s)
		case s.gone && has:
			m.fail("the session %+v is back", *s)
		case s.kept && (!has || !s.nameless && !names[s.Name]):
			m.fail("%+v was not erased, and is not whole", *s)
		}
	}
}

// The rule's other half is that whatever is new is kept, with its name.
func TestNothingFromBeforeAnErasureIsReadableAfterIt(t *testing.T) {
	t.Parallel()
	for seed := range *tombstoneSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := &erasureModel{t: t, rng: rand.New(rand.NewPCG(seed, 39)), erasedPeople: map[string]int64{}}
			m.rig = newRig(2, oneOf(m.rng, 2, 5, 100), start, 5000, erasureRetention)
			defer m.close()
			m.takeBackup()
			common := []func(){m.join, m.join, m.sendAgain, m.sendAgain, m.sendAgain, m.eraseAny, m.eraseAny, m.failToJoin, m.deliver}
			steps := append(slices.Repeat(common, 4), m.outlastRetention, m.grow, m.takeBackup, m.restoreBackup)
			for range erasureSteps {
				oneOf(m.rng, steps...)()
				m.check()
			}
		})
	}
}
