package query_test

import (
	"fmt"
	"reflect"
	"testing"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/report"
)

// event is 100 s of a host and 20 sessions of 19 viewers. All lose the host from 40 to 46 s, and the two on network b again from 70 to 74 s.
func event(t *testing.T, laneSize int) *offline.Rooms {
	t.Helper()
	rooms := offline.New(offline.Options{LaneSize: laneSize})
	for n := range 21 {
		s := report.Session{ID: fmt.Sprintf("s-%02d", n), Participant: fmt.Sprint("u-", n%19), Role: report.Viewer, JoinedAt: start}
		onB := n == 5 || n == 6
		s.Tags = report.NewTags(map[string]string{"network": map[bool]string{false: "a", true: "b"}[onB]})
		if n == 20 {
			s.Participant, s.Role, s.Tags = "u-Hal", report.Host, ""
		}
		err := rooms.AddSession("1", &s)
		for second := int64(0); second < 100 && err == nil; second++ {
			r := healthy(s.Role, second)
			if out := 40 <= second && second < 46; out || onB && 70 <= second && second < 74 {
				for i := range r.Received {
					r.Received[i].Packets, r.Received[i].FramesReceived, r.Received[i].FramesDecoded = report.N(0), report.N(0), report.N(0)
				}
				for i := range r.Sent {
					r.Sent[i].Lost = r.Sent[i].Packets
				}
			}
			err = rooms.AddReport("1", s.ID, &r)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return rooms
}

func TestASummaryAddsUpOverAnyLanes(t *testing.T) {
	whole := orPanic(event(t, 100).Service().Summary(t.Context(), "1", clock.Always))
	if whole.People != 20 || whole.Sessions != 21 || whole.AffectedPeople != 19 || whole.Status != verdict.Final || (whole.WatchedMs+10_000)/20_000 != 100 {
		t.Errorf("%d people, %d of them affected, %s: %+v", whole.People, whole.AffectedPeople, whole.Status, whole.Totals)
	}
	within := func(c timeline.Cost, sessions int, seconds int64) bool {
		each := c.LostMs / int64(sessions)
		return c.AffectedSessions == sessions && 1000*(seconds-1) <= each && each <= 1000*(seconds+1)
	}
	if len(whole.Episodes) != 1 || whole.Episodes[0].Culprit != "u-Hal" || !within(whole.Episodes[0].Cost, 20, 6) || !within(whole.Unshared, 2, 4) {
		t.Fatalf("the episodes are %+v, and the rest %+v", whole.Episodes, whole.Unshared)
	}
	var stepsMs int64
	for _, ms := range whole.Steps.LostMs {
		stepsMs += ms
	}
	network := whole.Tags[0]
	if sum := network.Values[0].Plus(network.Values[1].Totals).Plus(network.Rest); sum != whole.Totals || network.Values[0].Sessions != 2 ||
		stepsMs != whole.LostMs || whole.Episodes[0].LostMs+whole.Unshared.LostMs != whole.LostMs {
		t.Errorf("%+v is not the sum of %+v, of the episodes, and of the steps' %d ms", whole.Totals, network, stepsMs)
	}
	for _, size := range []int{1, 4} {
		if split := orPanic(event(t, size).Service().Summary(t.Context(), "1", clock.Always)); !reflect.DeepEqual(split, whole) {
			t.Errorf("in lanes of %d it is\n%+v, and in one\n%+v", size, split, whole)
		}
	}
}

func TestSummariesAndListsSayHowSettledTheyAre(t *testing.T) {
	rooms := event(t, 4)
	found := orPanic(rooms.Incidents(t.Context(), &incident.Filter{Span: clock.Always, Limit: 10}))
	for want, tamper := range map[verdict.Status]func(*scan.Answer){
		verdict.Final:       func(*scan.Answer) {},
		verdict.Provisional: func(a *scan.Answer) { a.Watermark = at(50) },
		verdict.Revised:     func(a *scan.Answer) { a.Late = 1 },
	} {
		service := query.New(tampered{rooms, func(_ *scan.Question, a *scan.Answer) error {
			tamper(a)
			return nil
		}}, rooms.End)
		summary, list := orPanic(service.Summary(t.Context(), "1", clock.Always)), orPanic(service.Affected(t.Context(), &found[0]))
		if summary.Status != want || list.Status != want || len(list.Rooms[0].People) != 19 {
			t.Errorf("the summary is %s, and the list %+v; want %s", summary.Status, list, want)
		}
	}
}

func TestAListIsNeverGivenInPart(t *testing.T) {
	rooms := event(t, 4)
	found := orPanic(rooms.Incidents(t.Context(), &incident.Filter{Span: clock.Always, Limit: 10}))
	service := query.New(tampered{rooms, func(q *scan.Question, _ *scan.Answer) error {
		if q.Toll != nil {
			return apierr.New(apierr.Unavailable, "a lane is out of reach")
		}
		return nil
	}}, rooms.End)
	if _, err := service.Affected(t.Context(), &found[0]); !apierr.Is(err, apierr.Unavailable) {
		t.Errorf("got %v", err)
	}
}

func TestASummarySaysWhatItLeavesOutOfALongRoom(t *testing.T) {
	m := meeting{people: 2, senders: 1, seconds: 5 * 3600, noCameras: true, uplink: map[int]runs{0: {{600, 610}}}}
	d := m.service()
	whole := orPanic(d.Extent(t.Context(), "1"))
	last := orPanic(d.Summary(t.Context(), "1", clock.Always))
	if last.To != whole.To || last.CutFrom != whole {
		t.Errorf("with no ends it covers %v of %v", last.Span, last.CutFrom)
	}
	first := orPanic(d.Summary(t.Context(), "1", clock.Span{From: start, To: clock.Always.To}))
	if first.To != at(4*3600) || first.CutFrom != whole {
		t.Errorf("with an open end it covers %v of %v", first.Span, first.CutFrom)
	}
	rest := orPanic(d.Summary(t.Context(), "1", clock.Span{From: clock.Always.From, To: last.From}))
	if rest.LostMs == 0 || !rest.CutFrom.Empty() {
		t.Errorf("the first hour has %d ms lost, and is cut from %v", rest.LostMs, rest.CutFrom)
	}
}

// Only the senders' accounts show what a mute or a slow encoder cost, so the lanes must be given them.
func TestTheLanesTollsKnowTheSendersAccounts(t *testing.T) {
	t.Parallel()
	for name, m := range map[string]meeting{
		"an uplink and a mute": {people: 12, senders: 2, seconds: 100, uplink: map[int]runs{0: {{40, 50}}}, muted: map[int]runs{1: {{60, 75}}}},
		"a slow encoder":       {people: 12, senders: 2, seconds: 100, slow: map[int]runs{0: {{40, 60}}}},
	} {
		rooms := m.rooms()
		want := orPanic(rooms.Service().Summary(t.Context(), "1", m.span()))
		got := orPanic(query.New(asIfLarge{Rooms: rooms}, rooms.End).Summary(t.Context(), "1", m.span()))
		if got.Totals != want.Totals || want.LostMs == 0 {
			t.Errorf("%s: this release gets %+v from the lanes' tolls, and %+v as a small room", name, got.Totals, want.Totals)
		}
	}
}
