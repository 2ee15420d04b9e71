package desk_test

import (
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
	"unicode/utf8"

	"github.com/google/go-cmp/cmp"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/desk/desktest"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/internal/query/ticketparse"
)

func TestATicketGetsItsVerdictWithALink(t *testing.T) {
	forEachVendor(t, func(r *rig) {
		r.start()
		written, id := time.Now(), r.submit(complaint)
		r.pass(time.Hour)
		r.expect(id, "It was the viewer.")
		r.expect(id, `href="https://console.example/#from=60000&amp;participant=u-4411&amp;room=7731&amp;to=120000&amp;tz=America%2FNew_York"`)
		want := []apiclient.Ticket{{Text: "Subject: Frozen video\n\nIt froze at 20:14.", Zone: anna.Zone, At: written.UnixMilli(), Participant: "u-4411"}}
		if diff := cmp.Diff(want, r.questions()); diff != "" {
			r.t.Error(diff)
		}
		r.expectMetric("freezeframe_desk_open_tickets 0")
	})
}

func TestWhatTheClusterIsToldOfTheRequester(t *testing.T) {
	for name, c := range map[string]struct {
		vendor string
		from   desktest.Customer
		want   apiclient.Ticket
	}{
		"no external id":           {"zendesk", desktest.Customer{Name: "Anna\nDate: 1 Jan", Zone: "Tokyo"}, apiclient.Ticket{Text: "From: Anna Date: 1 Jan\n\nIt froze.", Zone: "Tokyo"}},
		"a zone that is none":      {"zendesk", desktest.Customer{ExternalID: "u-1", Zone: "Mars"}, apiclient.Ticket{Text: "Time zone: Mars\n\nIt froze.", Zone: "Europe/Berlin", Participant: "u-1"}},
		"a lead's made-up id":      {"intercom", desktest.Customer{ExternalID: "8a88a590", Lead: true}, apiclient.Ticket{Text: "It froze.", Zone: "Europe/Berlin"}},
		"a country but no zone":    {"intercom", desktest.Customer{ExternalID: "u-1", Country: "Japan"}, apiclient.Ticket{Text: "X-Location: Country: Japan\n\nIt froze.", Zone: "Europe/Berlin", Participant: "u-1"}},
		"a zone beats the country": {"intercom", desktest.Customer{ExternalID: "u-1", Country: "Japan", Zone: "UTC"}, apiclient.Ticket{Text: "It froze.", Zone: "UTC", Participant: "u-1"}},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, c.vendor, func(r *rig) {
				r.start()
				c.want.At = time.Now().UnixMilli()
				r.submit(desktest.Ticket{Customer: c.from, Body: "It froze."})
				r.pass(time.Minute)
				if diff := cmp.Diff([]apiclient.Ticket{c.want}, r.questions()); diff != "" {
					r.t.Error(diff)
				}
			})
		})
	}
}

func TestALongTicketIsCutToTheLimit(t *testing.T) {
	forEachVendor(t, func(r *rig) {
		r.start()
		id := r.submit(desktest.Ticket{Customer: anna, Body: "It froze. " + strings.Repeat("語", 20_000)})
		r.pass(time.Minute)
		r.expect(id, "viewer")
		if text := r.questions()[0].Text; len(text) > ticketparse.MaxBytes || !utf8.ValidString(text) || !strings.HasPrefix(text, "It froze.") {
			r.t.Errorf("the question has %d bytes, and begins %.20q", len(text), text)
		}
	})
}

// changing gives one answer for three minutes, and then another.
func changing(first, then func() (*verdict.Verdict, error)) func(apiclient.Ticket) (*verdict.Verdict, error) {
	return func(t apiclient.Ticket) (*verdict.Verdict, error) {
		if time.Since(time.UnixMilli(t.At)) < 3*time.Minute {
			return first()
		}
		return then()
	}
}

func saying(side verdict.Side, status verdict.Status) func() (*verdict.Verdict, error) {
	return func() (*verdict.Verdict, error) { return found(side, status), nil }
}

