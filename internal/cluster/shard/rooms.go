package shard

import (
	"cmp"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/report"
)

// oldRoomSessions is the most sessions that a room could have within the retention before directoryFrom.
const oldRoomSessions = 2_000_000

func refused(code apierr.Code, format string, args ...any) (command.Result, error) {
	return command.Result{Refusal: apierr.New(code, format, args...)}, nil
}

// UnknownRoom is the refusal for a room that has no home lane.
func UnknownRoom(room string) *apierr.Error {
	return apierr.New(apierr.UnknownRoom, "room %q is unknown, or has expired", room)
}

func (s *Shard) assignEach(all *command.Assigns) (result command.Result, err error) {
	result.Each = make([]command.Result, len(*all))
	for i := 0; i < len(*all) && err == nil; i++ {
		result.Each[i], err = s.assign(&(*all)[i])
	}
	return result, err
}

func (s *Shard) assign(c *command.Assign) (command.Result, error) {
	if s.Era().Held {
		return s.refuseForNow(errHeld)
	}
	name, now := command.LaneName{Room: c.Room}, max(c.Now, s.counters.Timekeeper.LogTime.Now)
	in := &intent{lane: name, now: c.Now, notBefore: c.NotBefore, reload: c.Reload, registers: true, sessions: c.Sessions}
	home, result, stop, err := s.guard(in)
	c.Sessions = in.sessions
	switch {
	case result.Later && s.mayHaveLost(c.Room):
		return command.Result{Refusal: errUnheard}, err
	case stop:
		return result, err
	case home == nil:
		if why := s.beforeKept(nil, c.Sessions); why != nil {
			return command.Result{Refusal: why}, nil
		}
		if s.awaitsUnheard(nil, c.Sessions, now) {
			return s.refuseForNow(errUnheard)
		}
		home, err = s.create(name, 0, now, nil)
		if err != nil {
			return result, err
		}
	case home.head.Erasing:
		return refused(apierr.Unavailable, "room %q is being erased", c.Room)
	}
	a, err := s.lookUp(home, c.Sessions)
	if err != nil {
		return result, err
	}
	defer s.saveAssignment(a)
	s.change(home)
	defer home.mu.Unlock()
	if err := s.recallFor(home, c.Sessions); err != nil {
		return result, err
	}
	if home.head.LaneSize == 0 {
		home.head.LaneSize = max(1, cmp.Or(s.Settings().LaneSize, c.LaneSize))
	}
	if why := cmp.Or(s.conflict(home, c.Sessions), s.cannotTake(a, c.Sessions), s.beforeKept(a, c.Sessions)); why != nil {
		return command.Result{Refusal: why}, nil
	}
	if s.awaitsUnheard(a, c.Sessions, now) {
		return s.refuseForNow(errUnheard)
	}
	s.noteResumed(now)
	for _, session := range c.Sessions {
		_, known := a.known(session.ID)
		place := command.Place{Number: s.number(a, c, &session, cmp.Or(session.JoinedAt, now))}
		if !known {
			home.head.LatestJoin = max(home.head.LatestJoin, cmp.Or(session.JoinedAt, now))
		}
		if place.Number == 0 {
			place.Address = s.admit(home, session, now)
		} else {
			home.head.noteAssigned(place.Number, now)
		}
		result.Places = append(result.Places, place)
	}
	// A mere repeat must not make a room that the lost entries erased look later than the one that followed it.
	if !s.Era().Reclaiming || s.tookNewcomers(&home.head) {
		home.head.Registered = max(home.head.Registered, now)
	}
	home.head.Lingers = home.head.Overflow > 0
	result.Room, result.Until = s.room(home), now+assignmentLife
	result.Places = s.withVoidPlaces(in, result.Places)
	return result, nil
}

// refuseForNow is for a registration after a vouch, which may have a name that was erased in the lost entries.
func (s *Shard) refuseForNow(why *apierr.Error) (command.Result, error) {
	s.scrubLog()
	return command.Result{Refusal: why}, nil
}

func (s *Shard) cannotTake(a *assignment, sessions []report.Session) *apierr.Error {
	home := a.home
	total := home.lane.Len() + home.head.Overflow - home.head.Forgotten
	before := total
	for _, session := range sessions {
		if _, known := a.known(session.ID); !known {
			total++
		}
	}
	switch {
	case total > oldRoomSessions && s.replaysBefore(directoryFrom):
		return apierr.New(apierr.Invalid, "a room takes up to %d sessions; use a new room id", oldRoomSessions)
	case total > before && s.frozen() && !s.homeTakes(home, total-before):
		return apierr.New(apierr.Overloaded, "a backup is starting; large rooms take new sessions again in a moment")
	}
	return nil
}

