package shard

import (
	"crypto/sha256"
	"slices"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/report"
)

// A backend sends a whole session again, name included, to renew its token or to give its left_at, and it does not
// know what has been erased meanwhile. So an erasure leaves a tombstone: a hash of the id, and the time.

func tombstoneKey(room string) string {
	sum := sha256.Sum256([]byte(room))
	return tombstonePrefix + string(sum[:16])
}

func tombstoneExpired(erasedAt int64, logTime watermark.LogTime) bool {
	return erasedAt < logTime.Expired-tokenLife
}

// roomErasedAt returns when a room of this id was last erased, or 0.
func (s *Shard) roomErasedAt(room string) (at int64, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, err = s.table.get(tombstoneKey(room), &at); tombstoneExpired(at, s.LogTime()) {
		at = 0
	}
	return at, err
}

// withErasedName returns a new map, as a checkpoint may share the old one.
func withErasedName(before map[uint64]int64, participant string, at int64, logTime watermark.LogTime) map[uint64]int64 {
	names := map[uint64]int64{idHash(participant): at}
	for hash, earlier := range before {
		if !tombstoneExpired(earlier, logTime) {
			names[hash] = max(earlier, names[hash])
		}
	}
	return names
}

func closing(s report.Session) bool { return s.LeftAt != 0 }

// predates reports whether a registration is of a session that had joined by the time of an erasure.
func predates(s *report.Session, erasedAt int64) bool {
	return erasedAt != 0 && s.JoinedAt <= erasedAt && (s.JoinedAt != 0 || closing(*s))
}

// withoutErased takes the erased names out of a registration, and lists the sessions that had one. It also reports
// whether the registration only closes sessions of a room that has been erased. home is nil if there is no such room.
func (s *Shard) withoutErased(c *command.Assign, home *held) (nameless []int, void bool, err error) {
	if s.ClusterVersion() < 2 {
		return nil, false, nil
	}
	var roomErased int64
	if slices.ContainsFunc(c.Sessions, closing) {
		if roomErased, err = s.roomErasedAt(c.Room); err != nil {
			return nil, false, err
		}
	}
	void = home == nil && roomErased != 0
	for i := range c.Sessions {
		session := &c.Sessions[i]
		erased := closing(*session) && predates(session, roomErased)
		void = void && erased
		if home != nil && len(home.head.ErasedNames) > 0 {
			erased = erased || predates(session, home.head.ErasedNames[idHash(session.Participant)])
		}
		if erased && session.Name != "" {
			session.Name, nameless = "", append(nameless, i)
		}
	}
	if void || len(nameless) > 0 {
		s.counters.Erased = s.Begun() // the log has the name again
	}
	return nameless, void, nil
}

// erasedSince returns the time of an erasure of the room, or of one of the names, that was made after a registration was
// proposed, or 0. A proposal can reach the log long after its caller was told that it failed.
func (s *Shard) erasedSince(c *command.Assign, home *held) (at int64, err error) {
	if s.ClusterVersion() < 2 {
		return 0, nil
	}
	// Most registrations are younger than their room, and so than any erasure of its id.
	if home == nil || c.Now < home.head.LastExpiry {
		at, err = s.roomErasedAt(c.Room)
	}
	if home != nil && len(home.head.ErasedNames) > 0 {
		for i := range c.Sessions {
			at = max(at, home.head.ErasedNames[idHash(c.Sessions[i].Participant)])
		}
	}
	if at <= c.Now {
		at = 0
	}
	return at, err
}

// blankOvertaken takes out of a further lane's registration the names that were erased after it had passed the home.
func (h *head) blankOvertaken(c *command.Register) (blanked bool) {
	for i := 0; i < len(c.Sessions) && len(h.ErasedNames) > 0; i++ {
		if session := &c.Sessions[i]; session.Name != "" && c.Now < h.ErasedNames[idHash(session.Participant)] {
			session.Name, blanked = "", true
		}
	}
	return blanked
}

// voidPlaces answers a registration that an erasure has made void. No lane has the id 0, so its tokens work no better than those from before.
func (s *Shard) voidPlaces(sessions int) []command.Place {
	return slices.Repeat([]command.Place{{Address: command.Address{Shard: s.id}}}, sessions)
}

// expiredTombstones finds the keys of the stored tombstones that already count as absent.
func (s *Shard) expiredTombstones(logTime watermark.LogTime) ([]string, error) {
	rooms, err := expiredUnder(s, tombstonePrefix, logTime, func(at int64) int64 { return at })
	if err != nil {
		return nil, err
	}
	lanes, err := expiredUnder(s, laneTombstonePrefix, logTime, func(t laneTombstone) int64 { return t.At })
	return append(rooms, lanes...), err
}

func expiredUnder[T any](s *Shard, prefix string, logTime watermark.LogTime, erasedAt func(T) int64) (keys []string, err error) {
	err = s.store.Scan([]byte(prefix), func(key, value []byte) error {
		var tombstone T
		err := cborenc.Unmarshal(value, &tombstone)
		if err == nil && tombstoneExpired(erasedAt(tombstone), logTime) {
			keys = append(keys, string(key))
		}
		return err
	})
	return keys, err
}
