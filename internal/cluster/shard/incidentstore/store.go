// Package incidentstore keeps a shard's incidents, and knows which cases must be judged again.
//
// A case is one subject, such as a room or a relay, during one slice of time. The write path only notes trouble in the
// shard's book of votes. The cluster's monitor reads those notes as Suspects, judges them, and sends its findings back
// through the log as a Review. So every replica stores the same incidents, and a new monitor goes on where the last stopped.
//
// A judgement replaces all of its case's incidents, unless the stored one began later, so repeats and overtaking do no
// harm. The events for the webhook are queued by the same command, and stay until a later Review says that they were
// delivered. A case that is closed records what it has read, and is opened again when a late report or an erasure changes that.
package incidentstore

import (
	"errors"
	"strings"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/table"
	"example.com/freezeframe/internal/lane/votes"
	"example.com/freezeframe/internal/lane/watermark"
)

// Shard is what the store needs to know of the replica that it is part of.
type Shard interface {
	ClusterVersion() int
	LogTime() watermark.LogTime
	// Begun is the log index of the command that is being applied.
	Begun() uint64

	// The rest take the table's lock.

	// HomeOf returns the id of a room's home lane, or 0 if the shard does not have the room.
	HomeOf(room string) (lane uint64, err error)
	// RoomOf returns the room of a lane, unless the lane is gone.
	RoomOf(lane uint64) (room string, found bool, err error)
	// RoomErasedAt returns when a room of this id was last erased, or 0.
	RoomErasedAt(room string) (int64, error)
}

// Store has all its state in the table and the book. Only the goroutine that applies the log may call Review and RemoveLane.
type Store struct {
	shardID uint32
	shard   Shard
	table   *table.Table
	votes   *votes.Book
}

// New returns the store of one replica.
func New(shardID uint32, shard Shard, keys *table.Table, book *votes.Book) *Store {
	return &Store{shardID: shardID, shard: shard, table: keys, votes: book}
}

// Review applies what the monitor has judged, forwarded and delivered, and removes some of what has expired.
func (s *Store) Review(c *command.Review, marksRevised bool) error {
	for _, settled := range c.Settled {
		if err := s.settle(settled); err != nil {
			return err
		}
	}
	recent, err := s.changesMissedBy(c.Judged)
	if err != nil {
		return err
	}
	for i := range c.Judged {
		if err := s.storeCase(&c.Judged[i], i, c.Audience, recent, marksRevised); err != nil {
			return err
		}
	}
	if err := s.takeChanges(c); err != nil {
		return err
	}
	s.table.Lock()
	defer s.table.Unlock()
	for _, key := range c.Delivered {
		if strings.HasPrefix(string(key), eventPrefix) {
			s.table.Delete(string(key))
		}
	}
	return errors.Join(s.expireIncidents(), s.expireReaders())
}

func (s *Store) settle(settled command.Settled) error {
	if settled.Key.Lane != 0 {
		// The incidents of a lane that is gone went with it, and no judgement will come to unpin their notes.
		if _, found, err := s.shard.RoomOf(settled.Key.Lane); err != nil {
			return err
		} else if !found {
			s.votes.Pin(settled.Key, false)
		}
	}
	s.votes.Judged(settled.Key, settled.Reports)
	return nil
}
