package query_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"golang.org/x/text/cases"
	"golang.org/x/text/language"
	"golang.org/x/text/unicode/norm"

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

func ticketsService(t testing.TB) *query.Service { return serviceOf(t, "testdata/tickets") }

func serviceOf(t testing.TB, dir string) *query.Service {
	t.Helper()
	file, err := os.Open(filepath.Join(dir, "recording.jsonl.gz"))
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
	"in title case":    func(s string) string { return cases.Title(language.Und, cases.NoLower).String(s) },
	"half in capitals": func(s string) string {
		words := strings.SplitAfter(s, " ")
		half := len(words) / 2
		return strings.ToUpper(strings.Join(words[:half], "")) + strings.Join(words[half:], "")
	},
	"ending in capitals": func(s string) string {
		words := strings.SplitAfter(s, " ")
		half := len(words) / 2
		return strings.Join(words[:half], "") + strings.ToUpper(strings.Join(words[half:], ""))
	},
	"with loose accents": norm.NFD.String,
}

func TestNoTicketIsMisreadAndFewNeedAQuestion(t *testing.T) {
	expectNoMisreading(t, "testdata/tickets", "*.jsonl")
}

// Everybody is in several rooms at one time and on several days, so that their stays settle little.
func TestNoTicketIsMisreadWhereStaysOverlap(t *testing.T) {
	expectNoMisreading(t, "testdata/tickets/overlapping", "*.jsonl")
}

// Forms label other people too, and customers measure their trouble against another.
func TestNoTicketIsMisreadInFormsAndComparisons(t *testing.T) {
	expectNoMisreading(t, "testdata/tickets/overlapping", "forms/*.jsonl")
}

// expectNoMisreading asks some files of tickets about their folder's recording, in each way of retyping them.
func expectNoMisreading(t *testing.T, dir, files string) {
	const spare = 15 * 60_000
	service, tickets := serviceOf(t, dir), labelledTickets(t, filepath.Join(dir, files))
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
		if len(questions) > len(tickets)/8 || how == "as written" && len(questions) > len(tickets)/16 {
			t.Errorf("%s, too many tickets need a question:\n%s", how, strings.Join(questions, "\n"))
		}
	}
}

// An agent who knows the answer picks the person, if asked for one, and then the time.
func TestAQuestionBackOffersTheRightAnswer(t *testing.T) {
	service := ticketsService(t)
	var asked, first int
	var deadEnds []string
	for _, ticket := range labelledTickets(t, "testdata/tickets/*.jsonl") {
		want := ticket.Expected
		v, err := service.Ask(t.Context(), ticket.Text, ticket.Zone, query.Options{At: ticket.At})
		if err == nil || want.Ask {
			continue
		}
		asked++
		refused, place := apierr.From(err), 0
		if people := append(refused.Candidates, refused.Suggestions...); len(people) > 0 {
			if place = slices.IndexFunc(people, func(c apierr.Candidate) bool { return c.Participant == want.Participant }); place >= 0 {
				v, err = service.Ask(t.Context(), ticket.Text, ticket.Zone, query.Options{At: ticket.At, Participant: want.Participant})
			}
		}
		right := func(c apierr.Choice) bool {
			return c.Participant == want.Participant && c.Room == want.Room && c.From <= want.Covers[0] && want.Covers[1] <= c.To
		}
		if err != nil {
			line := slices.IndexFunc(apierr.From(err).Choices, right)
			if place = max(place, line); line < 0 {
				deadEnds = append(deadEnds, ticket.Text+" -> "+err.Error())
				continue
			}
			// On the command line, a choice is made by asking its text.
			choice := apierr.From(err).Choices[line]
			if v, err := service.Ask(t.Context(), choice.Text, ticket.Zone, query.Options{At: ticket.At}); err != nil || v.Reading.Room != choice.Room || v.Reading.Participant != choice.Participant || v.Reading.From != choice.From || v.Reading.To < choice.To {
				t.Errorf("the choice %q, asked as a ticket: %v, %v", choice.Text, v, err)
			}
		} else if r := v.Reading; !right(apierr.Choice{Participant: r.Participant, Room: r.Room, From: r.From, To: r.To}) {
			t.Errorf("once the person was chosen, %q was misread as %s", ticket.Text, r.Text)
		}
		if place == 0 {
			first++
		}
	}
	if t.Logf("of %d questions, %d have the right answer first, and %d lack it", asked, first, len(deadEnds)); len(deadEnds) > asked/30 {
		t.Errorf("too many questions lack the right answer:\n%s", strings.Join(deadEnds, "\n"))
	}
}
