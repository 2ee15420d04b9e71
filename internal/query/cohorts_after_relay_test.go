package query_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
)

// The relay has a quarter of the members, and fails from 12 s before their provider does.
func TestACohortsIncidentDoesNotStartWithARelaysEarlierFault(t *testing.T) {
	t.Parallel()
	rooms, well := offline.New(offline.Options{}), meeting{people: 5, senders: 1, seconds: 90, noCameras: true}
	for n := range 32 {
		m := well
		m.downlink = map[int]runs{1: {{47, 53}}}
		if n%4 == 0 {
			m.downlink = map[int]runs{1: {{35, 53}}, 2: {{35, 50}}, 3: {{35, 50}}, 4: {{35, 50}}}
		}
		m.addTo(rooms, fmt.Sprint(n), fmt.Sprint("r", n%4), func(i int) string {
			if i == 1 {
				return "failing"
			}
			return fmt.Sprint("sound-", (n/4+i)%4)
		})
	}
	all := orPanic(rooms.Incidents(t.Context(), &incident.Filter{Span: clock.Always, Limit: math.MaxInt}))
	found := slices.DeleteFunc(all, func(i incident.Incident) bool { return i.Value != "failing" })
	if len(found) != 1 || found[0].Start < at(45) || found[0].Start > at(48) {
		t.Errorf("the provider's incidents are %v, not one from %d", found, at(47))
	}
	if v := orPanic(rooms.LinkingService().Verdict(t.Context(), "1", person(1), well.span(), query.Options{})); v.Cohort == nil {
		t.Errorf("a member on a healthy relay is not told of the cohort: %s", v.Sentence)
	}
}
