package bulk

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/diagnosis/verdict"
)

// saying gives every ticket one sentence, and keeps the tickets.
type saying struct {
	sentence string
	mu       sync.Mutex
	tickets  []apiclient.Ticket
}

func (s *saying) AskTicket(_ context.Context, ticket apiclient.Ticket) (*verdict.Verdict, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tickets = append(s.tickets, ticket)
	return &verdict.Verdict{Sentence: s.sentence}, nil
}

var firstRun = time.Date(2027, 1, 4, 20, 14, 0, 0, time.UTC)

func runOn(t *testing.T, text string, cluster Asker, now time.Time) string {
	t.Helper()
	var out strings.Builder
	sheet, err := Read(strings.NewReader(text), nil, nil)
	if err == nil {
		_, err = sheet.Ask(t.Context(), cluster, Options{Zone: "UTC", Now: now})
	}
	if err != nil || sheet.Write(&out) != nil {
		t.Fatal(err)
	}
	return out.String()
}

func TestAMalformedRowStaysRefusedUntilItIsMended(t *testing.T) {
	for _, row := range []string{"Anna,It froze at 20:03, sorry I mean 20:25", `Anna,"It froze at 20:03`} {
		cluster, text := &saying{}, "Requester,Description\n"+row+"\n"
		for range 3 {
			text = runOn(t, text, cluster, firstRun)
		}
		if len(cluster.tickets) != 0 || strings.Count(text, mendIt) != 1 {
			t.Fatalf("the runs asked %+v, and left\n%s", cluster.tickets, text)
		}
		runOn(t, text[:strings.LastIndex(text, `"the row`)], cluster, firstRun)
		if len(cluster.tickets) != 1 {
			t.Errorf("once its problem is cleared, the run asks %+v", cluster.tickets)
		}
	}
}

func TestARefreshAsksAboutTheSameTimeAndFillsTheSameColumns(t *testing.T) {
	text := runOn(t, "Requester,Description\nAnna,It froze just now\n", &saying{sentence: "First."}, firstRun)
	cluster := &saying{sentence: "Second."}
	text = strings.ReplaceAll(text, "\n", ",Done\n")
	if got, want := runOn(t, text, cluster, firstRun.Add(time.Hour)), strings.Replace(text, "First.", "Second.", 1); got != want {
		t.Errorf("got\n%swant\n%s", got, want)
	}
	if at := cluster.tickets[0].At; at != firstRun.UnixMilli() {
		t.Errorf("the refresh counts from %d", at)
	}
}

func TestARefreshFindsItsColumnsAroundAnAgentsOwn(t *testing.T) {
	text := runOn(t, "Requester,reply,Description\nAnna,sent,It froze\n", &saying{sentence: "First."}, firstRun)
	text = strings.NewReplacer("verdict,", "verdict,Notes,", "First.,", "First.,called,").Replace(text)
	text = runOn(t, text, &saying{sentence: "Second."}, firstRun)
	if !strings.Contains(text, "Anna,sent,It froze,Second.,") || !strings.HasSuffix(text, ",called\n") {
		t.Errorf("the sheet is now\n%s", text)
	}
}

func TestARefreshKeepsAVerdictWhoseReportsAreGone(t *testing.T) {
	for _, code := range []string{"expired", "unknown_participant"} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, `{"error": {"code": "`+code+`", "message": "too old"}}`, http.StatusNotFound)
		}))
		text := runOn(t, "Requester,Description\nAnna,It froze just now\n", &saying{sentence: "First."}, firstRun)
		text = runOn(t, text, apiclient.New(apiclient.Config{URLs: []string{node.URL}}), firstRun)
		node.Close()
		if !strings.Contains(text, "First.") || !strings.Contains(text, "of an earlier run: too old") {
			t.Errorf("after %s, the sheet is\n%s", code, text)
		}
	}
}

func TestNeitherATicketNorATitleThatReadsLikeHeadingsIsTheHeader(t *testing.T) {
	const tickets = "\n1,Problem,Mail,It froze\n2,Complaint,Customer,It froze\n3,Problem,Mail,It froze\n"
	for _, top := range []string{"ID,Type,Source,Description", ",Type,Source,Description", "Title,Open tickets,Team,EU\nID,Type,Requester,Description"} {
		cluster := &saying{}
		runOn(t, top+tickets, cluster, firstRun)
		if len(cluster.tickets) != 3 || !strings.HasSuffix(cluster.tickets[0].Text, "It froze") {
			t.Errorf("under %q, the run asked %+v", top, cluster.tickets)
		}
	}
}

