package query_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
)

// labelledTicket is a line of a file in testdata/tickets, whose README explains it.
type labelledTicket struct {
	Text     string `json:"text"`
	Zone     string `json:"tz"`
	At       int64  `json:"at"`
	Expected struct {
		Participant string   `json:"participant"`
		Room        string   `json:"room"`
		Covers      [2]int64 `json:"covers"`
		Ask         bool     `json:"ask"`
		Nobody      bool     `json:"nobody"`
		MayAsk      bool     `json:"may_ask"`
	} `json:"expected"`
}

func labelledTickets(t testing.TB, pattern string) (tickets []labelledTicket) {
	t.Helper()
	files, _ := filepath.Glob(pattern)
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for line := range strings.Lines(string(text)) {
			tickets = append(tickets, labelledTicket{})
			if err := json.Unmarshal([]byte(line), &tickets[len(tickets)-1]); err != nil {
				t.Fatal(err)
			}
		}
	}
	if len(tickets) == 0 {
		t.Fatalf("no tickets in %s", pattern)
	}
	return tickets
}

func ticketsService(t testing.TB) *query.Service {
	t.Helper()
	file, err := os.Open("testdata/tickets/recording.jsonl.gz")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	rooms := offline.New(offline.Options{})
	if err := rooms.Load(t.Context(), file.Name(), file); err != nil {
		t.Fatal(err)
	}
	return rooms.Service()
}

// retyped has the ways in which a ticket changes on its way to an agent. None may turn it into a wrong reading.
var retyped = map[string]func(string) string{
	"as written":       func(s string) string { return s },
	"with CRLF":        func(s string) string { return "\ufeff" + strings.ReplaceAll(s, "\n", " \r\n") + "\r\n" },
	"with hard spaces": func(s string) string { return strings.ReplaceAll(s, " ", "\u00a0") },
	"on one line":      func(s string) string { return strings.Join(strings.Fields(s), " ") },
	"in lower case":    strings.ToLower,
	"in capitals":      strings.ToUpper,
}

func TestNoTicketIsMisreadAndFewNeedAQuestion(t *testing.T) {
	const spare = 15 * 60_000
	service, tickets := ticketsService(t), labelledTickets(t, "testdata/tickets/*.jsonl")
	for how, retype := range retyped {
		var questions []string
		for _, ticket := range tickets {
			want, text := ticket.Expected, retype(ticket.Text)
			v, err := service.Ask(t.Context(), text, ticket.Zone, query.Options{At: ticket.At})
			if err != nil {
				refused := apierr.From(err)
				if !slices.Contains([]apierr.Code{apierr.Invalid, apierr.Ambiguous, apierr.NotFound, apierr.UnknownRoom, apierr.UnknownParticipant}, refused.Code) {
					t.Errorf("%q: %v", text, err)
				}
				if how == "as written" && len(refused.Choices)+len(refused.Candidates)+len(refused.Suggestions) == 0 && refused.Code != apierr.UnknownRoom {
					t.Errorf("%q got a question with nothing to choose from: %v", text, err)
				}
				if !want.Ask && !want.MayAsk {
					questions = append(questions, text+" -> "+refused.Message)
				}
				continue
			}
			if want.Ask && !want.Nobody && v.Reading.To-v.Reading.From == query.MaxSpan {
				continue // it read the whole hour that the ticket gives
			}
			early, late := want.Covers[0]-v.Reading.From, v.Reading.To-want.Covers[1]
			if v.Reading.Participant != want.Participant || v.Reading.Room != want.Room || min(early, late) < 0 || max(early, late) > spare {
				t.Errorf("%s, %q was misread as %s", how, text, v.Reading.Text)
			}
		}
		t.Logf("%s: %d of %d need a question that they should not", how, len(questions), len(tickets))
		if most := len(tickets) / 8; len(questions) > most || how == "as written" && len(questions) > most/2 {
			t.Errorf("%s, too many tickets need a question:\n%s", how, strings.Join(questions, "\n"))
		}
	}
}
