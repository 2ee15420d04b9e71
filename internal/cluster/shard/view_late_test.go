package shard_test

import (
	"testing"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/report"
)

func TestALateStayThatHasEndedCountsAsInRelease5UntilTheVersionRises(t *testing.T) {
	r := newRigAt(placement.VersionOfRelease5, 1, 8, start, 20_000, 1<<32)
	t.Cleanup(r.close)
	m := r.enter("talk", start-600_000, false, false)
	r.deliver(m, 0, pastSeconds, nil)
	r.runTo(r.now + 400_000)
	r.register(m.id, report.Session{ID: "late", Participant: "late", JoinedAt: m.opened, LeftAt: m.opened + 10_000})
	late := func() int {
		afterwards := clock.Span{From: m.opened + 40_000, To: m.opened + 60_000}
		return must(must(r.Open(t.Context(), m.id)).Ask(t.Context(), &scan.Question{Late: &afterwards})).Late
	}
	during := late()
	r.raiseTo(placement.VersionOfRelease6)
	if after := late(); during != 1 || after != 0 {
		t.Errorf("%d came late during the upgrade, and %d after it", during, after)
	}
}
