package shard

import (
	"errors"
	"runtime"
	"slices"
	"time"

	"example.com/freezeframe/internal/core/lane"
	"example.com/freezeframe/internal/pack"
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
	if err := s.removeExpired(commit, c); err != nil {
		return err
	}
	for _, id := range c.erased {
		if err := s.dropLane(commit, id); err != nil {
			return err
		}
	}
	for key, value := range c.edits {
		if value == nil {
			commit.Delete([]byte(key))
		} else {
			commit.Put([]byte(key), value)
		}
	}
	put := func(key string, v any) { commit.Put([]byte(key), pack.Marshal(v)) }
	put(countersKey, &c.counters)
	var blocks blockWriter
	for _, l := range c.lanes {
		id := l.held.id
		put(laneKey(headPrefix, id), &l.head)
		put(laneKey(statePrefix, id), l.state.State())
		departed, kept := l.state.Departed()
		pagedList{departed, kept}.put(commit, departedPrefix, id)
		l.overflow.put(commit, overflowPrefix, id)
		if l.members != nil {
			l.members.put(commit, id)
		}
		if err := blocks.write(commit, id, l.stretch); err != nil {
			return err
		}
	}
	return nil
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
	lanes, keys, err := s.sweep(c.counters.Gauge.Tide, rewritten)
	for _, id := range lanes {
		err = errors.Join(err, s.dropLane(commit, id))
	}
	for _, key := range keys {
		commit.Delete([]byte(key))
	}
	return err
}

// yieldReports take about a millisecond to code. After so many, whatever waits for a core goes first.
const yieldReports = 3000

// blockWriter keeps its buffers from one lane to the next.
type blockWriter struct {
	records []history.Record
	windows []byte
	coded   int // since it last yielded
}

func (w *blockWriter) write(commit *history.Commit, id uint64, stretch *lane.Stretch) (err error) {
	if stretch.Ends().Empty() {
		return nil
	}
	if w.windows = w.windows[:0]; stretch.WorthStoring() {
		if w.windows, err = stretch.Windows().AppendBinary(w.windows); err != nil {
			return err
		}
	}
	return commit.AddBlock(id, stretch.Ends(), func(yield func(history.Series) bool) {
		for slot, series := range stretch.Sessions() {
			w.records = slices.Grow(w.records[:0], len(series))[:len(series)]
			for i := range series {
				from, to := &series[i], &w.records[i]
				to.Layout, to.Row, to.Late, to.Loose, to.At = from.Layout, from.Row, from.Late, from.Loose, from.At
			}
			if !yield(history.Series{Slot: slot, Records: w.records}) {
				return
			}
			if w.coded += len(w.records); w.coded >= yieldReports {
				w.coded = 0
				runtime.Gosched()
			}
		}
	}, w.windows)
}
