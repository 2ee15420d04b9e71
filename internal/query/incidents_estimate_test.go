package query_test

import (
	"slices"
	"testing"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/report"
)

// webcastCase has the faults of both senders.
var webcastCase = incident.Case{Subject: incident.Subject{Room: "1"}, Slice: at(10) / incident.SliceMs}

func TestAnEstimateFindsTheIncidentsOfEverybody(t *testing.T) {
	t.Parallel()
	rooms := &panelRooms{Rooms: onlyWith(webcast.people, nil)}
	service := query.New(rooms, rooms.End)
	estimate := orPanic(service.EstimateCase(t.Context(), webcastCase, true))
	askedToEstimate := rooms.everybody.Swap(0)
	exact := orPanic(service.JudgeCase(t.Context(), webcastCase, true))
	alike := func(a, b incident.Incident) bool {
		return a.ID == b.ID && a.Blame == b.Blame && a.Estimated && !b.Estimated && 2*a.Affected > b.Affected && a.Affected < 2*b.Affected
	}
	if !estimate.Estimated || exact.Estimated || len(exact.Incidents) != 2 || !slices.EqualFunc(estimate.Incidents, exact.Incidents, alike) {
		t.Errorf("the panel shows\n%+v\nand everybody\n%+v", estimate, exact)
	}
	if askedToJudge := rooms.everybody.Load(); 2*askedToEstimate > askedToJudge {
		t.Errorf("the estimate put %d questions to everybody, and the judgement %d", askedToEstimate, askedToJudge)
	}
}

func TestWhenAnEstimateCountsEverybody(t *testing.T) {
	t.Parallel()
	for name, rooms := range map[string]*panelRooms{
		"the sender's audience is too small for a panel": {Rooms: onlyWith(webcast.people, func(i int, _ *report.Session) bool { return i < 450 })},
	} {
		service := query.New(rooms, rooms.End)
		got, want := orPanic(service.EstimateCase(t.Context(), webcastCase, true)), orPanic(service.JudgeCase(t.Context(), webcastCase, true))
		if got.Estimated || len(want.Incidents) == 0 || !slices.Equal(got.Incidents, want.Incidents) {
			t.Errorf("%s: the estimate is\n%+v\nand the judgement\n%+v", name, got, want)
		}
	}
}
