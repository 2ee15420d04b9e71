package tombstone

import (
	"cmp"
	"errors"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/report"
)

// Registration is some sessions on their way into a lane.
type Registration struct {
	Place
	Sessions []report.Session
	// Proposed is a time up to which the registration is known to follow every erasure.
	Proposed int64
	// Reload is as in command.Assign.
	Reload int64
	// Lane is nil if the lane does not exist.
	Lane *Living
}

// Living is what Screen needs to know of a lane that exists.
type Living struct {
	// Since is a time after every erasure of an earlier room with the id.
	Since int64
	// Erasing says that the lane is about to be removed.
	Erasing bool
	// Find looks a session up by its id.
	Find func(*report.Session) (Stored, error)
}

// Screening is what becomes of a Registration.
type Screening struct {
	// Overtaken, if set, is the time of an erasure that may have come after the proposal. The home must store nothing, and send it back.
	// A further lane cannot do that, as the home has placed the sessions already.
	Overtaken int64
	// Nameless lists the sessions from which Screen has taken the name, and Void those of an erased room, which must not be stored.
	Nameless, Void []int
	// RoomErasedAt, at a home, is the Reload that would store those that are Void.
	RoomErasedAt int64
	// Erased names both kinds. Their erasure may not have met them, as they may not have been stored yet.
	Erased []command.ErasedSession
	// Gone says that the lane is of an erased room, and must not be made.
	Gone bool
}

// Screen takes the erased names out of a registration's sessions, and says which of them may be stored.
func (s Set) Screen(r *Registration) (found Screening, _ error) {
	known, err := s.concerning(r)
	if err != nil {
		return found, err
	}
	var latest int64
	if r.Lane == nil || r.Proposed < r.Lane.Since {
		latest = known.room
	}
	s.noteReload(r, &known)
	known.onlyClosed = r.voidedBefore(&known)
	found.Gone = known.gone || s.ByTimeAlone && known.onlyClosed
	for i := range r.Sessions {
		session := &r.Sessions[i]
		f, err := s.judge(r, &known, session)
		if err == nil && f.erasedAt != 0 && !f.void && r.Lane != nil && !s.BeforeRelease6 {
			f, err = s.judgeStored(r, &known, session, f)
		}
		if err == nil && !f.void {
			err = s.noteRejoined(r, &known, session)
		}
		if err != nil {
			return found, err
		}
		latest = max(latest, f.nameErasedAt)
		void, nameless := f.void || found.Gone, f.erasedAt != 0 && session.MayName()
		if void {
			found.Void, found.RoomErasedAt = append(found.Void, i), known.room
		}
		if nameless {
			session.Unname()
			found.Nameless = append(found.Nameless, i)
		}
		if void || nameless {
			found.Erased = append(found.Erased, Describe(r.Room, session, cmp.Or(f.erasedAt, r.Proposed+1)))
		}
	}
	if r.Home && r.Proposed < latest {
		found.Overtaken = latest
	}
	return found, nil
}

// fate is what the erasures make of one session.
type fate struct {
	// nameErasedAt is when its participant's name was last erased, even if the session is younger than that.
	nameErasedAt int64
	// erasedAt is the time of the earlier erasure that takes its name, or 0.
	erasedAt int64
	void     bool
}

func (s Set) judge(r *Registration, known *erasures, session *report.Session) (f fate, err error) {
	f.nameErasedAt, err = s.nameErasedAt(r, known, session)
	if err != nil {
		return f, err
	}
	if reloads := r.Reload != 0 && r.Reload == known.room && !s.LoadsUnasked; !reloads {
		f.erasedAt, f.void, err = s.ofErasedRoom(r, known, session)
		renews, unread := s.renewsErased(r, known, session, f.nameErasedAt != 0)
		if err := errors.Join(err, unread); err != nil {
			return f, err
		}
		if renews {
			f.erasedAt = cmp.Or(f.erasedAt, known.room)
		}
	}
	older, err := s.existedBy(r, session, f.nameErasedAt)
	if older || r.Proposed < f.nameErasedAt || s.renews(r.Older, session) {
		f.erasedAt = min(cmp.Or(f.erasedAt, f.nameErasedAt), f.nameErasedAt)
	}
	return f, err
}

// ofErasedRoom returns the time of a room's erasure, if a session is from before it.
// That is void unless the backend has loaded it again since, and the room thus waits to hear of its end.
func (s Set) ofErasedRoom(r *Registration, known *erasures, session *report.Session) (at int64, void bool, _ error) {
	switch {
	case session.LeftAt != 0:
		at = known.roomGone()
	case !s.LoadsUnasked:
		at = known.room
	}
	if older, err := s.existedBy(r, session, at); !older {
		return 0, false, err
	}
	if s.ByTimeAlone {
		return at, false, nil
	}
	// An earlier release's erasure reaches ahead without naming its sessions. One of those may be a new stay in the next meeting,
	// so it is void only if nothing shows that there is one.
	if named, err := s.existedBy(r, session, known.room); !named {
		return at, known.onlyClosed, err
	}
	if r.Lane == nil {
		return at, true, nil
	}
	loaded, err := r.Lane.Find(session)
	return at, !loaded.Known, err
}

