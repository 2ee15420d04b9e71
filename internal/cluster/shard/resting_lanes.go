package shard

import (
	"errors"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/lane/scan"
)

// A further lane comes to rest once nothing has changed in it for the lateness allowance. Its head then has all that it adds
// to a question on another time, so such a question does not load it (see roomlanes.go). Any change ends the rest, in the
// command that makes it. Both happen in the lane's own log, so every copy agrees, and no other shard need be told.

// Each tick looks at up to restChecks of the lanes that are not at rest, and stops once it has read restStep sessions.
const restChecks, restStep = 8, 2000

// rest never changes.
type rest struct {
	scan.Rest
	// Frontier is the lane's RestingFrontier, and Active is as in its head.
	Frontier, Active int64
	// ID is the lane's, and Index is that of the tick at which it came to rest.
	ID, Index uint64
}

// stir must precede a change of a further lane.
func (s *Shard) stir(h *held) {
	if h.head.Stirring {
		return
	}
	s.counters.Stirring = append(s.counters.Stirring, h.id)
	s.setRest(h, nil)
}

func (s *Shard) setRest(h *held, r *rest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	h.head.Rest, h.head.Stirring = r, r == nil
	s.rooms.note(h.head.Name, r)
}

// restQuietLanes goes round the further lanes that are not at rest.
func (s *Shard) restQuietLanes(index uint64) error {
	queue := &s.counters.Stirring
	for checks, read := min(restChecks, len(*queue)), 0; checks > 0 && read < restStep; checks-- {
		id := (*queue)[0]
		*queue = (*queue)[1:]
		h, err := s.byID(id)
		if err != nil {
			return err
		}
		if h == nil || h.head.expired(s.LogTime()) {
			continue
		}
		if err := s.restIfQuiet(h, index); err != nil && !errors.Is(err, ErrNoLane) {
			return err
		}
		if h.head.Stirring {
			*queue = append(*queue, id)
		} else {
			read += h.lane.Len()
		}
	}
	return nil
}

func (s *Shard) restIfQuiet(h *held, index uint64) error {
	logTime := h.timeAt(s.LogTime())
	h.mu.RLock()
	frontier, rests := h.lane.RestingFrontier(logTime)
	h.mu.RUnlock()
	if !rests || h.head.Erasing {
		return nil
	}
	if err := s.lockAndRecall(h); err != nil {
		return err
	}
	h.mu.RLock()
	summed := scan.RestOf(&view{shard: s, held: h, logTime: logTime}, h.lane.JoinedLate(), !s.replaysBefore(placement.VersionOfRelease6))
	h.mu.RUnlock()
	s.markDirty(h)
	s.setRest(h, &rest{Rest: summed, Frontier: frontier, Active: h.head.Active, ID: h.id, Index: index})
	return nil
}

// An export or an erasure may read thousands of resting lanes in a minute. Beyond mostLoadedResting, those leave memory
// that nobody has used for restingUnusedMs, without the wait for idleSeals.
const mostLoadedResting, restingUnusedMs = 64, 5000

// evictResting runs in Apply, which must not lose a lane that it is changing.
func (s *Shard) evictResting() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for checks := len(s.loadedResting); checks > 0 && len(s.loadedResting) > mostLoadedResting; checks-- {
		h := s.lanes[s.loadedResting[0]]
		s.loadedResting = s.loadedResting[1:]
		switch {
		case h == nil || h.head.Rest == nil || h.head.Rest.Index > s.Durable():
		case h.usedAt > s.LogTime().Now-restingUnusedMs:
			s.loadedResting = append(s.loadedResting, h.id)
		default:
			s.saver.recent[h.id%recentLanes] = nil
			delete(s.lanes, h.id)
			delete(s.ids, h.head.Name)
		}
	}
}
