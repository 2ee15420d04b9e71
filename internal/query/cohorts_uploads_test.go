package query_test

import (
	"fmt"
	"math"
	"testing"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/report"
)

// In each of 16 meetings everybody sends, and one person is on the provider. The others lose one sender of four, which turns no vote.
func TestAProviderThatFailsUploadsInMeetingsIsOneIncident(t *testing.T) {
	const member, from, to = 1, 45, 65
	for name, change := range map[string]func(r *report.Report, i int, second int64){
		"lossy": func(*report.Report, int, int64) {},
		"dead":  func(r *report.Report, i int, second int64) { cutOff(r, i, member, second-from, to-from) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rooms, m := offline.New(offline.Options{}), meeting{people: 5, senders: 5, seconds: 110, uplink: map[int]runs{member: {{from, to}}}}
			for n := range 16 {
				for i := range m.people {
					network := fmt.Sprint("sound-", (n+i)%5)
					if i == member {
						network = "failing"
					}
					s := report.Session{ID: fmt.Sprint("s-", i), Participant: person(i), JoinedAt: start, Tags: report.NewTags(map[string]string{"network": network})}
					orPanic(0, rooms.AddSession(fmt.Sprint(n), &s))
					for second := range m.seconds {
						r := m.report(i, second)
						change(r, i, second)
						orPanic(0, rooms.AddReport(fmt.Sprint(n), s.ID, r))
					}
				}
			}
			all := orPanic(rooms.Incidents(t.Context(), &incident.Filter{Span: clock.Always, Limit: math.MaxInt}))
			if len(all) != 1 || all[0].Side != verdict.Cohort || all[0].Value != "failing" {
				t.Errorf("there are %d incidents, and not only the provider's: %v", len(all), all[:min(len(all), 2)])
			}
			v := orPanic(rooms.LinkingService().Verdict(t.Context(), "0", person(member), m.span(), query.Options{}))
			if v.Cohort == nil || v.Cohort.Value != "failing" {
				t.Errorf("the member's cohort is %v: %s", v.Cohort, v.Sentence)
			}
		})
	}
}

// cutOff changes a report of person i, so many seconds into a time in which nothing that a sender sends gets through. No loss is counted then.
func cutOff(r *report.Report, i, sender int, into, lasts int64) {
	r.Connection = report.Connected
	if into < 0 || into >= lasts {
		return
	}
	for at := range r.Received {
		if t := &r.Received[at]; t.From == person(sender) {
			t.Packets, t.Lost = report.N(0), report.N(0)
			if t.Kind == report.Audio {
				t.ConcealedMs = report.N(1000)
			}
		}
	}
	if i != sender {
		return
	}
	r.RTT = report.N(30)
	for at := range r.Sent {
		r.Sent[at].Lost = report.N(0)
	}
	if into >= 5 {
		r.Connection = report.Disconnected
	}
}

// Two hosts on relays of their own lose their uplinks in the seconds in which a relay fails all ten of its calls.
func TestTwoUplinksElsewhereAcquitNoRelay(t *testing.T) {
	t.Parallel()
	rooms, network := offline.New(offline.Options{}), func(int) string { return "one" }
	for n := range 10 {
		meeting{people: 2, senders: 1, seconds: 70, noCameras: true, downlink: map[int]runs{1: {{40, 44}}}}.addTo(rooms, fmt.Sprint(n), "failing", network)
	}
	for n := range 2 {
		meeting{people: 8, senders: 1, seconds: 70, noCameras: true, uplink: map[int]runs{0: {{40, 43}}}}.addTo(rooms, fmt.Sprint("other-", n), fmt.Sprint("r", n), network)
	}
	v := orPanic(rooms.Service().Verdict(t.Context(), "0", person(1), clock.Span{From: at(30), To: at(60)}, query.Options{}))
	if v.Culprit != "failing" {
		t.Errorf("the side is %s: %s", v.Side, v.Sentence)
	}
}