// renewsErased reports whether a session had not ended when its room was erased, or may be one of such a crowd.
func (s Set) renewsErased(r *Registration, known *erasures, session *report.Session, nameErased bool) (bool, error) {
	if known.room == 0 || s.ByTimeAlone {
		return false, nil
	}
	ahead := session.JoinedAt
	if joinedBy(session, known.room) {
		ahead = 0
	}
	t, found, err := s.session(sessionKey(sessionHash(r.Room, session), ahead))
	if found && t.Open || err != nil {
		return true, err
	}
	return s.mayBeOfCrowd(r.Room, session, nameErased)
}

// existedBy reports whether a session is older than an erasure, by what it says of itself or by its tombstone.
func (s Set) existedBy(r *Registration, session *report.Session, erasedAt int64) (bool, error) {
	if older := joinedBy(session, erasedAt); older || erasedAt == 0 || !r.Home {
		return older, nil
	}
	return s.Named(r.Room, session, erasedAt)
}

// Named reports whether a tombstone shows that a session existed by the time of an erasure. Its joined_at is as a registration gives it.
func (s Set) Named(room string, session *report.Session, erasedAt int64) (bool, error) {
	t, found, err := s.session(sessionKey(sessionHash(room, session), session.JoinedAt))
	if found || err != nil {
		return found && t.Since <= erasedAt, err
	}
	return s.hadFingerprint(room, session, erasedAt)
}

// joinedBy reports whether a registration itself shows that its session is older than an erasure.
func joinedBy(s *report.Session, erasedAt int64) bool {
	return erasedAt != 0 && s.JoinedAt <= erasedAt && (s.JoinedAt != 0 || s.LeftAt != 0)
}

// erasures is those that may concern a registration.
type erasures struct {
	// gone says that a further lane's room is erased.
	gone bool
	// onlyClosed says that the registration does nothing but close sessions of a room that is erased and absent.
	onlyClosed bool
	// room is when a room of a home lane's id was last erased. An earlier release may have extended that up to ahead.
	room, ahead int64
	// unloaded is the time under unloadedKey.
	unloaded int64
	// names is when any name was last erased from the lane, and everywhere is the time under LatestPersonKey.
	names, everywhere int64
	// homeless says that a session may have a tombstone though its room has none.
	homeless bool
}

func (e *erasures) roomGone() int64 { return max(e.room, e.ahead) }

// concerning also gives the registration the Older names of a lane that does not exist.
func (s Set) concerning(r *Registration) (known erasures, _ error) {
	if r.Lane != nil {
		known.gone = r.Lane.Erasing && !r.Home
	} else {
		absent, err := s.Lane(r.Key)
		if err != nil {
			return known, err
		}
		known.gone, r.Older = absent.Gone, absent.Names
	}
	known.ahead = r.Older[everyone]
	var roomErr, namesErr, everywhereErr, homelessErr error
	known.names, namesErr = s.read(namePrefix + r.scope())
	known.everywhere, everywhereErr = s.read(LatestPersonKey)
	if r.Home {
		known.room, roomErr = s.latestOf(roomPrefix+r.scope(), everywherePrefix+InRoom(r.scope(), ""))
	}
	if known.room != 0 && roomErr == nil {
		known.unloaded, roomErr = s.read(unloadedKey(r.Room))
	}
	if r.Home && known.everywhere != 0 {
		_, known.homeless, homelessErr = s.session(homelessKey)
	}
	return known, errors.Join(roomErr, namesErr, everywhereErr, homelessErr)
}

// nameErasedAt returns 0 for a name that was never erased. It may leave out an erasure that cannot concern the session.
func (s Set) nameErasedAt(r *Registration, known *erasures, session *report.Session) (int64, error) {
	// Most sessions are new, in a room that has had no erasure. They need no search.
	untouched := known.room == 0 && known.names == 0 && !known.homeless && len(r.Older) == 0
	if untouched && r.Proposed >= known.everywhere && !joinedBy(session, known.everywhere) {
		return 0, nil
	}
	participant := Hash(session.Participant)
	at, err := s.latestOf(everywherePrefix+participant, everywherePrefix+InRoom(Hash(r.Room), participant))
	here, unread := s.NameErasedAt(&r.Place, session.Participant)
	return max(at, here), errors.Join(err, unread)
}
