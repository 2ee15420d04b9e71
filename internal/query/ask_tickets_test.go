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

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/query/ticketparse"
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
		Agreeing    bool     `json:"agreeing"`
		GoesOn      bool     `json:"goes_on"`
		// Complaint has those that may come first, beside "other".
		Complaint []verdict.Complaint `json:"complaint"`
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

func serviceOf(t testing.TB, dir string) *query.Service { return roomsOf(t, dir).Service() }

func roomsOf(t testing.TB, dir string) *offline.Rooms {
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
	return rooms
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

// The recordings of these tickets have no episodes, so each is also read as if its person had had one at the time that is meant.
func TestNoTicketIsMisreadAndFewNeedAQuestion(t *testing.T) {
	t.Parallel()
	for dir, patterns := range map[string][]string{
		"testdata/tickets": {"*.jsonl"},
		// Everybody is in several rooms at one time and on several days, so that their stays settle little.
		"testdata/tickets/overlapping": {"*.jsonl", "forms/*.jsonl", "asides/*.jsonl", "margins/*.jsonl", "passing/*.jsonl", "desks/*.jsonl"},
	} {
		service := serviceOf(t, dir)
		for _, pattern := range patterns {
			path := filepath.Join(dir, pattern)
			t.Run(path, func(t *testing.T) {
				t.Parallel()
				expectNoMisreading(t, service, labelledTickets(t, path), 8, retyped)
			})
		}
	}
}

// The reader was fitted to the misreadings among these tickets, and to few of their questions.
func TestNoTicketIsMisreadAndFourFreshOnesInFiveAreAnswered(t *testing.T) {
	for _, dir := range []string{"testdata/tickets/four-days", "testdata/tickets/overlapping"} {
		t.Run(dir, func(t *testing.T) {
			t.Parallel()
			expectNoMisreading(t, serviceOf(t, dir), labelledTickets(t, filepath.Join(dir, "fresh/*.jsonl")), 5, retyped)
		})
	}
}

// misreads reports whether a reading is not the one that the label gives.
func (k *labelledTicket) misreads(room, participant string, span clock.Span) bool {
	const spare = 15 * 60_000
	want := k.Expected
	if want.Ask && !want.Nobody && span.Length() == query.MaxSpan {
		return false // it read the whole hour that the ticket gives
	}
	early, late := want.Covers[0]-span.From, span.To-want.Covers[1]
	if want.GoesOn {
		late = min(late, 0)
	}
	return participant != want.Participant || room != want.Room || min(early, late) < 0 || max(early, late) > spare
}

func (k *labelledTicket) mustBeAnswered() bool { return !k.Expected.Ask && !k.Expected.MayAsk }

// withEpisodes returns findings by which there is one episode in each reading that holds, and none in the others.
func withEpisodes(holds func(ticketparse.Reading) bool) func(ticketparse.Reading) ticketparse.Finding {
	return func(r ticketparse.Reading) ticketparse.Finding {
		if !holds(r) {
			return ticketparse.Finding{Clear: true}
		}
		return ticketparse.Finding{Episodes: []apierr.Episode{{Start: r.From, End: r.From + 5000}}}
	}
}

// meant returns the findings of a person whose only episode is at the time that the ticket means.
func (k *labelledTicket) meant(r ticketparse.Reading) ticketparse.Finding {
	want := k.Expected
	if r.Room != want.Room || r.Person.Participant != want.Participant || want.Covers[0] < r.From || want.Covers[0] >= r.To {
		return ticketparse.Finding{Clear: true}
	}
	return ticketparse.Finding{Episodes: []apierr.Episode{{Start: want.Covers[0], End: want.Covers[0] + 5000}}}
}

// expectNoMisreading reads each ticket, in each of some ways of retyping it, first with no episode anywhere and then with the one that it means.
// At most one ticket in oneIn may get a needless question, and half as many if they are as written and have their episode.
func expectNoMisreading(t *testing.T, service *query.Service, tickets []labelledTicket, oneIn int, ways map[string]func(string) string) {
	for how, retype := range ways {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			var questions []string
			inVain := 0
			for _, ticket := range tickets {
				text := retype(ticket.Text)
				read := func(find func(ticketparse.Reading) ticketparse.Finding) (r ticketparse.Reading, answered, wrong bool) {
					r, err := service.ReadAgainst(t.Context(), text, ticket.Zone, query.Options{At: ticket.At}, find)
					if err != nil {
						expectQuestion(t, text, err, how == "as written")
					}
					return r, err == nil, err == nil && ticket.misreads(r.Room, r.Person.Participant, r.Span.Span)
				}
				calm, answered, wrong := read(withEpisodes(func(ticketparse.Reading) bool { return false }))
				switch {
				case answered && !wrong:
					continue
				case wrong && !ticket.Expected.Agreeing:
					t.Errorf("%s, with no episode, %q was misread as %v", how, text, calm)
				case wrong:
					otherwise := func(r ticketparse.Reading) bool { return r.Room != calm.Room || !r.Overlaps(calm.Span.Span) }
					if r, answered, _ := read(withEpisodes(otherwise)); answered && !otherwise(r) {
						t.Errorf("%s, %q got no fault although it has episodes at all other times", how, text)
					}
				case ticket.mustBeAnswered():
					inVain++
				}
				if ticket.Expected.Ask {
					continue
				}
				r, answered, wrong := read(ticket.meant)
				if wrong {
					t.Errorf("%s, %q was misread as %v", how, text, r)
				}
				if !answered && ticket.mustBeAnswered() {
					questions = append(questions, text)
				}
			}
			t.Logf("%s: of %d, %d need a question that they should not, and %d if nobody had an episode", how, len(tickets), len(questions), inVain)
			if len(questions) > len(tickets)/oneIn || how == "as written" && len(questions) > len(tickets)/(2*oneIn) || inVain > len(tickets)/oneIn {
				t.Errorf("%s, too many tickets need a question: %q", how, questions)
			}
		})
	}
}