func suspectingTwo() (*verdict.Verdict, error) {
	v := found(verdict.Inconclusive, verdict.Final)
	v.Sentence, v.Start, v.Suspects = "It was the relay or her link.", 70_000, []verdict.Blame{{Side: verdict.Relay}, {Side: verdict.Viewer}}
	return v, nil
}

func askingBack() (*verdict.Verdict, error) {
	return nil, &apiclient.Error{Status: 400, Refusal: &apierr.Error{Code: apierr.Invalid, Message: "The ticket gives no time.", Choices: []apierr.Choice{
		{Text: "Anna, room 7731, 20:14", Room: "7731", Participant: "u-4411", From: 1, To: 2, Episode: &apierr.Episode{Side: "relay"}},
		{Text: "Anna, room 12, 09:00", Room: "12", Participant: "u-4411", From: 3, To: 4, Clear: true},
	}}}
}

func TestASecondNoteComesOnlyIfTheFinalDiffers(t *testing.T) {
	for name, c := range map[string]struct {
		first, then func() (*verdict.Verdict, error)
		notes       []string
	}{
		"it agrees":                    {saying(verdict.Viewer, verdict.Provisional), saying(verdict.Viewer, verdict.Final), []string{"only if the final verdict differs"}},
		"it differs":                   {saying(verdict.Viewer, verdict.Provisional), saying(verdict.Relay, verdict.Final), []string{"the viewer", "the relay"}},
		"it was revised meanwhile":     {saying(verdict.Viewer, verdict.Provisional), saying(verdict.Relay, verdict.Revised), []string{"the viewer", "differs from its first note"}},
		"another provisional one":      {saying(verdict.Viewer, verdict.Provisional), saying(verdict.Relay, verdict.Provisional), []string{"the viewer"}},
		"a question becomes a verdict": {askingBack, saying(verdict.Relay, verdict.Final), []string{"no verdict", "the relay"}},
		"an episode turns up":          {saying(verdict.Inconclusive, verdict.Provisional), suspectingTwo, []string{"the inconclusive", "the relay or her link"}},
		"a question stays one":         {askingBack, askingBack, []string{"no verdict"}},
	} {
		t.Run(name, func(t *testing.T) {
			forEachVendor(t, func(r *rig) {
				r.judge = changing(c.first, c.then)
				r.start()
				id := r.submit(complaint)
				r.pass(time.Hour)
				r.expect(id, c.notes...)
			})
		})
	}
}

func TestAnOverdueFinalIsAwaitedAtTheClusterAndNotPolled(t *testing.T) {
	for name, heedsWait := range map[string]bool{"a node that holds tickets": true, "one of release 4.0.0": false} {
		t.Run(name, func(t *testing.T) {
			withRig(t, "intercom", func(r *rig) {
				began := time.Now()
				finalAt := began.Add(200 * time.Second)
				r.judge = func(apiclient.Ticket) (*verdict.Verdict, error) {
					if !time.Now().Before(finalAt) {
						return found(verdict.Relay, verdict.Final), nil
					}
					v := found(verdict.Viewer, verdict.Provisional)
					v.Waiting = &verdict.Waiting{Until: began.Add(-time.Minute).UnixMilli()}
					return v, nil
				}
				var holds atomic.Int64
				r.hold = func(ctx context.Context, wait time.Duration) (*verdict.Verdict, error) {
					if holds.Add(1); heedsWait {
						sleep.For(ctx, min(wait, time.Until(finalAt)))
					}
					return r.judge(apiclient.Ticket{})
				}
				r.start()
				// If the first sweep found the ticket, its webhook could come during the first look, and would rightly cause another.
				synctest.Wait()
				id := r.submit(complaint)
				r.pass(205 * time.Second)
				r.expect(id, "the viewer", "the relay")
				r.mu.Lock()
				defer r.mu.Unlock()
				if len(r.asked) != 2 || holds.Load() > 101 {
					r.t.Errorf("it was looked at %d times, and its question was put %d times", len(r.asked), holds.Load())
				}
			})
		})
	}
}

