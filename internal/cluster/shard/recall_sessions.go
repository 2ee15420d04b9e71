package shard

import (
	"errors"
	"fmt"

	"example.com/freezeframe/internal/lane"
	"example.com/freezeframe/internal/storage/history"
	"example.com/freezeframe/report"
)

// unaskedSeals is how many checkpoints a lane keeps its departed in memory after a question.
// Reading them back takes about a millisecond for a full lane.
const unaskedSeals = 4

func (s *Shard) getMembers(id uint64, lengths lane.Lengths) (stored lane.Stored, err error) {
	var departedErr error
	stored.Roster, err = s.getPages(rosterPrefix, id, lengths.Roster)
	stored.Departed, departedErr = s.getPages(departedPrefix, id, lengths.Departed)
	return stored, errors.Join(err, departedErr)
}

// recall makes a lane whole. It runs under the lane's lock.
func (s *Shard) recall(h *held) error {
	if !h.lane.Lean() {
		return nil
	}
	stored, err := s.getMembers(h.id, h.lane.Lengths())
	if err != nil {
		return err
	}
	if err := h.lane.Recall(stored); err != nil && h.head.expired(s.LogTime()) {
		return ErrNoLane // the sweep has just removed it
	} else if err != nil {
		return fmt.Errorf("%w: lane %d: %w", history.ErrDamaged, h.id, err)
	}
	return nil
}

// recallFor does so if the lane could not otherwise tell whether it knows the sessions.
func (s *Shard) recallFor(h *held, sessions []report.Session) error {
	for i := range sessions {
		if h.lane.MayHaveShed(sessions[i].ID) {
			return s.recall(h)
		}
	}
	return nil
}

func (s *Shard) lockAndRecall(h *held) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	return s.recall(h)
}

// readWhole locks a lane for a question. Unless it fails, the caller unlocks it.
func (s *Shard) readWhole(h *held) error {
	_ = h.mu.giveWay(unpaused) // which cannot fail
	return s.glanceAt(h)
}

// glanceAt is readWhole for a reader that holds the lock too briefly to delay Apply, or is Apply.
func (s *Shard) glanceAt(h *held) error {
	for {
		if h.unasked.Load() != 0 {
			h.unasked.Store(0)
		}
		h.mu.RLock()
		if !s.halted.Load() && !h.lane.Lean() {
			return nil
		}
		h.mu.RUnlock()
		if s.halted.Load() {
			return errClosed
		} else if err := s.lockAndRecall(h); err != nil {
			return err
		}
	}
}

// visitWhole visits a lane under its lock, if it is still there, and returns how many sessions it has.
func (s *Shard) visitWhole(id uint64, visit func(*held)) (sessions int, err error) {
	s.mu.Lock()
	_, resident := s.lanes[id]
	h, err := s.hold(id)
	if !resident {
		delete(s.lanes, id) // or memory would fill with the whole retention's lanes
	}
	s.mu.Unlock()
	if h == nil {
		return 0, err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if err := s.recall(h); errors.Is(err, ErrNoLane) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	visit(h)
	return h.lane.Len(), nil
}

// readLane visits a whole lane under its read lock, unless it is gone or hidden.
func (s *Shard) readLane(id uint64, visit func(*held)) error {
	h, err := s.byID(id)
	if h == nil {
		return err
	}
	if err := s.glanceAt(h); errors.Is(err, ErrNoLane) {
		return nil
	} else if err != nil {
		return err
	}
	defer h.mu.RUnlock()
	if !h.head.Erasing && !h.head.expired(s.LogTime()) {
		visit(h)
	}
	return nil
}
