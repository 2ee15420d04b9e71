package query_test

import (
	"fmt"
	"html"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/query/ticketparse"
	"example.com/freezeframe/report"
)

// twoEvenings returns a service for room 3400, which meets on Wednesday 6 and Thursday 7 January. People are given as "id | name". It is Friday.
func twoEvenings(t *testing.T, people ...string) *query.Service {
	t.Helper()
	rooms := offline.New(offline.Options{})
	for _, person := range people {
		id, name, _ := strings.Cut(person, " | ")
		for _, day := range []string{"2027-01-06", "2027-01-07"} {
			s := report.Session{ID: fmt.Sprintf("%x@%s", id, day), Participant: id, Name: name, JoinedAt: mustTime(t, day+"T20:05").UnixMilli(), LeftAt: mustTime(t, day+"T20:25").UnixMilli()}
			if err := rooms.AddSession("3400", &s); err != nil {
				t.Fatal(err)
			}
		}
	}
	return query.New(rooms, func() time.Time { return mustTime(t, "2027-01-08T09:00") })
}

// Episodes must not decide, so each ticket is read as if everybody had had one on Thursday, and as if nobody had.
func TestNoTicketGetsTheVerdictOfSomebodyElse(t *testing.T) {
	t.Parallel()
	service := twoEvenings(t, "kate | Kate Wilson", "katherine | Katherine Brown", "tom | Tom Lee", "thomas | Thomas Becker", "dan | Dan Price", "ingrid | Ingrid Holm", "david | David Cohen")
	const (
		complaint = "My video froze in room 3400 at 20:14 yesterday.\n"
		quote     = "\n\nOn Thu, 7 Jan 2027 at 21:00, Kate Wilson <kate@example.com> wrote:\n> My video froze at 20:14 in room 3400.\n> Kate"
	)
	// The values are whose the tickets are, if the text says.
	for text, writer := range map[string]string{
		complaint + "Thanks,\nKate\n\nKatherine Brown\nOffice Manager | Acme Ltd":   "katherine",
		complaint + "Thanks,\nKate\n--\nKatherine Brown\nOffice Manager | Acme Ltd": "katherine",
		complaint + "Thanks,\nTom\n\nThomas Becker\nOffice Manager | Acme Ltd":      "thomas",
		complaint + "Thanks,\nTom\n--\nThomas Becker\nOffice Manager | Acme Ltd":    "thomas",
		complaint + "\nRuth\n\n\"Stay curious.\" - David Cohen":                     "",
		complaint + "\n\"Stay curious.\" - David Cohen":                             "",

		"Me too!" + quote:                              "",
		"My video froze too." + quote:                  "",
		"Mine froze too.\nSent from my iPhone" + quote: "",
		"Bei mir auch." + quote:                        "",
		"Pareil pour moi." + quote:                     "",
		"Me too!\nBest regards,\nDan Price" + quote:    "dan",

		"Ingrid: Hello, how can I help?\nVisitor: the video froze in room 3400 at 20:14 yesterday\nIngrid: Let me check": "",
		"Ingrid: Hello, how can I help?\nGuest: the video froze in room 3400 at 20:14 yesterday\nIngrid: Let me check":   "",
	} {
		for _, troubled := range []bool{false, true} {
			onThursday := func(r ticketparse.Reading) bool {
				return troubled && r.Contains(mustTime(t, "2027-01-07T20:14").UnixMilli())
			}
			r, err := service.ReadAgainst(t.Context(), text, "", query.Options{}, withEpisodes(onThursday))
			if err != nil {
				expectQuestion(t, text, err, true)
			} else if r.Person.Participant != writer {
				t.Errorf("%q is taken for the ticket of %s", text, r.Person.Name)
			}
		}
	}
}

func TestNoMailChatOrForwardIsMisread(t *testing.T) {
	t.Parallel()
	ways := maps.Clone(retyped)
	ways["as HTML"] = func(s string) string {
		if strings.Contains(s, "</") {
			return s
		}
		return "<p>" + strings.ReplaceAll(html.EscapeString(s), "\n", "<br>") + "</p>"
	}
	ways["with escapes"] = strings.NewReplacer("\n", `\r\n`).Replace
	expectNoMisreading(t, ticketsService(t), labelledTickets(t, "testdata/tickets/whose/*.jsonl"), 8, ways)
}