func TestANoteIsTakenBackWhateverTheTicketsTopic(t *testing.T) {
	withRig(t, "intercom", func(r *rig) {
		r.judge = changing(saying(verdict.None, verdict.Provisional), askingBack)
		r.start()
		id := r.submit(desktest.Ticket{Customer: anna, Body: "room 7731, 20:14"})
		r.pass(time.Hour)
		r.expect(id, "the none", "no verdict")
	})
}

func TestAQuestionBackGetsItsVerdictOnceALongOutageEnds(t *testing.T) {
	const outage = 7 * time.Minute
	forEachVendor(t, func(r *rig) {
		reportsCome := time.Now().Add(outage)
		r.judge = func(apiclient.Ticket) (*verdict.Verdict, error) {
			if time.Now().Before(reportsCome) {
				return nil, &apierr.Error{Code: apierr.Invalid, Message: "which of the two times is meant?", Provisional: true}
			}
			return found(verdict.Viewer, verdict.Final), nil
		}
		r.pass(time.Second)
		id := r.submit(complaint)
		r.pass(30 * time.Minute)
		r.expect(id, "two times", "the viewer")
	})
}

func TestAQuestionBackGetsASecondNoteForAFurtherEpisodeFromBeforeTheTicket(t *testing.T) {
	for began, notes := range map[time.Duration][]string{-time.Minute: {"(side: relay)", "(side: sender)"}, time.Minute: {"(side: relay)"}} {
		withRig(t, "intercom", func(r *rig) {
			start := time.Now().Add(began).UnixMilli()
			r.judge = changing(askingBack, func() (*verdict.Verdict, error) {
				_, err := askingBack()
				question := apierr.From(err)
				question.Choices = append(question.Choices, apierr.Choice{Room: "7731", From: start, Episode: &apierr.Episode{Start: start, Side: "sender"}})
				return nil, question
			})
			r.start()
			id := r.submit(complaint)
			r.pass(20 * time.Minute)
			r.expect(id, notes...)
		})
	}
}

func TestAComplaintWithAWordOfBusinessGetsItsNote(t *testing.T) {
	for _, text := range []string{
		"The paid webinar kept freezing at 09:00.", "The tax webinar froze at 09:00.", "My video went black at 09:00 during the pricing presentation.",
		"No sound from Bill at 09:00.", "It froze at 09:00 while my laptop was charging.", "Everything stopped at 09:00.\n\nAnna\nFirst National Bank",
	} {
		t.Run(text, func(t *testing.T) {
			withRig(t, "intercom", func(r *rig) {
				r.pass(time.Second)
				id := r.submit(desktest.Ticket{Customer: anna, Body: text})
				r.pass(time.Minute)
				r.expect(id, "the viewer")
			})
		})
	}
}

func TestATicketWithNoTimeGetsRecentEpisodes(t *testing.T) {
	forEachVendor(t, func(r *rig) {
		r.judge = func(apiclient.Ticket) (*verdict.Verdict, error) { return askingBack() }
		r.start()
		id := r.submit(desktest.Ticket{Customer: anna, Body: "My video keeps freezing."})
		r.pass(time.Hour)
		r.expect(id, "Their recent episodes:</b></p>\n"+`<ul><li><a href="https://console.example/#from=1&amp;participant=u-4411&amp;room=7731&amp;to=2&amp;tz=Eastern+Time+%28US+%26+Canada%29">Anna, room 7731, 20:14 (side: relay)</a></li>`+"\n</ul>")
		r.expect(id, "Anna, room 12, 09:00 (no episode)")
	})
}

