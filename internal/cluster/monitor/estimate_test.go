package monitor

import (
	"context"
	"testing"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/query"
)

func TestEverybodyIsCountedAsAnIncidentEndsAndAsItsCaseCloses(t *testing.T) {
	var truth query.Judgement
	counted := 0
	d := newDocket(&monitor{Config: Config{
		Judge: func(context.Context, incident.Case, bool) (query.Judgement, error) {
			counted++
			return truth, nil
		},
		Estimate: func(context.Context, incident.Case, bool) (query.Judgement, error) {
			estimate := truth.Incidents[0]
			estimate.MarkEstimated()
			if estimate.End != 0 {
				estimate.End += 2 * incident.LullMs // so the panel never agrees
			}
			return query.Judgement{Incidents: []incident.Incident{estimate}, Closed: truth.Closed, Estimated: true}, nil
		},
	}})
	o := new(openCase)
	for round, step := range []struct {
		end         int64
		closed      bool
		wantCounted int
	}{{0, false, 0}, {0, false, 0}, {9000, false, 1}, {9000, false, 1}, {9000, false, 1}, {9000, true, 2}} {
		truth = query.Judgement{Incidents: []incident.Incident{{ID: "a", Start: 1000, End: step.end}}, Closed: step.closed}
		r := &result{of: o}
		o.prepare(r)
		var err error
		r.Judgement, err = d.judgeOrEstimate(t.Context(), r)
		lasts := step.end == 0
		if err != nil || counted != step.wantCounted || len(r.Incidents) != 1 || r.Incidents[0].Estimated != lasts || r.Closed != step.closed {
			t.Fatalf("round %d: everybody was counted %d times, and the judgement is %+v, %v", round, counted, r.Judgement, err)
		}
		o.last = r
	}
}
