package shard

import (
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/watermark"
)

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

// SharedRoom returns the room of a lane that is in memory, if that room has other lanes too.
func (s *Shard) SharedRoom(lane uint64) (room watermark.RoomKey, shared bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := s.lanes[lane]
	if h == nil || !h.partOfRoom.Load() {
		return 0, false
	}
	return watermark.KeyOf(h.head.Name.Room), true
}

// LanesInMemory returns those of some rooms that have several lanes. A lane whose clients report is always in memory.
func (s *Shard) LanesInMemory(rooms map[watermark.RoomKey]bool) (lanes []uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, h := range s.lanes {
		if h.partOfRoom.Load() && rooms[watermark.KeyOf(h.head.Name.Room)] {
			lanes = append(lanes, id)
		}
	}
	return lanes
}

func (h *held) present() int {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.lane.Present()
}

// tellAsked passes on the sessions of a ticket's person, if its span reaches into the time that their clients may not have sent yet.
func (s *Shard) tellAsked(h *held, q *scan.Question, answer *scan.Answer) {
	if q.Hurry && s.opt.Awaited != nil {
		for _, participant := range q.People {
			for _, slot := range h.toWake(participant) {
				s.opt.Awaited(s.id, h.id, slot)
			}
		}
	}
	c := q.Coverage
	if s.opt.Asked == nil || answer == nil || len(answer.People) == 0 || c == nil || c.Complainant == "" {
		return
	}
	if now := s.LogTime().Now; c.Ends.To < now-gatheredFor || c.Ends.From > now+gatheredFor {
		return
	}
	for _, slot := range h.toWake(c.Complainant) {
		s.opt.Asked(s.id, h.id, h.present(), slot)
	}
}

// toWake returns the slots of a participant's latest sessions that may still report.
func (h *held) toWake(participant string) []uint32 {
	h.mu.RLock()
	defer h.mu.RUnlock()
	slots := h.lane.Reporting(participant)
	return slots[max(0, len(slots)-wokenSessions):]
}
