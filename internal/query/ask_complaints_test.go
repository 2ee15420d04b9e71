package query_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/storage/recording"
	"example.com/freezeframe/report"
)

// complainOf asks for Anna's ticket with some words, in a talk that has the edits.
func complainOf(t *testing.T, edits ...reportEdit) func(words string) *verdict.Verdict {
	service := talk{edit: func(who string, second int64, line *recording.Line) bool {
		return withVoice(who, second, line) && !slices.ContainsFunc(edits, func(edit reportEdit) bool { return !edit(who, second, line) })
	}}.rooms(t).Service()
	return func(words string) *verdict.Verdict {
		t.Helper()
		v, err := service.Ask(t.Context(), "Anna, room 1, 20:13. "+words, "UTC", query.Options{})
		if err != nil {
			t.Logf("%q is asked back: %v", words, err)
		}
		return v
	}
}

// Each line has a ticket's complaints and its words. Nothing happened to its writer, so only a freeze can be ruled out.
func TestOnlyAFreezeGetsAnAllClear(t *testing.T) {
	ask := complainOf(t)
	for line := range strings.Lines(string(orPanic(os.ReadFile("testdata/complaints.tsv")))) {
		complaints, words, _ := strings.Cut(strings.TrimSpace(line), "\t")
		v := ask(words)
		if v == nil {
			continue // a question is no all-clear
		}
		if allClear := v.Unmeasured == "" && len(v.Observations) == 0; allClear != (complaints == "freeze") {
			t.Errorf("%q is read as %q, and gets %q", words, v.Reading.Complaint, v.Sentence)
		}
	}
}

func TestEachComplaintIsAnswered(t *testing.T) {
	muted := edited("Hal", 0, 100, func(r *report.Report) { r.Sent[1].Muted = report.True })
	slow := edited("Anna", 0, 100, func(r *report.Report) { r.RTT = report.N(1500) })
	frozen := edited("Anna", 30, 35, func(r *report.Report) {
		cam := &r.Received[0]
		cam.Packets, cam.Lost, cam.FramesReceived, cam.FramesDecoded = report.N(20), report.N(70), report.N(0), report.N(0)
	})
	for _, c := range []struct {
		words string
		edits []reportEdit
		// The sentence and the reply have these parts in order, between bars.
		sentence, reply string
	}{
		{"It just spins when I click join", nil, "No episode|not recognised|were checked", "We checked only|cannot rule out"},
		{"I could only watch", []reportEdit{muted}, "No freeze, but Hal's microphone was muted|not recognised", "microphone was muted|We checked only"},
		{"It was hopeless", []reportEdit{slow, frozen}, "round trip|Anna's downlink", "had a delay"},
		{"There was an echo and it was blurry", nil, "echo|how sharp", "echo|how sharp"},
		{"It froze and there was an echo", []reportEdit{frozen}, "Anna's downlink|do not measure echo", "cannot measure echo"},
		{"Echo, no sound and a delay", []reportEdit{muted, slow}, "was muted|round trip|echo", "was muted|had a delay|echo"},
	} {
		v := complainOf(t, c.edits...)(c.words)
		if v == nil {
			t.Fatalf("%q has no verdict", c.words)
		}
		for text, parts := range map[string]string{v.Sentence: c.sentence, v.Reply: c.reply} {
			rest, found := text, false
			for part := range strings.SplitSeq(parts, "|") {
				if _, rest, found = strings.Cut(rest, part); !found {
					t.Errorf("%q gets %q, which lacks %q in its place", c.words, text, part)
				}
			}
		}
	}
}

func TestAPlainTicketKeepsItsAllClear(t *testing.T) {
	ask := complainOf(t)
	for _, words := range []string{"", "Please check, thanks", "My video froze. Please look into it.", "It froze, but the sound was fine"} {
		if v := ask(words); v == nil || v.Unmeasured != "" {
			t.Errorf("%q gets %+v", words, v)
		}
	}
}

func TestEveryAllClearSaysWhatWasLookedAt(t *testing.T) {
	v := orPanic(talk{}.rooms(t).Service().Verdict(t.Context(), "1", "u-Anna", asked, query.Options{}))
	if !strings.Contains(v.Reply, "We looked at Mon 4 Jan 20:12:20 to 20:12:40 UTC. That check finds only lost picture or sound") {
		t.Errorf("the reply is %q", v.Reply)
	}
}

func TestAnAnswerWithOnlyTheTimeKeepsTheComplaintThatItQuotes(t *testing.T) {
	ask := complainOf(t)
	for words, want := range map[string]verdict.Complaint{
		"I had no sound at all.": verdict.OfNoSound, "The picture was blurry.": verdict.OfBlur, "I was kicked out.": verdict.OfBeingDropped, "The whiteboard stayed empty.": verdict.OfOther,
	} {
		v := ask("\nAnna\n\nOn Mon, 4 Jan 2027 at 20:13, Support <s@example.com> wrote:\n> When did it happen?\n>\n> On Mon, 4 Jan 2027 at 20:13, Anna <a@example.com> wrote:\n>> " + words)
		if v == nil || v.Reading.Complaint != want || v.Unmeasured == "" {
			t.Errorf("%q gets %+v", words, v)
		}
	}
}

// She loses only the picture.
func TestAnEpisodeAnswersNoComplaintThatItCannotBe(t *testing.T) {
	ask := complainOf(t, outage, edited("Anna", 0, 100, func(r *report.Report) { r.Connection = report.Connected }))
	for words, want := range map[string]string{
		"I could not join": "attempts to join", "I was kicked out": "why a stay ended", "It was 30 seconds behind": "held picture and sound back", "It was blurry": "how sharp",
		"I had no sound at all": "the volume",
	} {
		v := ask(words)
		if first, rest, _ := strings.Cut(v.Sentence, "Apart from that:"); !strings.Contains(first, want) || !strings.Contains(rest, "the host's video") {
			t.Errorf("%q gets %q", words, v.Sentence)
		}
	}
	if v := ask("The captions did not work"); !strings.Contains(v.Sentence, "not recognised") {
		t.Errorf("an unknown complaint gets %q", v.Sentence)
	}
}

func TestSomebodyWhoNeverConnectedIsNotToldOfAnInterruptedStream(t *testing.T) {
	v := complainOf(t, edited("Anna", 0, 100, func(r *report.Report) {
		r.Connection, r.RTT, r.Responses, r.UnheardMs = report.Failed, 0, report.N(0), report.N(1000*(r.Seq+1))
		for i, t := range r.Received {
			r.Received[i] = report.Received{Track: t.Track, From: t.From, Kind: t.Kind, Packets: report.N(0)}
		}
	}))("I could not join")
	if v.Culprit != "u-Anna" || !strings.Contains(v.Sentence, "never came up") || !strings.HasPrefix(v.Reply, "Your app could not connect") || strings.Contains(v.Reply, "interrupt") {
		t.Errorf("got %q and %q", v.Sentence, v.Reply)
	}
}

func TestTheChoicesOfAQuestionBackKeepTheComplaint(t *testing.T) {
	_, err := talk{}.rooms(t).Service().Ask(t.Context(), "Anna, room 1, 03:13, I had no sound and an echo", "UTC", query.Options{})
	if choices := apierr.From(err).Choices; len(choices) == 0 || choices[0].Complaint != "no-sound,echo" {
		t.Errorf("got %+v", choices)
	}
}
