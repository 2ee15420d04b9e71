package shard

import "example.com/freezeframe/internal/lane/scan"

// gatheredFor is how far back, in ms, the reports go that clients may still be gathering.
const gatheredFor = 11_000

// wokenSessions is how many of a person's latest sessions a ticket wakes in one lane.
const wokenSessions = 3

// Present returns about how many sessions are in a lane now, and 0 if it is not in memory.
func (s *Shard) Present(lane uint64) int {
	s.mu.Lock()
	h := s.lanes[lane]
	s.mu.Unlock()
	if h == nil {
		return 0
	}
	return h.present()
}

func (h *held) present() int {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.lane.Present()
}

// tellAsked passes on the sessions of a ticket's person, if its span reaches into the time that their clients may not have sent yet.
func (s *Shard) tellAsked(h *held, q *scan.Question, answer *scan.Answer) {
	c := q.Coverage
	if s.opt.Asked == nil || answer == nil || len(answer.People) == 0 || c == nil || c.Complainant == "" {
		return
	}
	if now := s.LogTime().Now; c.Ends.To < now-gatheredFor || c.Ends.From > now+gatheredFor {
		return
	}
	h.mu.RLock()
	present, slots := h.lane.Present(), h.lane.Reporting(c.Complainant)
	h.mu.RUnlock()
	for _, slot := range slots[max(0, len(slots)-wokenSessions):] {
		s.opt.Asked(s.id, h.id, present, slot)
	}
}