// conflict refuses a registration that gives a lane's session id to another stay, whose reports would be taken for duplicates.
func (s *Shard) conflict(h *held, sessions []report.Session) *apierr.Error {
	if s.replaysBefore(conflictsFrom) {
		return nil
	}
	known := h.lane.Roster()
	for i := range sessions {
		if number, found := known.Slot(sessions[i].ID); found {
			if why := Conflict(new(known.Session(number)), &sessions[i]); why != nil {
				return why
			}
		}
	}
	return nil
}

// Conflict says why a registration cannot be a repeat of the first one with its id, if it cannot.
func Conflict(first, again *report.Session) *apierr.Error {
	const advice = "each stay in a room needs a session id of its own, and a repeat must give the same %s"
	switch {
	case again.JoinedAt != 0 && again.JoinedAt != first.JoinedAt:
		return apierr.New(apierr.Conflict, "session %q is already registered, with joined_at %d and not %d: "+advice,
			first.ID, first.JoinedAt, again.JoinedAt, "joined_at or none")
	case again.Participant != first.Participant:
		return apierr.New(apierr.Conflict, "session %q is already registered for another participant: "+advice, first.ID, "participant")
	}
	return nil
}

// remarksFrom is the cluster version from which a registration's left_reason and measured are kept. An earlier release ignores them.
const remarksFrom = placement.VersionOfRelease5

// dropEarlyRemarks takes the remarks off sessions that come before remarksFrom, and reports whether there were any.
func (s *Shard) dropEarlyRemarks(sessions []report.Session) (dropped bool) {
	if !s.replaysBefore(remarksFrom) {
		return false
	}
	for i := range sessions {
		dropped = dropped || sessions[i].Tells()
		sessions[i].Remark = report.Remark{}
	}
	return dropped
}

func (s *Shard) admit(h *held, session report.Session, now int64) command.Address {
	slots := h.lane.Len()
	slot, check := h.lane.Register(session, s.registeredAt(&session, now))
	s.addPostings(s.people.Admitted(h.id, h.lane, &session, slot, int(slot) >= slots, now))
	if int(slot) >= slots {
		s.partHistory(h, slot, now)
	} else if !closing(session) {
		h.lane.Renew(slot)
	}
	return command.Address{Shard: s.id, Lane: h.id, Slot: slot, Check: check}
}

func (s *Shard) register(c *command.Register) (command.Result, error) {
	if c.Lane.Number < 1 {
		return refused(apierr.Invalid, "only a further lane takes a Register")
	}
	if c.Until != 0 && s.LogTime().Now > c.Until {
		// An erasure may have passed this lane by, as the home no longer reckoned with the command.
		s.scrubLog()
		return refused(apierr.Unavailable, "the registration was held up for too long; try again")
	}
	now := max(c.Now, s.counters.Timekeeper.LogTime.Now)
	h, result, stop, err := s.guard(&intent{lane: c.Lane, now: c.Now, notBefore: c.NotBefore, registers: true, sessions: c.Sessions})
	if !stop && h == nil {
		h, err = s.create(c.Lane, c.Floor, now, nil)
	}
	if stop || err != nil {
		return result, err
	}
	s.change(h)
	defer h.mu.Unlock()
	if err := s.recallFor(h, c.Sessions); err != nil {
		return result, err
	}
	if why := s.conflict(h, c.Sessions); why != nil {
		return command.Result{Refusal: why}, nil
	}
	if c.Spare {
		h.lane.AwaitNobody()
	}
	for _, session := range c.Sessions {
		result.Places = append(result.Places, command.Place{Number: c.Lane.Number, Address: s.admit(h, session, now)})
	}
	if len(c.Sessions) > 0 && !s.replaysBefore(erasFrom) {
		h.head.Registered = max(h.head.Registered, now)
	}
	s.rooms.grew(c.Lane)
	return result, nil
}

// home returns the home lane of a room that can be asked about.
func (s *Shard) home(room string) (*held, error) {
	h, err := s.byName(command.LaneName{Room: room})
	if err != nil {
		return nil, err
	}
	if h != nil {
		h.mu.RLock()
		defer h.mu.RUnlock()
		if gone := h.head.Overflow == 0 && h.head.Active < s.LogTime().Expired; !gone && !h.head.Erasing {
			return h, nil
		}
	}
	return nil, UnknownRoom(room)
}

// Room describes a room whose home is this shard.
func (s *Shard) Room(name string) (room command.Room, err error) {
	err = s.read(func() error {
		home, err := s.home(name)
		if err != nil {
			return err
		}
		home.mu.RLock()
		defer home.mu.RUnlock()
		if s.lacksLanes(&home.head) {
			return errUnheard
		}
		room = s.room(home)
		return nil
	})
	return room, err
}