func TestTheHeaderIsFoundAboveAnyTicketsAndBelowAnyTitle(t *testing.T) {
	for _, text := range []string{
		"ID,Description\n1,\"My log:\nDate\tName\tRoom\tMessage\nIt froze\"\n2,It froze\n",
		"ID;Description\n1;\"Send me\nname, room, date, details\nIt froze\"\n2;It froze\n",
		"Number,Type,Source,Description\nINC0010001,Problem,Mail,It froze\nINC0010002,Complaint,Customer,Then It froze\n",
		"Type,Source,Description\nComplaint,Customer,It froze\nProblem,Customer,Then It froze\n",
		"Subject,Freezes\nID,custom_360012345,Requester,Description\n1,a,Anna,It froze\n2,b,Tom,It froze\n",
		"Title,Open tickets,\nID,Status,Description\n1,open,It froze\n2,open,It froze\n",
		"Title:,Open tickets,Date:,Monday\nID,Tier-1,Requester,Description\n1,yes,Anna,It froze\n2,no,Tom,It froze\n",
	} {
		sheet, err := Read(strings.NewReader(text), nil, nil)
		if err != nil || len(sheet.rows) != 2 || !strings.HasSuffix(sheet.columns.of(&sheet.rows[0], "text"), "It froze") {
			t.Errorf("%q is read as %+v: %v", text, sheet, err)
		}
	}
}

func TestASheetWhoseColumnsAreInDoubtIsRefused(t *testing.T) {
	for text, want := range map[string]string{
		"Requester,Assignee,Description\nAnna,Tom,It froze\nAssignee,Requester,Description\nTom,May,It froze\n": "line 3 has the headings again",
		"reply,Description,verdict,verdict_side\nSorry,It froze,First.,relay\n":                                 `"reply" may be your own`,
	} {
		if _, err := Read(strings.NewReader(text), nil, nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v", text, err)
		}
	}
}

func TestARefreshReplacesItsColumnsThoughOneWasMovedOrDeleted(t *testing.T) {
	for _, text := range []string{
		"verdict,Description,reply,incident,verdict_side,verdict_culprit,verdict_status,verdict_reading,verdict_problem\nFirst.,It froze\n",
		"Description,verdict,reply,verdict_side,verdict_culprit,verdict_status,verdict_reading,verdict_problem\nIt froze,First.\n",
		"Description,verdict,verdict_status,reply,verdict_first_asked\nIt froze,First.,provisional,,2027-01-04T20:00:00Z\n",
	} {
		got := runOn(t, text, &saying{sentence: "Second."}, firstRun)
		if strings.Contains(got, "First.") || !strings.Contains(got, "It froze,Second.") || strings.Count(got, "verdict_status") != 1 {
			t.Errorf("%q became %q", text, got)
		}
	}
}

// inZoneAsked reads each ticket in the zone that it is asked in.
type inZoneAsked struct{}

func (inZoneAsked) AskTicket(_ context.Context, ticket apiclient.Ticket) (*verdict.Verdict, error) {
	return &verdict.Verdict{Sentence: "Second.", Reading: &verdict.Reading{Zone: ticket.Zone}}, nil
}

func TestARefreshInAnotherZoneKeepsTheVerdict(t *testing.T) {
	for zone, want := range map[string]string{"Europe/Berlin": "First.", "UTC": "Second."} {
		text := "Description,verdict,verdict_reading\nIt froze at 20:14,First.,Anna 20:12 to 20:17 " + zone + "\n"
		if got := runOn(t, text, inZoneAsked{}, firstRun); !strings.Contains(got, want) {
			t.Errorf("a sheet that was asked in %s is now\n%s", zone, got)
		}
	}
}

func TestARefreshKeepsTheAgentsOwnColumnBehindItsAnswers(t *testing.T) {
	text := "Description," + strings.Join(answerColumns, ",") + ",incident\nIt froze,First.,,,,,,,,INC-7\n"
	if got := runOn(t, text, &saying{sentence: "Second."}, firstRun); !strings.Contains(got, "INC-7") || strings.Contains(got, "First.") {
		t.Errorf("it became %q", got)
	}
}

func TestARefreshTakesNoColumnOfTheAgentsThatHasTheHeadingOfOneOfItsOwn(t *testing.T) {
	for _, heading := range answerColumns {
		for place := range len(answerColumns) + 1 {
			s := &Sheet{header: slices.Insert(slices.Clone(answerColumns), place, heading)}
			own, err := s.earlierColumns()
			beside := place == 0 && heading != answerColumns[0] || place == len(answerColumns) && heading != answerColumns[place-1]
			if slices.Contains(own, place) || beside && err != nil {
				t.Errorf("with the agent's in place %d of %v, ours are %v: %v", place, s.header, own, err)
			}
		}
	}
	s := &Sheet{header: slices.Concat(answerColumns[:3], answerColumns)}
	if own, err := s.earlierColumns(); err != nil || slices.Min(own) != 3 {
		t.Errorf("in %v, ours are %v: %v", s.header, own, err)
	}
}