// Nothing marks the other voice in these, or only what a form and a table have too.
func TestNoChatOrQuotationWithoutTheUsualMarksIsMisread(t *testing.T) {
	t.Parallel()
	service := twoEvenings(t, "tom | Tom Lee", "ingrid | Ingrid Holm")
	for _, text := range []string{
		"That is what I saw.\n\n| My video froze yesterday at 20:14 in room 3400.\n| Tom Lee",
		"Transcript of your chat with Ingrid Holm You the video froze in room 3400 yesterday at 20:14 Ingrid Holm Sorry about that",
		"Ingrid Holm replied: Please tell us the room and time. Customer replied: Room 3400, froze yesterday at 20:14",
		"That is what I saw. | My video froze yesterday at 20:14 in room 3400. | Tom Lee",
		"See below.\n\n|Room 3400 froze for me yesterday at 20:14\n|\n|Regards\n|Tom Lee",
		"Same here!\n  | it froze in room 3400 yesterday at 20:14\n  | Tom",
		"Ingrid Holm said: Which room was it? Visitor said: 3400, it froze yesterday at 20:14",
		"Ingrid Holm wrote: what happened? Guest wrote: video froze in room 3400 yesterday at 20:14",
		"Ingrid Holm answered: noted. You said: my video froze in room 3400 yesterday at 20:14",
		"Your conversation with Ingrid Holm the picture froze in room 3400 yesterday at 20:14 Ingrid Holm I will check",
		"Your support chat with Ingrid Holm Me room 3400 froze yesterday 20:14 Ingrid Holm thank you",
		"Chat transcript Ingrid Holm Which room Visitor room 3400 froze yesterday at 20:14 Ingrid Holm One moment",
		"Please look at this.\n\n: My video froze yesterday at 20:14 in room 3400.\n: Tom Lee",
		"Please look at this.\n\n» My video froze yesterday at 20:14 in room 3400.\n» Tom Lee",
	} {
		if r, err := service.ReadAgainst(t.Context(), text, "", query.Options{}, findings(t)); err == nil {
			t.Errorf("%q is taken for the ticket of %s", text, r.Person.Name)
		}
	}
}

func TestAFollowUpOnAnotherDayIsNotJudgedOnTheDayThatItQuotes(t *testing.T) {
	t.Parallel()
	service := twoEvenings(t, "nina | Nina Berg")
	const quote = "\nNina\n\nOn Wed, 6 Jan 2027 at 21:00, Nina Berg <nina@example.com> wrote:\n> My video froze today at 20:14 in room 3400.\n> Nina"
	for _, day := range []string{"on Thursday", "on 7 Jan", "last night", "yesterday, same time"} {
		got := outcomeOf(service.ReadAgainst(t.Context(), "It froze again "+day+"."+quote, "", query.Options{}, findings(t, "3400 nina 06T20:14", "3400 nina 07T20:14")))
		if !strings.HasPrefix(got, "Thu 7 Jan") && !strings.HasPrefix(got, "invalid, 3400 Thu 20:14") {
			t.Errorf("%q gets %s", day, got)
		}
	}
}

func TestAWordThatIsAnIDIsThatPersonWhateverMarksItHas(t *testing.T) {
	t.Parallel()
	ids := []string{"user:4411", "auth0|5f7c/8e", "auth0|5f7c8e", "team|kate", "@kate_w", "urn:acme:user:77", "2024-117", "_tom_", "id=9;v=2", "a(1)b", `ACME\nina`, `ACME\n123`}
	people := []string{"4411 | Kate Wilson", "auth0 | Tom Lee"}
	for _, id := range ids {
		people = append(people, id+" | Nina Berg")
	}
	service := twoEvenings(t, people...)
	for _, id := range ids {
		for _, form := range []string{"%s, yesterday 20:14", `"%s", yesterday 20:14`, "%s 3400 yesterday 20:14", "Customer %s: video froze in room 3400 yesterday at 20:14", "Room 3400, yesterday 20:14, (%s)."} {
			text := fmt.Sprintf(form, id)
			if r, err := service.ReadAgainst(t.Context(), text, "", query.Options{}, findings(t)); err != nil || r.Person.Participant != id {
				t.Errorf("%q gets %v, %v", text, r.Person, err)
			}
		}
	}
}

func TestAQuestionOnAQuotedNameOffersThatPersonFirst(t *testing.T) {
	t.Parallel()
	const text = "Any news?\n\nOn Thu, 7 Jan 2027 at 21:00, Kate Wilson <kate@example.com> wrote:\n> My video froze at 20:14 in room 3400."
	service := twoEvenings(t, "kate | Kate Wilson", "tom | Tom Lee")
	_, err := service.Ask(t.Context(), text, "", query.Options{})
	if offered := apierr.From(err).Candidates; slices.IndexFunc(offered, func(c apierr.Candidate) bool { return c.Participant == "kate" }) != 0 {
		t.Errorf("it gets %v, with %v", err, offered)
	}
	if r, err := service.ReadAgainst(t.Context(), text, "", query.Options{Participant: "kate"}, findings(t, "3400 kate 07T20:14")); err != nil || r.Person.Participant != "kate" {
		t.Errorf("once she is chosen, it gets %v, %v", r, err)
	}
}

func TestNamesakesAreOfferedWithTheirLatestStays(t *testing.T) {
	t.Parallel()
	_, err := twoEvenings(t, "kate | Kate Wilson", "other | Kate Wilson").Ask(t.Context(), "Kate Wilson, yesterday 20:14", "", query.Options{})
	offered := apierr.From(err).Candidates
	left := mustTime(t, "2027-01-07T20:25")
	if len(offered) != 2 || offered[0].Room != "3400" || !time.UnixMilli(offered[0].LastSeen).Truncate(time.Minute).Equal(left) {
		t.Errorf("it gets %v, with %+v", err, offered)
	}
}
