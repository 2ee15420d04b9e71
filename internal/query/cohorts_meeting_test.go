package query_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
)

// The recording is a cluster's export of generated reports. AS4 fails for 8 s, just as AS0's fault ends and AS1's begins.
// Most of those who were spared beside its members are on those two.
func TestACohortIsFoundThoughItsWitnessesAreInTwoOthersThatFail(t *testing.T) {
	const began, ended = 1799514286000, 1799514294000
	rooms := recorded(t, "three-providers")
	all := orPanic(rooms.Incidents(t.Context(), &incident.Filter{Span: clock.Always, Limit: math.MaxInt}))
	found := slices.DeleteFunc(all, func(i incident.Incident) bool { return i.Value != "AS4" })
	if len(found) != 1 || found[0].Start < began-2000 || found[0].Start > began+2000 || found[0].End > ended+2000 {
		t.Errorf("the incidents of AS4 are %v, not one from %d to %d", found, int64(began), int64(ended))
	}
}

// So many rooms are hit on every relay that the host's verdict may stay undecided.
func TestASenderIsToldOfACohortThatLostWhatItSent(t *testing.T) {
	rooms := offline.New(offline.Options{})
	well := meeting{people: 4, senders: 1, seconds: 70, noCameras: true}
	for n := range 48 {
		m := well
		if n < 36 {
			m.uplink = map[int]runs{0: {{35, 50}}}
		}
		m.addTo(rooms, fmt.Sprint(n), fmt.Sprint("r", n%3), func(i int) string {
			if i == 0 && n < 36 {
				return "failing"
			}
			return fmt.Sprint((n/3 + i) % 4)
		})
	}
	v := orPanic(rooms.LinkingService().Verdict(t.Context(), "0", person(0), well.span(), query.Options{}))
	if v.Cohort == nil || v.Cohort.Value != "failing" {
		t.Errorf("the cohort is %v: %s", v.Cohort, v.Sentence)
	}
}

// The votes are those of a site whose relays all fail together, and only the senders' tags show the other suspect.
func TestAProviderThatHasEveryRoomsOnlySenderConvictsNoRelay(t *testing.T) {
	m := meeting{people: 4, senders: 1, seconds: 70, noCameras: true, uplink: map[int]runs{0: {{35, 50}}}}
	for _, i := range incidentsOfAProvider(t, m, 0) {
		if i.Side == verdict.Relay {
			t.Errorf("a healthy relay has an incident: %s", i.Sentence)
		}
	}
	service := fleetOfAProvider(m, 0).Service()
	for i := range m.people {
		v := orPanic(service.Verdict(t.Context(), "0", person(i), m.span(), query.Options{}))
		suspected := func(culprit string) bool {
			return slices.ContainsFunc(v.Suspects, func(b verdict.Blame) bool { return b.Culprit == culprit })
		}
		if v.Side != verdict.Inconclusive || !suspected(person(0)) || !suspected("r0") {
			t.Errorf("%s is told: %s", person(i), v.Sentence)
		}
	}
}

// The same reports convict the relays if the senders are on many networks.
func TestRelaysThatLoseWhatTheSendersOfManyNetworksSendHaveIncidents(t *testing.T) {
	m := meeting{people: 4, senders: 1, seconds: 70, noCameras: true, uplink: map[int]runs{0: {{35, 50}}}}
	expectIncident(t, incidentsOfAProvider(t, m), verdict.Relay)
}
