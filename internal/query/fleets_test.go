package query_test

import (
	"fmt"
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
)

// Each room has a second sender on another network. Were all senders hit, nothing would tell their provider from their relays.
func TestACohortIsFoundIfOnlyWhatItsMembersSendFails(t *testing.T) {
	m := meeting{people: 4, senders: 2, seconds: 70, noCameras: true, uplink: map[int]runs{0: {{35, 50}}}}
	if got := incidentsOfAProvider(t, m, 0); len(got) != 1 || got[0].Side != verdict.Cohort {
		t.Errorf("the fault has %d incidents: %+v", len(got), got)
	}
}

func TestNoCohortIsFoundIfAllSendersFailAlike(t *testing.T) {
	m := meeting{people: 4, senders: 2, seconds: 70, noCameras: true, uplink: map[int]runs{0: {{35, 50}}, 1: {{35, 50}}}}
	for _, i := range incidentsOfAProvider(t, m, 0) {
		if i.Side == verdict.Cohort {
			t.Error(i.Sentence)
		}
	}
}

func TestACohortIsFoundThoughAnotherFaultHidesItInBothSlices(t *testing.T) {
	expectIncident(t, pagesOf(t, openingAt("provider", 9107, 14)).incidents, verdict.Cohort)
}

// Forty other calls, each on a relay of its own, begin to suffer a second after the relay's ten, and go on for longer.
func TestARelayThatFailsAllItsRoomsIsBlamedThoughTroubleBeginsElsewhereToo(t *testing.T) {
	rooms, network := offline.New(offline.Options{}), func(int) string { return "one" }
	call := func(lossy runs) meeting {
		return meeting{people: 2, senders: 1, seconds: 70, noCameras: true, downlink: map[int]runs{1: lossy}}
	}
	ask := func() *verdict.Verdict {
		return orPanic(rooms.Service().Verdict(t.Context(), "0", person(1), clock.Span{From: at(30), To: at(60)}, query.Options{}))
	}
	for n := range 10 {
		call(runs{{40, 48}}).addTo(rooms, fmt.Sprint(n), "failing", network)
	}
	if v := ask(); v.Culprit != "failing" {
		t.Fatalf("with no other trouble, the verdict is %q", v.Sentence)
	}
	for n := range 40 {
		call(runs{{41, 55}}).addTo(rooms, fmt.Sprint("other-", n), fmt.Sprint("r", n), network)
	}
	if v := ask(); v.Culprit != "failing" {
		t.Errorf("the side is %s: %s", v.Side, v.Sentence)
	}
}

func TestARelayThatVerdictsBlameHasAnIncidentBesideASendersUplink(t *testing.T) {
	sc := openingAt("relay-and-uplink", 2, 0)
	p := pagesOf(t, sc)
	for _, c := range sc.Cases {
		v := orPanic(p.Verdict(t.Context(), sc.Room.ID, c.Ticket.Participant, clock.Span{From: c.Ticket.From, To: c.Ticket.To}, query.Options{}))
		if v.Side == verdict.Relay || v.Side == verdict.Sender {
			expectIncident(t, p.incidents, v.Side)
		}
	}
}
