package tombstone

import (
	"cmp"
	"errors"

	"example.com/freezeframe/report"
)

// A registration may look older than an erasure only because it says little of itself, as one that gives a left_at and no
// joined_at does. If the room has that session, the room knows better: it took the session after every erasure of its id,
// or was asked to load it again. So only the erasure of its name can concern it.

// Stored is what a lane knows of the session with some id.
type Stored struct {
	// Known says that the lane has it, or that the lane is a home which has given it to another.
	Known bool
	// Session is nil unless the lane has it. Registered is when it first came.
	Session    *report.Session
	Registered int64
}

// judgeStored revises the fate of a session that looks erased, if its room has one of that id.
func (s Set) judgeStored(r *Registration, known *erasures, session *report.Session, f fate) (fate, error) {
	stored, err := r.Lane.Find(session)
	if !stored.Known || err != nil {
		return f, err
	}
	idReused, err := s.isAnothersID(r, known, session, stored.Session)
	if err != nil {
		return f, err
	}
	if idReused {
		older, err := s.existedBy(r, session, known.room)
		f.void = older && r.Reload != known.room
		return f, err
	}
	f.erasedAt = 0
	older, err := s.storedBy(r, session, &stored, f.nameErasedAt)
	if older || r.Proposed < f.nameErasedAt {
		f.erasedAt = f.nameErasedAt
	}
	unsure, unread := s.mayBeOfCrowd(r.Room, session, f.nameErasedAt != 0)
	if unsure {
		f.erasedAt = cmp.Or(f.erasedAt, known.room)
	}
	return f, errors.Join(err, unread)
}

// isAnothersID reports whether the room's session of that id is sure to be another stay, as when a backend counts from 1 in each meeting.
func (s Set) isAnothersID(r *Registration, known *erasures, session, stored *report.Session) (bool, error) {
	endedByErasure := session.LeftAt != 0 && session.LeftAt <= known.room
	if stored != nil {
		joinedApart := session.JoinedAt != 0 && session.JoinedAt != stored.JoinedAt
		endedBefore := session.JoinedAt == 0 && endedByErasure && stored.JoinedAt > known.room && r.Reload != known.room
		return stored.Participant != session.Participant || joinedApart || endedBefore, nil
	}
	// Of a further lane's sessions the home has only the ids. But none of them is older than the erasure, unless some were loaded again.
	if known.mayBeLoaded() {
		return false, nil
	}
	renewal := *session
	renewal.LeftAt = 0
	older, err := s.existedBy(r, &renewal, known.room)
	if session.JoinedAt != 0 || endedByErasure || err != nil {
		return older || endedByErasure && session.JoinedAt == 0, err
	}
	rejoined, err := s.read(rejoinedKey(r.Room, session))
	return older && rejoined != known.room, err
}

// mayBeLoaded is false only if the room is sure to have no session from before its id's erasure.
func (e *erasures) mayBeLoaded() bool { return e.room == 0 || e.unloaded != e.room }

func rejoinedKey(room string, session *report.Session) string {
	return roomPrefix + sessionHash(room, session)
}

// noteRejoined is for a session that is stored. If it has the ids of an erased one, a registration with no joined_at may mean either from now on.
func (s Set) noteRejoined(r *Registration, known *erasures, session *report.Session) error {
	if known.room == 0 || session.JoinedAt == 0 || s.BeforeRelease6 {
		return nil
	}
	_, erased, err := s.session(sessionKey(sessionHash(r.Room, session), 0))
	if !erased {
		return err
	}
	return s.raise(rejoinedKey(r.Room, session), known.room)
}

// storedBy is existedBy for a session that the room has, and the erasure of its name.
func (s Set) storedBy(r *Registration, session *report.Session, stored *Stored, erasedAt int64) (bool, error) {
	switch {
	case erasedAt == 0:
		return false, nil
	case stored.Session == nil:
		// The home goes by its tombstones, and the further lane will look at the session itself.
	case stored.Session.Name != "":
		return false, nil // the erasure has spared it, or has yet to come here
	case stored.Session.JoinedAt <= erasedAt, stored.Registered < erasedAt:
		return true, nil
	}
	renewal := *session
	renewal.LeftAt = 0
	older, err := s.existedBy(r, &renewal, erasedAt)
	return older || s.renews(r.Older, session) || s.keptInHead(r, session), err
}

// keptInHead reports whether a name was erased by a release that left no tombstones of sessions, and the session looks older than that.
func (Set) keptInHead(r *Registration, session *report.Session) bool {
	return joinedBy(session, r.Older[NameKey(session.Participant)])
}

func unloadedKey(room string) string { return roomPrefix + Hash(room) + unloadedSuffix }

// noteReload ends the certainty that the room has no session from before its id's erasure.
func (s Set) noteReload(r *Registration, known *erasures) {
	if r.Reload != 0 && r.Reload == known.room && !s.BeforeRelease6 {
		s.Table.Put(unloadedKey(r.Room), int64(0))
		known.unloaded = 0
	}
}
