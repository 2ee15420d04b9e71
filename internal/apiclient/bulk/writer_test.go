package bulk

import (
	"testing"
	"time"

	"example.com/freezeframe/internal/apiclient"
)

func TestANameThatLooksLikeAnEmptyCellIsKept(t *testing.T) {
	for first, want := range map[string]string{"Na": "Na Li", "n/a": "Li", "": "Li"} {
		if got := (columns{"firstname": 0, "surname": 1}).writer(&row{cells: []string{first, "Li"}}); got != want {
			t.Errorf("%q gives %q", first, got)
		}
	}
}

func TestABareDateInAnotherZoneSettlesNoDayThatCountsFromIt(t *testing.T) {
	day := time.Date(2027, 1, 7, 0, 0, 0, 0, time.UTC)
	for ticket, refused := range map[apiclient.Ticket]bool{
		{Text: "It froze today at 17:14", Zone: "America/Los_Angeles"}:    true,
		{Text: "It froze yesterday at 19:14", Zone: "Asia/Tokyo"}:         true,
		{Text: "It froze on 6 Jan at 17:14", Zone: "America/Los_Angeles"}: false,
		{Text: "It froze today at 17:14", Zone: "Europe/London"}:          false,
	} {
		if _, err := endOfDay(day, ticket, time.Time{}); (err != nil) != refused {
			t.Errorf("%+v gets %v", ticket, err)
		}
	}
}
