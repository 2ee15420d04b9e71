package tombstone

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/report"
)

// A session's hash has three parts of partBytes each: for its room, its participant and its id.
const partBytes = 8

// session is the tombstone of a session.
type session struct {
	_ struct{} `cbor:",toarray"`
	// At is the time of the latest erasure that met the session. The rest is as in command.ErasedSession.
	At, Since int64
	Open      bool
	// Homeless says that a restore has left it on every shard.
	Homeless bool
}

// UnmarshalCBOR also reads one that was stored before it had Open and Homeless.
func (t *session) UnmarshalCBOR(stored []byte) error {
	type plain session
	return cborenc.UnmarshalGrown(stored, 4, (*plain)(t))
}

func (t *session) describe(key string) command.ErasedSession {
	rest := []byte(key[len(sessionPrefix):])
	joinedAt, _ := binary.Varint(rest[3*partBytes:])
	return command.ErasedSession{Hash: rest[:3*partBytes], Since: t.Since, JoinedAt: joinedAt, Open: t.Open}
}

func roomHash(room string) string { return Hash(room)[:partBytes] }

// participantHash starts the hash of each of a participant's sessions in a room. No id has the byte between them, which is not UTF-8.
func participantHash(room, participant string) string {
	return roomHash(room) + Hash(room + "\xff" + participant)[:partBytes]
}

func sessionHash(room string, s *report.Session) string {
	return participantHash(room, s.Participant) + Hash(s.ID)[:partBytes]
}

// sessionKey finds a session by what a registration says of it. Its joined_at is 0 if it gives none.
func sessionKey(hash string, joinedAt int64) string {
	return string(binary.AppendVarint([]byte(sessionPrefix+hash), joinedAt))
}

// Describe names a session that existed by a time, for BurySessions.
func Describe(room string, s *report.Session, since int64) command.ErasedSession {
	if s.JoinedAt != 0 {
		since = min(since, s.JoinedAt)
	}
	return command.ErasedSession{Hash: []byte(sessionHash(room, s)), Since: since, JoinedAt: s.JoinedAt}
}

// AreSingle reports whether each entry names one session, as those from Describe do.
func AreSingle(sessions []command.ErasedSession) bool {
	return !slices.ContainsFunc(sessions, func(e command.ErasedSession) bool { return len(e.Hash) != 3*partBytes })
}

// BurySessions notes, on their room's home shard, the sessions that an erasure has met.
//
// A repeat may leave joined_at out, so each is kept under none. One that was registered ahead is also kept under
// its own. Any other joined_at shows by itself whether it is older than an erasure.
func (s Set) BurySessions(sessions []command.ErasedSession, at int64) error {
	return s.buryAll(sessions, session{At: at})
}

func (s Set) buryAll(sessions []command.ErasedSession, t session) error {
	for _, one := range sessions {
		if err := s.buryOne(&one, t); err != nil {
			return err
		}
	}
	return s.buryFingerprints(sessions, t.At)
}

func (s Set) buryOne(one *command.ErasedSession, t session) error {
	if isCrowd(one) {
		return s.buryCrowd(one, t.At)
	}
	if hasFingerprints(one) {
		return nil // they are buried together
	}
	t.Since, t.Open = one.Since, one.Open
	err := s.burySession(sessionKey(string(one.Hash), 0), t)
	if err == nil && one.JoinedAt > one.Since {
		err = s.burySession(sessionKey(string(one.Hash), one.JoinedAt), t)
	}
	return err
}

func (s Set) burySession(key string, t session) error {
	before, found, err := s.session(key)
	if found {
		t = session{At: max(t.At, before.At), Since: min(t.Since, before.Since), Open: t.Open || before.Open, Homeless: t.Homeless || before.Homeless}
	}
	if err == nil && t != before {
		s.Table.Put(key, t)
	}
	return err
}

func (s Set) session(key string) (t session, found bool, err error) {
	found, err = s.Table.Get(key, &t)
	return t, found && t.At >= s.Horizon, err
}

// SessionsOf returns, in order, those of a participant's sessions in a room that an erasure has met.
func (s Set) SessionsOf(room, participant string) (met []command.ErasedSession, _ error) {
	stored, err := s.Table.Under(sessionPrefix + participantHash(room, participant))
	if err != nil {
		return nil, err
	}
	for _, key := range slices.Sorted(maps.Keys(stored)) {
		t, found, err := s.session(key)
		if err != nil {
			return nil, err
		}
		if found {
			met = append(met, t.describe(key))
		}
	}
	return met, nil
}

// homelessKey has a tombstone for as long as any that BuryHomeless has left.
const homelessKey = sessionPrefix

// BuryHomeless is BurySessions for those of an erasure that a restore repeats. The backup may lack their rooms, so every shard gets them.
func (s Set) BuryHomeless(sessions []command.ErasedSession, at int64) error {
	return errors.Join(s.buryAll(sessions, session{At: at, Homeless: true}), s.burySession(homelessKey, session{At: at}))
}

// Homeless returns what BuryHomeless has been given, for a shard that is added later.
func (s Set) Homeless(search Search) (met []command.ErasedSession, _ error) {
	if _, found, err := s.session(homelessKey); !found {
		return nil, err
	}
	crowds, err := s.Table.Under(crowdPrefix)
	for key := range crowds {
		t, unread := s.crowd(key[len(crowdPrefix):])
		if t.At != 0 {
			hash := append([]byte(key[len(crowdPrefix):][:partBytes]), t.Fingerprints...)
			met = append(met, command.ErasedSession{Hash: hash, Since: t.Since, JoinedAt: t.LatestJoin, Open: t.Open})
		}
		err = errors.Join(err, unread)
	}
	unread := s.eachSession(search, "", func(key string, t *session) {
		if t.Homeless {
			met = append(met, t.describe(key))
		}
	})
	return met, errors.Join(err, unread)
}

// Search visits the keys that have a prefix, in any order, and perhaps twice. Unlike a Table, it can take millions.
type Search func(prefix string, visit func(key string, value []byte) (more bool)) error

func (s Set) eachSession(search Search, hashPrefix string, visit func(key string, t *session)) error {
	var damaged error
	err := search(sessionPrefix+hashPrefix, func(key string, value []byte) bool {
		var t session
		damaged = cmp.Or(damaged, cborenc.Unmarshal(value, &t))
		if damaged == nil && t.At >= s.Horizon {
			visit(key, &t)
		}
		return damaged == nil
	})
	return cmp.Or(err, damaged)
}
