package bulk

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/diagnosis/verdict"
)

// dating answers with a ticket's time of writing and its zone.
type dating struct{}

func (dating) AskTicket(_ context.Context, t apiclient.Ticket) (*verdict.Verdict, error) {
	return &verdict.Verdict{Sentence: time.UnixMilli(t.At).UTC().Format("Jan 2 15:04 ") + t.Zone}, nil
}

func TestASheetsDatesAndZonesAreUsedOrAskedAbout(t *testing.T) {
	file := func(name string) string {
		text, err := os.ReadFile("testdata/" + name + ".csv")
		if err != nil {
			t.Fatal(err)
		}
		return string(text)
	}
	for _, test := range []struct {
		sheet string
		named map[string]string
		dates DateOrder
		want  string
	}{
		{sheet: file("heading-requested"), want: "Jan 3 08:12 Europe/Berlin|Jan 1 19:40 Europe/Berlin"},
		{sheet: file("heading-created-at-utc"), want: "Jan 3 09:12 Europe/Berlin|Jan 1 20:40 Europe/Berlin"},
		{sheet: file("heading-user-time-zone"), want: "Jan 4 08:12 America/New_York"},
		{sheet: file("day-and-month-swapped"), want: "--dates mdy"},
		{sheet: file("day-and-month-swapped"), dates: MonthFirst, want: "Jan 3 08:12 Europe/Berlin|Jan 2 19:40 Europe/Berlin|Dec 31 22:50"},
		{sheet: file("date-with-zero-clock"), want: "Jan 3 22:59 Europe/Berlin|Jan 2 22:59 Europe/Berlin"},
		{sheet: "text,created,tz\na,2027-01-03,\nb,46390,Eastern Time (US & Canada)\nc,2027-01-05,\n", want: "Jan 3 22:59 Europe/Berlin|Jan 3 22:59 Eastern Time (US & Canada)|Jan 5 12:00"},
		{sheet: "text,created\nTom froze 5 minutes ago,2027-01-03\n", want: `2027-01-03 has no time of day for "5 minutes ago" to count from`},
		{sheet: "text,created\na,2027-01-06\n", want: "lies in the future"},
		{sheet: "text,created,tz\na,2027-01-03 09:12,(GMT-05:00) Eastern Time (US & Canada)\n", want: "Jan 3 08:12 (GMT-05:00) Eastern"},
		{sheet: "text,date\na,01.02.2027 20:40\n", want: "lies in the future"},
		{sheet: "text,Eingang\na,3.1.2027 09:12\n", want: `--column "at=Eingang"`},
		{sheet: "text,Created (EST)\na,1/13/2026 9:12 AM\n", want: `--column "at=Created (EST)"`},
		{sheet: "text,Eingang\na,3.1.2027 09:12\n", named: map[string]string{"at": ""}, want: "Jan 1 00:00"},
		{sheet: "text,created,Day of the call\na,2027-01-03 09:12,2027-01-02\n", want: `pass over it with --column "at=created"`},
		{sheet: "id,text,created,Updated at\n1799090040,a,2027-01-03 09:12,2027-01-04 10:00\n", want: "Jan 3 08:12"},
		{sheet: "text,Wann\na,12/31/26 9:12 AM\n", want: `--column "at=Wann"`},
		{sheet: "text,Wann\na,\"Sunday, January 3, 2027 9:12 AM\"\n", want: `--column "at=Wann"`},
		{sheet: "text,Wann\na,3. Januar 2027 09:12\n", want: `--column "at=Wann"`},
		{sheet: "text,creation_time\na,1798963920\n", want: `--column "at=creation_time"`},
		{sheet: "text,CreatedUtc\na,2027-01-03 09:12\n", want: "Jan 3 09:12"},
		{sheet: "text,Created (UTC+0)\na,2027-01-03 09:12\n", want: "Jan 3 09:12"},
		{sheet: "text,Created (PST)\na,2027-01-03 09:12\n", named: map[string]string{"at": "Created (PST)"}, want: "its heading says PST"},
		{sheet: "text,Created (GMT+1)\na,2027-01-03 09:12\n", named: map[string]string{"at": "Created (GMT+1)"}, want: "Jan 3 08:12"},
		{sheet: "text,Meeting ID\na,7731\n", want: `--column "room=Meeting ID"`},
		{sheet: "text,Room name\na,summit-hall\n", want: `--column "room=Room name"`},
		{sheet: "text,Zoom meeting ID\na,7731\n", want: `--column "room=Zoom meeting ID"`},
		{sheet: "text,Room,Meeting ID\na,,7731\n", want: `--column "room=Meeting ID"`},
		{sheet: "text,Channel\na,email\n", want: "Jan 1 00:00"},
		{sheet: "text,Event ID (Brightwell)\na,7731\n", want: `--column "room=Event ID (Brightwell)"`},
		{sheet: "text,room_ref\na,7731\n", want: `--column "room=room_ref"`},
		{sheet: "text,Meeting type,Salary band\na,Webinar,B\n", want: "Jan 1 00:00"},
		{sheet: "subject,What happened in the meeting?\n15:10,It froze in room 7731\n", named: map[string]string{"room": ""}, want: `--column "text=What happened in the meeting?"`},
		{sheet: "text,ZoomMeetingId\na,7731\n", want: `--column "room=ZoomMeetingId"`},
		{sheet: "text,Meetings\na,7731\n", want: `--column "room=Meetings"`},
		{sheet: "text,Room ID (update if known)\na,7731\n", want: `--column "room=Room ID (update if known)"`},
		{sheet: "text,Meeting you were hosting\na,7731\n", want: `--column "room=Meeting you were hosting"`},
		{sheet: "text,Raum\na,7731\n", want: `--column "room=Raum"`},
		{sheet: "text,Event\na,Yoga\n", named: map[string]string{"room": ""}, want: "Jan 1 00:00"},
		{sheet: "subject,Issue details\nFroze at 15:10,room 7731\n", want: `--column "text=Issue details"`},
		{sheet: "subject,Anliegen\nFroze at 15:10,It was in room 7731\n", want: `--column "text=Anliegen"`},
		{sheet: "text,Lage\na,-05:00\n", want: `--column "tz=Lage"`},
		{sheet: "text,Ort\na,Asia/Tokyo\n", want: `--column "tz=Ort"`},
		{sheet: "text,Day\na,Saturday\n", want: `--column "at=Day"`},
		{sheet: "text,When\na,2 Jan\n", want: `--column "at=When"`},
		{sheet: "text,When\na,Sat 02.01.\n", want: `--column "at=When"`},
		{sheet: "text,When\na,n/a\nb,-\nc,2027-01-02 10:00\n", want: `--column "at=When"`},
		{sheet: "text,Region\na,Pacific Time (US & Canada)\n", want: `--column "tz=Region"`},
		{sheet: "text,Region\na,EST\n", want: `--column "tz=Region"`},
		{sheet: "text,Version,First name,Queue\na,2.1,May,TEST\n", named: map[string]string{"surname": ""}, want: "Jan 1 00:00"},
		{sheet: "text,Created (America/New_York)\na,2027-01-03 21:12\n", named: map[string]string{"at": "Created (America/New_York)"}, want: "Jan 4 02:12"},
		{sheet: "text,Created (Eastern Time)\na,2027-01-03 21:12\n", named: map[string]string{"at": "Created (Eastern Time)"}, want: "its heading says Eastern Time"},
		{sheet: "Time zone: America/New_York\ntext,created\na,2027-01-03 21:12\n", want: `line 1 says "Time zone: America/New_York"`},
		{sheet: "All times are in UTC\ntext,created\na,2027-01-03 21:12\n", want: "line 1 says"},
		{sheet: "All times New York time\ntext,created\na,2027-01-03 21:12\n", want: "line 1 says"},
		{sheet: "Time zone: -05:00\ntext,created\na,2027-01-03 21:12\n", want: "line 1 says"},
		{sheet: "Exported at 10:00 CET; times in UTC\ntext,created\na,2027-01-03 21:12\n", want: "line 1 says"},
		{sheet: "text,created\na,2027-01-03 21:12\nAll times are in UTC\n", want: "line 3 says"},
		{sheet: "text,Region\na,Eastern Daylight Time\n", want: `--column "tz=Region"`},
		{sheet: "text,Tag\na,Samstag\n", want: `--column "at=Tag"`},
		{sheet: "text,When\na,1/2\n", want: `--column "at=When"`},
		{sheet: "text,Requester,Attendee\na,Tom Lee,May Chen\n", want: `--column "name=Attendee"`},
		{sheet: "text,Agent,Tag\na,Sun Li,video\n", want: "Jan 1 00:00"},
		{sheet: "Time zone: Europe/Berlin\ntext,created\na,2027-01-03 21:12\n", want: "Jan 3 20:12"},
		{sheet: "All times are in UTC\ntext,created\na,2027-01-03 21:12\n", named: map[string]string{"tz": ""}, want: "Jan 3 20:12"},
		{sheet: "text,Requester,Affected user\na,Tom Lee,May Chen\n", want: `--column "name=Affected user"`},
		{sheet: "text,Requester,Requested for\na,Tom Lee,Tom Lee\nb,May Chen,\n", want: "Jan 1 00:00"},
		{sheet: "text,Creation date\na,04-01-27 09:00\n", want: `--column "at=Creation date"`},
		{sheet: "text,Date/Time\na,09:00 04/01/2027\n", want: `--column "at=Date/Time"`},
		{sheet: "text,Eingang\na,04.01.27 09:00 Uhr\n", want: `--column "at=Eingang"`},
		{sheet: "text,作成日時\na,2027年1月4日 9:00\n", want: `--column "at=作成日時"`},
		{sheet: "text,opened_at\na,1799053200\n", want: `--column "at=opened_at"`},
		{sheet: "text,Submitted on time\na,2 days ago\n", want: `--column "at=Submitted on time"`},
		{sheet: "text,Logged\na,vor 2 Tagen\n", want: `--column "at=Logged"`},
		{sheet: "text,Alter\na,2 days ago\n", want: `--column "at=Alter"`},
		{sheet: "text,Aangemaakt\na,09:00 04-01-27\n", want: `--column "at=Aangemaakt"`},
		{sheet: "text,Stamp\na,20270104T090000Z\n", want: `--column "at=Stamp"`},
		{sheet: "text,Sent\na,4 janv. 9h\n", want: `--column "at=Sent"`},
		{sheet: "text,Time spent,Created by,App version,Reopens,Sentiment,Times contacted\na,00:12:30,agent 42,17.4.1,2,negative,3\n", want: "Jan 1 00:00"},
		{sheet: "text,Name,Contact last name\na,Anna,Smith\n", want: `--column "surname=Contact last name"`},
		{sheet: "text,Prénom,Nom\na,Anna,Smith\n", want: `--column "surname=HEADING"`},
		{sheet: "text,Nombre,Apellidos\na,Piotr,Kowalska\n", want: `--column "firstname=HEADING"`},
		{sheet: "text,First name\na,Anna\n", named: map[string]string{"surname": ""}, want: "Jan 1 00:00"},
		{sheet: "text,Zeitzone\na,Eastern Time\n", want: `--column "tz=Zeitzone"`},
	} {
		s, err := Read(strings.NewReader(test.sheet), nil, test.named)
		if err != nil {
			t.Fatal(err)
		}
		var got []string
		_, err = s.Ask(t.Context(), dating{}, Options{Zone: "Europe/Berlin", Dates: test.dates, Now: time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)})
		if err != nil {
			got = append(got, err.Error())
		}
		for _, r := range s.rows {
			if r.answer != nil {
				got = append(got, r.answer[0]+r.answer[len(r.answer)-1])
			}
		}
		if !strings.Contains(strings.Join(got, "|"), test.want) {
			t.Errorf("%q gave %q, want %q", test.sheet, got, test.want)
		}
	}
}
