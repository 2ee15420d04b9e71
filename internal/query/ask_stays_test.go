package query_test

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/report"
)

// A line that keeps dropping makes more sessions than a page of stays holds.
func TestATicketWithNoRoomReadsAllOfAPersonsStaysOrRefuses(t *testing.T) {
	for _, test := range []struct {
		rejoins    int
		text, want string
	}{
		{query.MaxStays + 10, "u-2 4 Jan 08:14", "room morning, Mon 4 Jan 2027 08:12"},
		{query.MaxStays + 10, "u-2 4 Jan 8:14", "was in the room at both"},
		{25 * query.MaxStays, "u-2 4 Jan 8:14", "too many sessions"},
	} {
		rooms := offline.New(offline.Options{})
		enrol(t, rooms, "morning | u-2 | Tom Lee | 2027-01-04T08:00 | 2027-01-04T08:30\nevening | u-2 | Tom Lee | 2027-01-04T20:00 | 2027-01-04T20:30")
		for i := range test.rejoins {
			joined := mustTime(t, "2027-01-04T12:00").UnixMilli() + int64(i)*2000
			if err := rooms.AddSession("noon", &report.Session{ID: fmt.Sprint(i), Participant: "u-2", Name: "Tom Lee", JoinedAt: joined, LeftAt: joined + 1000}); err != nil {
				t.Fatal(err)
			}
		}
		v, err := query.New(rooms, func() time.Time { return mustTime(t, "2027-01-05T09:00") }).Ask(t.Context(), test.text, "", query.Options{})
		got := fmt.Sprint(err)
		if err == nil {
			got = v.Reading.Text
		}
		if !strings.Contains(got, test.want) {
			t.Errorf("after %d rejoins, %q gave %q, want %q", test.rejoins, test.text, got, test.want)
		}
	}
}

func TestAReadingsZoneCanBeGivenAsTheZone(t *testing.T) {
	rooms := offline.New(offline.Options{})
	enrol(t, rooms, "7731 | u-2 | Tom Lee | 2027-01-04T15:00 | 2027-01-04T15:30")
	agent := query.New(rooms, func() time.Time { return mustTime(t, "2027-01-05T09:00") })
	for clock, zone := range map[string]string{"17:10": "UTC+2", "20:40": "GMT+5:30", "10:10": "UTC-5"} {
		text := "Tom Lee, room 7731, 4 Jan " + clock
		first, err := agent.Ask(t.Context(), text+" "+zone, "", query.Options{})
		if err != nil {
			t.Fatal(err)
		}
		if again, err := agent.Ask(t.Context(), text, first.Reading.Zone, query.Options{}); err != nil || !reflect.DeepEqual(again.Reading, first.Reading) {
			t.Errorf("in %s, it gave %v, %v", first.Reading.Zone, again, err)
		}
	}
}

func TestAStayThatIsRegisteredIntoTomorrowDoesNotMoveATicketThere(t *testing.T) {
	rooms := offline.New(offline.Options{})
	enrol(t, rooms, "1 | anna | Anna Kowalska | 2027-01-07T12:00 | 2027-01-08T13:00")
	service := query.New(rooms, func() time.Time { return mustTime(t, "2027-01-07T12:45") })
	for _, text := range []string{"Anna, room 1, around 12:37pm", "Anna, room 1, 12:37", "My video froze in room 1 at 12:37. Anna Kowalska"} {
		if got := outcomeOf(service.ReadAgainst(t.Context(), text, "", query.Options{}, findings(t))); got != "Thu 7 Jan 12:35 to 12:40 UTC" {
			t.Errorf("%q gives %s", text, got)
		}
	}
}

func TestATicketWithNoRoomFindsAnIDOfAnyForm(t *testing.T) {
	for _, id := range []string{"samcarter", "SamCarter", "auth0|64f1c2", "google-oauth2|1039547", "dXNlcjo0NDEx==", "_V1StGXR8_Z5jdHi6B-", "+4915112345678"} {
		rooms, joined := offline.New(offline.Options{}), mustTime(t, "2027-01-07T20:00")
		session := report.Session{ID: "s", Participant: id, Name: "Ida Lund", JoinedAt: joined.UnixMilli(), LeftAt: joined.Add(time.Hour).UnixMilli()}
		if err := rooms.AddSession("1", &session); err != nil {
			t.Fatal(err)
		}
		v, err := query.New(rooms, func() time.Time { return joined.Add(time.Hour) }).Ask(t.Context(), id+", 20:06", "", query.Options{})
		if err != nil || v.Reading.Participant != id {
			t.Errorf("%s is not found: %v", id, err)
		}
	}
}
