package shard

import (
	"cmp"
	"crypto/sha256"

	"example.com/freezeframe/internal/cluster/shard/command"
)

// A registration passes its room's home first, and can reach a further lane after an erasure that began later.
// If the lane is not there to remember that erasure, a tombstone of the lane does.

// laneTombstonePrefix and a hash of a lane's name hold its laneTombstone.
const laneTombstonePrefix = "X"

type laneTombstone struct {
	// At is the time of the latest erasure.
	At int64
	// Gone says that the room was erased. No other room has a lane of this name.
	Gone bool `cbor:",omitempty"`
	// Names become the ErasedNames of the lane when it is made.
	Names map[uint64]int64 `cbor:",omitempty"`
}

func laneTombstoneKey(name command.LaneName) string {
	sum := sha256.Sum256([]byte(nameKey(name)))
	return laneTombstonePrefix + string(sum[:16])
}

// laneTombstone returns what has been erased from a further lane that does not exist. It runs under Shard.mu.
func (s *Shard) laneTombstone(name command.LaneName) (t laneTombstone, err error) {
	if _, err = s.table.get(laneTombstoneKey(name), &t); tombstoneExpired(t.At, s.LogTime()) {
		t = laneTombstone{}
	}
	return t, err
}

// noteInLaneTombstone records an erasure in a further lane that does not exist, or no longer does. It runs under Shard.mu.
func (s *Shard) noteInLaneTombstone(c *command.Erase) error {
	if s.ClusterVersion() < 2 {
		return nil
	}
	t, err := s.laneTombstone(c.Lane)
	if err != nil {
		return err
	}
	if t.At = max(c.Now, s.LogTime().Now); c.Participant == "" {
		t.Gone, t.Names = true, nil
	} else {
		t.Names = withErasedName(t.Names, c.Participant, cmp.Or(c.Repeats, c.Now), s.LogTime())
	}
	s.table.put(laneTombstoneKey(c.Lane), t)
	return nil
}

// createFurther makes a further lane, or returns nil if its room has been erased.
func (s *Shard) createFurther(c *command.Register, now int64) (*held, error) {
	s.mu.Lock()
	t, err := s.laneTombstone(c.Lane)
	s.mu.Unlock()
	if t.Gone || err != nil {
		return nil, err
	}
	h := s.create(c.Lane, c.Floor, now)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.head.ErasedNames = t.Names
	return h, nil
}
