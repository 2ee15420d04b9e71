package shard

import (
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/report"
)

const (
	day = 24 * 60 * 60 * 1000
	// minExpiryPeriod, in ms, keeps a retention of seconds from having lanes read whole at every registration.
	minExpiryPeriod = 1000
)

// expiryPeriod, in ms, is how often a lane that stays in use is read whole for what has expired. It is also how long a purge,
// which rewrites all of a shard's keys, is put off so that one serves many rooms. Readers hide expired names and notes meanwhile.
func expiryPeriod(tide watermark.Tide) int64 {
	return min(day, max(minExpiryPeriod, (tide.Now-tide.Expired)/7))
}

// expireIfDue removes the expired sessions and notes of a lane in which some sessions are about to register.
func (s *Shard) expireIfDue(h *held, joining []report.Session) error {
	tide, period := s.counters.Gauge.Tide, int64(day)
	if s.ClusterVersion() >= 2 {
		period = expiryPeriod(tide)
	}
	if tide.Now < h.head.Weeded+period {
		return nil
	}
	if err := s.lockAndRecall(h); err != nil {
		return err
	}
	s.change(h)
	h.head.Weeded = tide.Now
	var changed bool
	if s.ClusterVersion() >= 2 {
		tide.Expired -= expiryMargin
		removed, _ := h.lane.ExpireSessions(tide, tokenLife)
		changed = removed > 0
	} else {
		changed = h.lane.ExpireNames(tide.Expired-tokenLife, joining)
	}
	h.mu.Unlock()
	notes, err := s.expireNotes(h.id, s.counters.Gauge.Tide.Expired)
	if (changed || notes) && s.counters.PurgeAt == 0 {
		s.counters.PurgeAt = tide.Now + period
	}
	return err
}
