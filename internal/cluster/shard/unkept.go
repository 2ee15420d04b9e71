package shard

import (
	"slices"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/report"
)

// What has expired stays so when the retention is lengthened. Until the longer one has built up, there is a time
// within it from which nothing is kept. A past stay of that time is refused, as it would be acknowledged and never served.

// UnkeptVersion is the cluster version from which that holds for each report, and not only for a registration.
const UnkeptVersion = 4

// unkept returns that time. It is empty in a cluster whose retention has built up.
func (s *Shard) unkept() clock.Span {
	logTime := s.counters.Timekeeper.LogTime
	return clock.Span{From: logTime.Now - s.Settings().Retention, To: logTime.Expired}
}

// beforeKept refuses new sessions that all lie in that time. home is nil for a new room.
func (s *Shard) beforeKept(home *held, sessions []report.Session) *apierr.Error {
	unkept := s.unkept()
	passes := func(session report.Session) (known bool) {
		if home != nil {
			_, known = home.known(session.ID)
		}
		return known || session.JoinedAt == 0 || session.JoinedAt < unkept.From || max(session.JoinedAt, session.LeftAt) >= unkept.To
	}
	// A stay that is still going on looks like a past one. It is as a rule registered alone, and a past room is not.
	mayGoOn := len(sessions) == 1 && !closing(sessions[0])
	if !s.guarding() || len(sessions) == 0 || mayGoOn || slices.ContainsFunc(sessions, passes) {
		return nil
	}
	return apierr.New(apierr.Invalid, "these sessions joined %s; register a stay that is still going on by itself", command.BeforeKept(unkept.To))
}