func expectQuestion(t *testing.T, text string, err error, withChoices bool) {
	t.Helper()
	refused := apierr.From(err)
	if !slices.Contains([]apierr.Code{apierr.Invalid, apierr.Ambiguous, apierr.NotFound, apierr.UnknownRoom, apierr.UnknownParticipant}, refused.Code) {
		t.Errorf("%q: %v", text, err)
	}
	if withChoices && len(refused.Choices)+len(refused.Candidates)+len(refused.Suggestions) == 0 && refused.Code != apierr.UnknownRoom {
		t.Errorf("%q got a question with nothing to choose from: %v", text, err)
	}
}

// These recordings have the episodes that their tickets mean, among others.
func TestNoTicketIsMisreadAgainstRealEpisodes(t *testing.T) {
	for _, dir := range []string{"testdata/tickets/four-days", "testdata/tickets/week"} {
		service, tickets := serviceOf(t, dir), labelledTickets(t, filepath.Join(dir, "*.jsonl"))
		var questions []string
		for _, ticket := range tickets {
			v, err := service.Ask(t.Context(), ticket.Text, ticket.Zone, query.Options{At: ticket.At})
			if err != nil {
				expectQuestion(t, ticket.Text, err, true)
				if ticket.mustBeAnswered() {
					questions = append(questions, ticket.Text+" -> "+err.Error())
				}
				continue
			}
			span := clock.Span{From: v.Reading.From, To: v.Reading.To}
			if ticket.misreads(v.Reading.Room, v.Reading.Participant, span) {
				t.Errorf("%q was misread as %s", ticket.Text, v.Reading.Text)
			}
			if exact, err := service.Verdict(t.Context(), v.Reading.Room, v.Reading.Participant, span, query.Options{}); err != nil || exact.Digest != v.Digest {
				t.Errorf("%q has not the verdict of the exact ticket: %v", ticket.Text, err)
			}
		}
		if len(questions) > len(tickets)/16 {
			t.Errorf("too many tickets need a question:\n%s", strings.Join(questions, "\n"))
		}
	}
}

// An agent who knows the answer picks the person, if asked for one, and then the time.
func TestAQuestionBackOffersTheRightAnswer(t *testing.T) {
	t.Parallel()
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
			place = slices.IndexFunc(people, func(c apierr.Candidate) bool { return c.Participant == want.Participant })
			if place >= 0 {
				v, err = service.Ask(t.Context(), ticket.Text, ticket.Zone, query.Options{At: ticket.At, Participant: want.Participant})
			}
		}
		right := func(c apierr.Choice) bool {
			return c.Participant == want.Participant && c.Room == want.Room && c.From <= want.Covers[0] && want.Covers[1] <= c.To
		}
		if err != nil {
			line := slices.IndexFunc(apierr.From(err).Choices, right)
			place = max(place, line)
			if line < 0 {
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
	t.Logf("of %d questions, %d have the right answer first, and %d lack it", asked, first, len(deadEnds))
	if len(deadEnds) > asked/30 {
		t.Errorf("too many questions lack the right answer:\n%s", strings.Join(deadEnds, "\n"))
	}
}
