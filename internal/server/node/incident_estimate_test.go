package node_test

import (
	"testing"
	"time"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/server/node"
)

func TestALargeRoomsIncidentIsEstimatedAndThenCounted(t *testing.T) {
	t.Parallel()
	c := start(t, 3, node.Config{LaneSize: 200})
	m := call{id: "keynote", relay: "fra-1", opened: time.Now().Add(-time.Hour).Truncate(time.Minute).UnixMilli(), people: 700, hit: true, uplink: true}
	c.hold(m)
	router, subject := c.nodes[0].Router, incident.Subject{Room: m.id}

	var estimate query.Judgement
	c.eventually("the case is estimated", func() bool {
		var err error
		estimate, err = router.EstimateCase(c.ctx, incident.Case{Subject: subject, Slice: (m.opened + 40_000) / incident.SliceMs}, true)
		return err == nil
	})
	if len(estimate.Incidents) != 1 || !estimate.Incidents[0].Estimated {
		t.Fatalf("the estimate is %+v", estimate)
	}
	var stored []incident.Incident
	// While the reports arrive, the monitor may store a provisional count of those that it has.
	c.eventually("the monitor has stored the closed incident", func() bool {
		stored, _ = router.IncidentsAt(c.ctx, subject, m.span())
		return len(stored) > 0 && stored[0].Status != verdict.Provisional
	})
	if got := stored[0]; got.ID != estimate.Incidents[0].ID || got.Estimated || got.Affected != m.people-1 {
		t.Errorf("the incident is %+v, and its estimate %+v", got, estimate.Incidents[0])
	}
}
