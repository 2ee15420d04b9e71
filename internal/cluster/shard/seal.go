package shard

import (
	"errors"
	"time"

	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/internal/storage/history"
)

// write puts a checkpoint in history, whole or not at all.
func (s *Shard) write(c *checkpoint) error {
	commit := s.store.NewCommit(c.index)
	if err := s.fill(commit, c); err != nil {
		commit.Abort()
		return err
	}
	return commit.Finish()
}

func (s *Shard) fill(commit *history.Commit, c *checkpoint) error {
	if err := errors.Join(s.removeExpired(commit, c), s.removeExpiredPostings(commit, c), s.weedDirectories(commit, c)); err != nil {
		return err
	}
	for _, id := range c.erased {
		if err := s.dropLane(commit, id); err != nil {
			return err
		}
	}
	for _, id := range c.emptied {
		commit.DropLane(id)
	}
	job := s.opt.Sealing.Start()
	defer job.Stop()
	for _, ofAKind := range c.edits {
		for key, value := range ofAKind {
			job.Yield()
			if value == nil {
				commit.Delete([]byte(key))
			} else {
				commit.Put([]byte(key), value)
			}
		}
	}
	put := func(key string, v any) { commit.Put([]byte(key), cborenc.Marshal(v)) }
	put(countersKey, &c.counters)
	ofVotes, bytes := c.votes.Blocks(), 0
	for i := range c.lanes {
		bytes += len(c.lanes[i].block)
	}
	for _, block := range ofVotes {
		bytes += len(block.Bytes)
	}
	commit.Expect(len(c.lanes)+len(ofVotes), bytes)
	for _, l := range c.lanes {
		job.Yield()
		id := l.held.id
		put(laneKey(headPrefix, id), &l.head)
		put(laneKey(statePrefix, id), l.state.State())
		err := errors.Join(s.putTail(commit, rosterPrefix, id, l.state.Roster), s.putTail(commit, departedPrefix, id, l.state.Departed))
		if err != nil {
			return err
		}
		if l.block == nil {
			continue
		}
		if err := commit.AddBlock(l.historyID(), l.stretch.Filed(), l.stretch.Reports(), l.block); err != nil {
			return err
		}
	}
	put(votesKey, &c.votes.State)
	return putVotes(commit, ofVotes)
}

func (s *Shard) removeExpired(commit *history.Commit, c *checkpoint) error {
	if time.Now().Before(s.sealer.sweepDue) {
		return nil
	}
	s.sealer.sweepDue = time.Now().Add(sweepEvery)
	rewritten := map[uint64]bool{}
	for _, l := range c.lanes {
		rewritten[l.held.id] = true
	}
	lanes, keys, err := s.sweep(c.counters.Timekeeper.LogTime, rewritten)
	for _, id := range lanes {
		err = errors.Join(err, s.dropLane(commit, id))
	}
	for _, key := range keys {
		commit.Delete([]byte(key))
	}
	return err
}