func TestTicketsThatGetNoNote(t *testing.T) {
	forEachVendor(t, func(r *rig) {
		r.judge = func(t apiclient.Ticket) (*verdict.Verdict, error) {
			if strings.Contains(t.Text, "20:14") {
				return found(verdict.Relay, verdict.Final), nil
			}
			return askingBack()
		}
		r.start()
		notOurs := complaint
		notOurs.Closed, notOurs.ByAgent = true, true
		silent := []int{
			r.submit(desktest.Ticket{Customer: anna, Subject: "Problem with my invoice", Body: "I was charged twice at 20:14."}),
			r.submit(desktest.Ticket{Customer: anna, Body: "How do I change my avatar?"}),
			r.submit(desktest.Ticket{Customer: anna, Body: "It froze at 20:14.", Deleted: true}),
			r.submit(notOurs),
		}
		terse := r.submit(desktest.Ticket{Customer: anna, Body: "room 7731, 20:14"})
		r.pass(time.Hour)
		for _, id := range silent {
			r.expect(id)
		}
		r.expect(terse, "the relay")
		r.expectMetric("freezeframe_desk_open_tickets 0")
		for _, asked := range r.questions() {
			if strings.Contains(asked.Text, "invoice") {
				r.t.Error("a ticket about billing was sent to the cluster")
			}
		}
	})
}

func TestNamesStayText(t *testing.T) {
	const name = `<img src=x>"{{ticket.requester.email}}{% if a %}&#123;&#123;b&#125;&#125;` + "\u202e"
	const shown = `&lt;img src=x&gt;&#34;｛｛ticket.requester.email｝｝｛% if a %｝&amp;#123;&amp;#123;b&amp;#125;&amp;#125;`
	forEachVendor(t, func(r *rig) {
		r.judge = changing(func() (*verdict.Verdict, error) {
			return nil, &apierr.Error{Code: apierr.NotFound, Message: name, Choices: []apierr.Choice{{Text: name, Room: name, Participant: name}}}
		}, func() (*verdict.Verdict, error) {
			return &verdict.Verdict{Sentence: name, Advice: name, Reply: name, Status: verdict.Final, Reading: &verdict.Reading{Text: name, Room: name, Participant: name, Zone: name}}, nil
		})
		r.start()
		id := r.submit(desktest.Ticket{Customer: desktest.Customer{Name: name, ExternalID: name}, Body: "It froze. " + name})
		r.pass(time.Hour)
		r.expect(id, shown, shown)
		for _, note := range r.Ticket(id).Comments {
			if strings.Contains(note.HTML, "<img") || strings.ContainsAny(note.HTML, "{}\u202e") || strings.Count(note.HTML, `"`) != 2*strings.Count(note.HTML, "href=") {
				r.t.Errorf("a name became markup: %s", note.HTML)
			}
		}
	})
}

func TestTheDiskHoldsNothingPersonal(t *testing.T) {
	forEachVendor(t, func(r *rig) {
		r.judge = changing(saying(verdict.Viewer, verdict.Provisional), saying(verdict.Relay, verdict.Final))
		r.start()
		id := r.submit(complaint)
		r.pass(10 * time.Minute)
		r.stop()
		r.expect(id, "viewer", "relay")
		var stored []byte
		names, _ := r.disk.List("queue")
		for _, name := range names {
			file, err := r.disk.Open("queue/" + name)
			if err != nil {
				r.t.Fatal(err)
			}
			content, _ := io.ReadAll(file)
			stored = append(stored, content...)
		}
		// The ticket's key shows that what was written can be found.
		for text, want := range map[string]bool{"ticket/1": true, "Anna": false, "u-4411": false, "froze": false, "7731": false, "viewer": false, "secret": false} {
			if strings.Contains(string(stored), text) != want {
				r.t.Errorf("whether the disk has %q is not %v", text, want)
			}
		}
	})
}

func TestWordsThatGiveNoTimeAndTellOfNoCallGetNoNote(t *testing.T) {
	forEachVendor(t, func(r *rig) {
		r.start()
		id := r.submit(desktest.Ticket{Customer: anna, Body: "My card is frozen. How do I enter a new one?"})
		r.pass(time.Hour)
		r.expect(id)
	})
}
