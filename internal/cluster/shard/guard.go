package shard

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/eraser"
	"example.com/freezeframe/internal/cluster/shard/tombstone"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/report"
)

// A proposal can reach the log long after its caller was told that it failed, and after any number of erasures.
// So every command that can store a name, make a lane or claim a room's id passes guard before it changes anything.

// intent is what guard needs to know of a command.
type intent struct {
	lane  command.LaneName
	basis *command.Basis
	// now is the proposer's time.
	now int64
	// notBefore and reload are as in command.Assign.
	notBefore, reload int64
	// registers says that the command makes its lane if need be, and adds the sessions, from which guard takes what is erased.
	registers bool
	sessions  []report.Session
	// void lists, in order, the places of the sessions that guard has taken out, as they are an erased room's.
	void []int
	// quotes says that the command may have names elsewhere.
	quotes bool
}

// guard returns a command's lane, or nil if there is none. If stop is set, the command must do nothing and give the result.
func (s *Shard) guard(in *intent) (h *held, result command.Result, stop bool, err error) {
	h, err = s.byName(in.lane)
	if err != nil {
		return nil, result, true, err
	}
	if h == nil && in.lane.Number == 0 {
		result.Later, err = s.passesOn(in.lane.Room)
	}
	result.Outdated = s.outdated(in, h)
	stop = result.Later || result.Outdated || err != nil
	if stop && (in.registers || in.quotes) {
		s.scrubLog()
	}
	if stop || !in.registers {
		return h, result, stop, err
	}
	dropped := s.dropEarlyRemarks(in.sessions)
	result, stop, err = s.guardSessions(in, h)
	result.RemarksDropped = dropped
	if stop || len(result.Nameless) > 0 || len(in.void) > 0 {
		s.scrubLog()
	}
	undated := in.now <= 0 && s.LogTime().Now == s.counters.Settings.RestoredAt
	if !stop && err == nil && undated && (in.lane.Number == 0 || !s.replaysBefore(boundsFrom)) {
		// The shard has had no tick. A lane of no date would expire at the first, and a session of a backup's date would precede every erasure since.
		return h, command.Result{Refusal: errNoClock}, true, nil
	}
	return h, result, stop || err != nil, err
}

var errNoClock = apierr.New(apierr.Unavailable, "no node trusts its clock yet")

// scrubLog has the command that is being applied leave the log soon, as it has a name that may have been erased.
func (s *Shard) scrubLog() { s.counters.Erased = s.Begun() }

// outdated reports whether the room is no longer what a command was meant for.
func (s *Shard) outdated(in *intent, h *held) bool {
	switch b := in.basis; {
	case b == nil:
		return false
	case b.Until != 0 && s.LogTime().Now > b.Until:
		return true
	case in.lane.Number > 0:
		return false // its name has the room's Home
	case h == nil:
		return b.Home != 0
	default:
		return b.Home != s.homeID(h) || h.head.NamesErased > b.NamesErased
	}
}

// guardSessions takes the erased names and sessions out of a registration. It stops one that an erasure has overtaken or left empty.
func (s *Shard) guardSessions(in *intent, h *held) (result command.Result, stop bool, err error) {
	if s.replaysBefore(conflictsFrom) {
		return result, false, nil
	}
	e, r := s.eraser(), s.registration(in, h)
	found, err := e.Tombstones.Screen(r)
	switch {
	case err != nil:
		return result, true, err
	case found.Overtaken != 0:
		return command.Result{ErasedAt: found.Overtaken}, true, nil
	case found.Gone && len(in.sessions) == 0 && !r.Home:
		return command.Result{Refusal: UnknownRoom(in.lane.Room)}, true, nil
	case !r.Home:
		result.Erased = found.Erased
	case len(found.Erased) > 0:
		err = e.Bury(found.Erased, e.Tombstones.Now)
	}
	result.Nameless, result.VoidedAt = found.Nameless, found.RoomErasedAt
	if len(found.Void) == 0 {
		return result, found.Gone, err
	}
	in.takeOut(found.Void)
	if len(in.sessions) == 0 {
		result.Places = s.withVoidPlaces(in, nil)
	}
	return result, len(in.sessions) == 0, err
}

func (s *Shard) registration(in *intent, h *held) *tombstone.Registration {
	r := &tombstone.Registration{Place: *eraser.PlaceOf(in.lane, nil), Sessions: in.sessions, Proposed: cmp.Or(in.notBefore, in.now), Reload: in.reload}
	if h != nil {
		r.Older = h.head.ErasedNames
		r.Lane = &tombstone.Living{Since: h.head.LastExpiry, Erasing: h.head.Erasing}
		r.Lane.Find = func(session *report.Session) (tombstone.Stored, error) { return s.findStored(h, session) }
	}
	return r
}

// findStored looks a session's id up in a lane and, if that is a home, among those that it has given to further lanes.
func (s *Shard) findStored(h *held, session *report.Session) (stored tombstone.Stored, _ error) {
	sessions := []report.Session{*session}
	a, err := s.lookUp(h, sessions)
	if err != nil {
		return stored, err
	}
	s.changeWithoutUse(h)
	defer h.mu.Unlock()
	err = s.recallFor(h, sessions)
	_, stored.Known = a.known(session.ID)
	stored.Session, stored.Registered = h.lane.Find(session.ID)
	return stored, err
}

func (in *intent) takeOut(void []int) {
	all := in.sessions
	in.sessions, in.void = nil, void
	for i := range all {
		if _, out := slices.BinarySearch(void, i); !out {
			in.sessions = append(in.sessions, all[i])
		}
	}
}

// withVoidPlaces adds a place for each session that guard has taken out.
// No lane has the id 0, so their tokens work no better than those from before the erasure.
func (s *Shard) withVoidPlaces(in *intent, places []command.Place) []command.Place {
	for _, i := range in.void {
		places = slices.Insert(places, i, command.Place{Address: command.Address{Shard: s.id}})
	}
	return places
}

func closing(s report.Session) bool { return s.LeftAt != 0 }
