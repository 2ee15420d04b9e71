package query_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/report"
)

func expectIncident(t *testing.T, all []incident.Incident, side verdict.Side) {
	t.Helper()
	if !slices.ContainsFunc(all, func(i incident.Incident) bool { return i.Side == side }) {
		t.Errorf("no incident blames a %s", side)
	}
}

// addTo holds the meeting in another room, on one relay. network gives each person's provider.
func (m meeting) addTo(rooms *offline.Rooms, room, relay string, network func(person int) string) {
	for i := range m.people {
		s := report.Session{ID: fmt.Sprint("s-", i), Participant: person(i), JoinedAt: start, Tags: report.NewTags(map[string]string{"network": network(i)})}
		orPanic(0, rooms.AddSession(room, &s))
		for second := range m.seconds {
			r := m.report(i, second)
			r.Relay = relay
			orPanic(0, rooms.AddReport(room, s.ID, r))
		}
	}
}

// incidentsOfAProvider holds the meeting in 24 rooms on three relays. The given people of each share a provider.
func incidentsOfAProvider(t *testing.T, m meeting, members ...int) []incident.Incident {
	return orPanic(fleetOfAProvider(m, members...).Incidents(t.Context(), &incident.Filter{Span: clock.Always, Limit: math.MaxInt}))
}

func fleetOfAProvider(m meeting, members ...int) *offline.Rooms {
	rooms := offline.New(offline.Options{})
	for n := range 24 {
		m.addTo(rooms, fmt.Sprint(n), fmt.Sprint("r", n%3), func(i int) string {
			if slices.Contains(members, i) {
				return "failing"
			}
			return fmt.Sprint("sound-", (n+i)%4)
		})
	}
	return rooms
}

// This shows that the next test's fleet is large enough.
func TestACohortIsFoundIfWhatItsMembersReceiveFails(t *testing.T) {
	m := meeting{people: 4, senders: 1, seconds: 70, noCameras: true, downlink: map[int]runs{1: {{35, 50}}}}
	expectIncident(t, incidentsOfAProvider(t, m, 1), verdict.Cohort)
}
