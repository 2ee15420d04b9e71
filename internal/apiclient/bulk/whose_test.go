package bulk

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestASheetStopsAtWhatMayChangeThePersonOrTheDay(t *testing.T) {
	ask := func(sheet string, named map[string]string) string {
		s, err := Read(strings.NewReader(sheet), nil, named)
		if err == nil {
			_, err = s.Ask(t.Context(), dating{}, Options{Zone: "Europe/Berlin", Now: time.Date(2027, 1, 6, 0, 0, 0, 0, time.UTC)})
		}
		if err != nil {
			return err.Error()
		}
		return strings.Join(s.rows[0].answer, " ")
	}
	const asked = "Jan 1 00:00 Europe/Berlin"
	for _, test := range []struct{ headings, cell, want string }{
		{"Student Name (required)|Custom field (Student)|Participant(s)|Which user had the problem?|Submitted for|Child's name|Student name|Viewer name|Participant name|Affected employee|Name of affected user|Who was affected?|Betroffene Person|User|Customer", "Tom Lee", `--column "name=`},
		{"Registrant name|Candidate name|Person affected|User name - as shown in the call|Student first and last name|cf_customer_name|Name of the user|User (if not you)|Student (Y9)|Requested for member|Participants", "Tom Lee", `--column "name=`},
		{"User|Student", "42", `--column "name=`},
		{"Student ID (required)|User ID|Viewer ID|Attendee ID", "u-2", `--column "participant=`},
		{"When did it happen?|Which day?", "on Monday", `--column "at=`},
		{"Happened on", "Jan-04", `--column "at=`},
		{"Happened on|Occurred", "4/1", `--column "at=`},
		{"Reported", "2d ago", `--column "at=`},
		{"Comments|Additional details", "Sorry I meant Monday", `--column "text=`},
		{"User|Customer|Student name", "May Chen", asked},
		{"Participants|Users|Attendees|Custom field (Participants)", "12", asked},
		{"Guest|Member (optional)", "yes", asked},
		{"Creator Id|Submitter ID|Assignee Id|Reporter Id", "5b10a2844c20165700ede21f", asked},
		{"Agent|Agent name|Assignee (user)|Submitter|Creator|Watchers|Organization name|Project name|Project lead|Group|Submitted form|Custom field (Request participants)|Custom field (Customer Request Type)|Custom field (Epic Name)|Customer interactions|Child issues|Reviewer name|Contact: Account|Customer (tier)", "Tom Lee", asked},
		{"Assignee|Reported by|User agent|Customer tier|Affected product|Comments", "Tom Lee", asked},
	} {
		for heading := range strings.SplitSeq(test.headings, "|") {
			if got := ask("Requester,"+heading+",Description\nMay Chen,"+test.cell+",It froze\n", nil); !strings.Contains(got, test.want) {
				t.Errorf("%q under %q gave %q, want %q", test.cell, heading, got, test.want)
			}
		}
	}
	for _, test := range []struct{ sheet, at, want string }{
		{"Tickets of Monday 4 January\nname,text\nTom,a\n", "", "line 1 has a date"},
		{"name,text\nTom,a\nTickets of 4 January 2027\n", "", "line 3 has a date"},
		{"name,text\n,It froze on 4 January 2027\n", "", asked},
		{"text,Participant,Participants\na,u-3,Tom Lee\n", "", `--column "name=`},
		{"text,Time zone\na,EST\n", "", "America/New_York"},
		{"text,Time zone\na,UTC+01:00\n", "", "summer time"},
		{"text,Created - New York\na,2027-01-04 14:30\n", "Created - New York", "Jan 4 19:30"},
		{"text,Created Eastern\na,2027-01-04 14:30\n", "Created Eastern", "its heading says Eastern Time"},
		{"text,Created (-05:00)\na,2027-01-04 14:30\n", "Created (-05:00)", "its heading says UTC-05:00"},
		{"text,Created (-5)\na,2027-01-04 14:30\n", "Created (-5)", "its heading says UTC-05:00"},
		{"text,Created New York\na,2027-01-04 14:30\n", "Created New York", "its heading says New York"},
		{"text,ET created\na,2027-01-04 14:30\n", "ET created", "its heading says Eastern Time"},
		{"text,Created (ET)\na,2027-01-04 14:30\n", "Created (ET)", "its heading says Eastern Time"},
		{"text,created_at_est\na,2027-01-04 14:30\n", "created_at_est", "its heading says EST"},
		{"text,Created (New York)\na,2027-01-04 14:30\n", "Created (New York)", "Jan 4 19:30"},
	} {
		named := map[string]string{}
		if test.at != "" {
			named["at"] = test.at
		}
		if got := ask(test.sheet, named); !strings.Contains(got, test.want) {
			t.Errorf("%q gave %q, want %q", test.sheet, got, test.want)
		}
	}
	usual := slices.Concat(headings["at"], strings.Split("CREATED_AT|Date et heure|Erstellt am|Créé le|Data de criação|Fecha de creación|Sent to us|Ticket created - Date|Start time|Opened on|Created +01:00|Created Paris|Created (Central European Time)", "|"))
	for _, heading := range usual {
		if got := ask("text,"+heading+"\na,2027-01-04 14:30\n", map[string]string{"at": heading}); !strings.Contains(got, "Jan 4 13:30") {
			t.Errorf("a time under %q gave %q", heading, got)
		}
	}
}

func TestASheetInESTHasSummerTimeOrAsks(t *testing.T) {
	for sheet, want := range map[string]string{
		"text\na\n":                           "America/New_York",
		"text,created\na,2027-01-04 14:30\n":  "Jan 4 19:30 America/New_York",
		"text,created\na,2026-07-06T14:30Z\n": "Jul 6 14:30 America/New_York",
		"text,created\na,2026-07-06 14:30\n":  "give --tz America/New_York, or --tz Etc/GMT+5",
	} {
		s, err := Read(strings.NewReader(sheet), nil, nil)
		if err == nil {
			_, err = s.Ask(t.Context(), dating{}, Options{Zone: "EST"})
		}
		if err != nil {
			t.Fatal(err)
		}
		if got := strings.Join(s.rows[0].answer, " "); !strings.Contains(got, want) {
			t.Errorf("%q gave %q, want %q", sheet, got, want)
		}
	}
}
