package tombstone

import (
	"bytes"
	"cmp"
	"slices"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/report"
)

// A crowd is one entry that stands for all of an erased room's sessions, where even their fingerprints are too many, or
// release 4.0.0 has logged none. It gives the latest joined_at that any of them can have,
// and is Open if any could come again without showing its age. A session that may be one of a crowd cannot be told from
// a new one. It is therefore stored, so that no report is lost, but without its name.

// mostListed is the most tombstones of one room that are given whole.
const mostListed = 1000

// Crowd returns the entry that stands for some sessions of one room. They may include an earlier crowd.
func Crowd(sessions []command.ErasedSession) []command.ErasedSession {
	all := command.ErasedSession{Hash: sessions[0].Hash[:partBytes]}
	for _, one := range sessions {
		ahead := !isCrowd(&one) && one.JoinedAt > one.Since
		all.JoinedAt, all.Open = max(all.JoinedAt, one.JoinedAt, one.Since), all.Open || one.Open || ahead
	}
	return []command.ErasedSession{all}
}

func isCrowd(e *command.ErasedSession) bool { return len(e.Hash) == partBytes }

// HasCrowd reports whether one is among some entries.
func HasCrowd(sessions []command.ErasedSession) bool {
	return slices.ContainsFunc(sessions, func(e command.ErasedSession) bool { return isCrowd(&e) })
}

// FingerprintsIn lists the erased sessions that existed by a time, in the room with a Hash. Later ones are of a later meeting.
func (s Set) FingerprintsIn(room []byte, by int64, search Search) ([]command.ErasedSession, error) {
	var all Fingerprints
	err := s.eachSession(search, string(room[:partBytes]), func(key string, t *session) {
		if t.Since <= by {
			all.add(t.describe(key))
		}
	})
	return all.Entries(), err
}

// SessionsIn returns, in order, those of a room's sessions that an erasure has met, or else their fingerprints.
func (s Set) SessionsIn(room string, search Search) (met []command.ErasedSession, _ error) {
	var all Fingerprints
	err := s.eachSession(search, roomHash(room), func(key string, t *session) {
		one := t.describe(key)
		all.add(one)
		if len(met) <= mostListed {
			met = append(met, one)
		}
	})
	if len(met) > mostListed {
		return all.Entries(), err
	}
	order := func(a, b command.ErasedSession) int {
		return cmp.Or(bytes.Compare(a.Hash, b.Hash), cmp.Compare(a.JoinedAt, b.JoinedAt))
	}
	slices.SortStableFunc(met, order)
	return slices.CompactFunc(met, func(a, b command.ErasedSession) bool { return order(a, b) == 0 }), err
}

// crowd is the tombstone of one.
type crowd struct {
	At, LatestJoin int64
	Open           bool
	// Fingerprints, in place of those two, are of sessions that existed by Since.
	Fingerprints []byte `cbor:",omitempty"`
	Since        int64  `cbor:",omitempty"`
}

func (s Set) crowd(roomHash string) (t crowd, _ error) {
	if _, err := s.Table.Get(crowdPrefix+roomHash, &t); err != nil || t.At < s.Horizon {
		return crowd{}, err
	}
	return t, nil
}

func (s Set) buryCrowd(e *command.ErasedSession, at int64) error {
	before, err := s.crowd(string(e.Hash))
	if err == nil {
		s.Table.Put(crowdPrefix+string(e.Hash), crowd{At: max(at, before.At), LatestJoin: max(e.JoinedAt, before.LatestJoin), Open: e.Open || before.Open})
	}
	return err
}

// mayBeOfCrowd reports whether a session must lose its name because it may be one of a crowd.
// Those of a crowd that had all ended may be loaded again, unless their own name was erased too.
func (s Set) mayBeOfCrowd(room string, session *report.Session, nameErased bool) (bool, error) {
	t, err := s.crowd(roomHash(room))
	return t.At != 0 && session.JoinedAt <= t.LatestJoin && (t.Open || nameErased), err
}
