package shard

import (
	"cmp"

	"example.com/freezeframe/internal/cluster/shard/command"
)

// A registration passes its room's home first, and can reach a further lane after an erasure that began later. And a restored
// backup may lack the room of an erased name. If the lane is not there to remember an erasure, a tombstone of the lane does.

// laneTombstonePrefix and a hash of a lane's name hold its laneTombstone.
const laneTombstonePrefix = "X"

type laneTombstone struct {
	// At is the time of the latest erasure.
	At int64
	// Gone says that a further lane's room was erased. No other room has a lane of this name.
	Gone bool `cbor:",omitempty"`
	// Names become the ErasedNames of the lane when it is made.
	Names map[uint64]int64 `cbor:",omitempty"`
}

func laneTombstoneKey(name command.LaneName) string {
	return hashedKey(laneTombstonePrefix, nameKey(name))
}

// laneTombstone returns what has been erased from a lane that does not exist.
func (s *Shard) laneTombstone(name command.LaneName) (t laneTombstone, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, err = s.table.get(laneTombstoneKey(name), &t); tombstoneExpired(t.At, s.LogTime()) {
		t = laneTombstone{}
	}
	return t, err
}

// noteInLaneTombstone records an erasure in a lane that does not exist, or no longer does.
func (s *Shard) noteInLaneTombstone(c *command.Erase) error {
	t, err := s.laneTombstone(c.Lane)
	if err != nil || !s.guarding() {
		return err
	}
	if t.At = max(t.At, c.Now, c.Repeats, s.LogTime().Now); c.OfNames() {
		t.Names = withErasedName(t.Names, c.Participant, cmp.Or(c.Repeats, c.Now), s.LogTime())
	} else {
		t.Gone, t.Names = true, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.table.put(laneTombstoneKey(c.Lane), t)
	return nil
}
