package shard

import "example.com/freezeframe/report"

// Both in ms of the log's time.
const (
	// weedEvery bounds how often a lane is read whole for its expired names.
	weedEvery = 24 * 60 * 60 * 1000
	// purgeDelay lets one purge, which rewrites all of a shard's keys, serve a day's recurring meetings.
	purgeDelay = 24 * 60 * 60 * 1000
)

// weed removes the expired names and notes of a lane in which some sessions are about to register.
// A lane that takes no registrations needs none of this, as it expires whole.
func (s *Shard) weed(h *held, joining []report.Session) error {
	tide := s.counters.Gauge.Tide
	if tide.Now < h.head.Weeded+weedEvery {
		return nil
	}
	if err := s.lockAndRecall(h); err != nil {
		return err
	}
	s.change(h)
	h.head.Weeded = tide.Now
	names := h.lane.ExpireNames(tide.Expired-tokenLife, joining)
	h.mu.Unlock()
	notes, err := s.expireNotes(h.id, tide.Expired)
	if (names || notes) && s.counters.PurgeAt == 0 {
		s.counters.PurgeAt = tide.Now + purgeDelay
	}
	return err
}
