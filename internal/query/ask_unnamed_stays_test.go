package query_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/report"
)

// An erasure has taken the name from the evening's session, and has yet to reach the morning's.
func TestATicketIsNotToldThatSomebodyWasAbsentWhoseNameIsHalfErased(t *testing.T) {
	rooms, evening := offline.New(offline.Options{}), mustTime(t, "2027-01-04T20:00")
	enrol(t, rooms, "7731 | u-2 | Tom Lee | 2027-01-04T10:00 | 2027-01-04T10:30")
	if err := rooms.AddSession("7731", &report.Session{ID: "erased", Participant: "u-2", JoinedAt: evening.UnixMilli(), LeftAt: evening.Add(time.Hour).UnixMilli()}); err != nil {
		t.Fatal(err)
	}
	service := query.New(rooms, func() time.Time { return evening.Add(3 * time.Hour) })
	for text, absent := range map[string]bool{
		"Tom Lee, room 7731, 4 Jan 20:14": false, "Tom Lee, 4 Jan 20:14": false,
		"Tom Lee, room 7731, 4 Jan 15:14": true, "Tom Lee, 4 Jan 15:14": true,
	} {
		if _, err := service.Ask(t.Context(), text, "", query.Options{}); strings.Contains(fmt.Sprint(err), "was not in") != absent {
			t.Errorf("%q gives %v", text, err)
		}
	}
}
