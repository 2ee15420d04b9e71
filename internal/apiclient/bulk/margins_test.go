package bulk

import (
	"strings"
	"testing"
	"time"
)

func TestWhatASheetSaysBesideItsTicketsIsNotPassedOver(t *testing.T) {
	affected := map[string]string{"name": "Affected user"}
	for _, test := range []struct {
		sheet string
		named map[string]string
		want  string // in the refusal, if there is one
	}{
		{sheet: "text,created\na,2027-01-03 21:12\nAll times are in UTC,\n", want: "line 3 says"},
		{sheet: "text,created\na,2027-01-03 21:12\n,\nTime zone,America/New_York\n", want: "line 4 says"},
		{sheet: "text,created\nit froze at 20:14 UTC,2027-01-03 21:12\n"},
		{sheet: "text,Created (Pacific)\na,2027-01-03 21:12\n", named: map[string]string{"at": "Created (Pacific)"}, want: "its heading says Pacific Time"},
		{sheet: "text,Region\na,Eastern\n", want: `--column "tz=Region"`},
		{sheet: "Central Support\ntext,name\na,Tom Lee\n"},
		{sheet: "Tickets of 2 January 2027\ntext,name\na,Tom Lee\n", want: `--column "at="`},
		{sheet: "Tickets of 2 January 2027\ntext,name\na,Tom Lee\n", named: map[string]string{"at": ""}},
		{sheet: "Exported 2027-01-04\ntext,created\na,2027-01-03 21:12\n"},
		{sheet: "text,name,Student\na,Tom Lee,May Chen\n", want: `--column "name=Student"`},
		{sheet: "text,Requester,participant,Affected user\na,Tom Lee,u-1,May Chen\n", named: affected, want: `--column "participant="`},
		{sheet: "text,Requester,Affected user\na,Tom Lee,May Chen\n", named: affected},
	} {
		s, err := Read(strings.NewReader(test.sheet), nil, test.named)
		if err != nil {
			t.Fatal(err)
		}
		tally, err := s.Ask(t.Context(), dating{}, Options{Zone: "Europe/Berlin", Now: time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)})
		got := strings.Join(s.rows[0].answer, "")
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, test.want) || (tally.Answered > 0) != (test.want == "") {
			t.Errorf("%q gave %q, want %q", test.sheet, got, test.want)
		}
	}
}
