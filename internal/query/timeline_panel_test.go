package query_test

import (
	"fmt"
	"strings"
	"testing"

	"example.com/freezeframe/internal/lane/panel"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/report"
)

// The host's uplink fails, then one of two large relays, and then a relay of 40, which has too few of the panel.
func TestAVeryLargeRoomsTimelineListsThePanelsVerdicts(t *testing.T) {
	t.Parallel()
	const smallFrom = 1300
	m := meeting{people: smallFrom + 40, senders: 1, seconds: 80, noCameras: true, uplink: map[int]runs{0: {{15, 21}}}, downlink: map[int]runs{}}
	rooms := offline.New(offline.Options{LaneSize: 500})
	for i := range m.people {
		s := report.Session{ID: fmt.Sprint("s-", i), Participant: person(i), Role: report.Viewer, JoinedAt: start}
		switch {
		case i == 0:
			s.Role = report.Host
		case i >= smallFrom:
			m.downlink[i] = runs{{55, 61}}
		case i%2 == 1:
			m.downlink[i] = runs{{35, 41}}
		}
		orPanic(0, rooms.AddSession("1", &s))
		for second := range m.seconds {
			r := m.report(i, second)
			if i >= smallFrom {
				r.Relay = "small"
			}
			orPanic(0, rooms.AddReport("1", s.ID, r))
		}
	}
	service := query.New(&panelRooms{Rooms: rooms, from: 1000}, rooms.End)
	chart, list := orPanic(service.Timeline(t.Context(), "1", query.View{Span: m.span()})), orPanic(service.Episodes(t.Context(), "1", m.span()))
	if len(chart.Episodes) != 3 || len(list.Episodes) != 3 {
		t.Fatalf("the timeline has %+v, and the list %+v", chart.Episodes, list.Episodes)
	}
	// The first is in doubt, so the host's own ticket is heard too, which compares everybody.
	for i, want := range []int{0, panel.OneIn, 0} {
		got, whole := chart.Episodes[i], list.Episodes[i]
		if got.Blame != whole.Blame || got.Start != whole.Start || got.End != whole.End || whole.Panel != 0 {
			t.Errorf("the timeline has %+v, and the list %+v", got, whole)
		}
		if got.Panel != want || strings.Contains(got.Sentence, "in a panel") != (want > 0) || (got.Compared < m.people/10) != (want > 0) {
			t.Errorf("episode %d is %+v", i, got)
		}
	}
}
