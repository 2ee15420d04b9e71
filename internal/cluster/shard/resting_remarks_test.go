package shard_test

import (
	"fmt"
	"slices"
	"testing"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/report"
)

// Two people in a further lane send a last report. One then watches on a television, and the other is removed much later.
func TestARemarkIsObservedOnceItsLaneRests(t *testing.T) {
	t.Parallel()
	const hour = 3_600_000
	for version, later := range map[int]int64{placement.VersionOfRelease5: hour, placement.LatestClusterVersion: 6 * hour} {
		s := &series{rig: newRigAt(version, 3, 2, start, 5000, 1<<32), t: t}
		opened := s.rig.meet(keynote, "s-", meetingSeconds, "u-0", "u-1", "anna", "ben")
		remark := func(person string, leftAt int64, r report.Remark) {
			s.register(keynote, report.Session{ID: fmt.Sprint("s-", person), Participant: person, Name: "Name of " + person, Role: report.Viewer, JoinedAt: opened, LeftAt: leftAt, Remark: r})
		}
		s.skipTo(opened + later + 120_000)
		remark("anna", 0, report.Remark{Measured: report.False})
		remark("ben", opened+later, report.Remark{LeftReason: "PARTICIPANT_REMOVED"})
		s.settle()
		for person, want := range map[string]struct {
			at   int64
			kind verdict.ObservationKind
		}{"anna": {opened + hour, verdict.NoReports}, "ben": {opened + later, verdict.Removed}} {
			v := must(s.service().Verdict(t.Context(), keynote, person, clock.Instant(want.at).Widen(60_000, 60_000), query.Options{}))
			if !slices.ContainsFunc(v.Observations, func(o verdict.Observation) bool { return o.Kind == want.kind }) {
				t.Errorf("at cluster version %d, %s has the observations %+v", version, person, v.Observations)
			}
		}
		s.close()
	}
}
