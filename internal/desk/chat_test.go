package desk_test

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/desk/desktest"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lib/apierr"
)

func TestAComplaintGetsItsNoteThoughItDidNotOpenTheConversation(t *testing.T) {
	for name, source := range map[string]string{"a bot did": `"source":`, "nothing did": `"source":null,"unread":`} {
		t.Run(name, func(t *testing.T) { expectNoteAfterGreeting(t, 0, source) })
	}
}

func TestAComplaintGetsItsNoteThoughASweepSawOnlyTheGreeting(t *testing.T) {
	expectNoteAfterGreeting(t, 7*time.Minute, `"source":`)
}

// Such a ticket's description is only a title, and the customer's words are in its conversation log.
func TestAComplaintInZendesksMessagingWidgetGetsItsNote(t *testing.T) {
	const title = "Conversation with Anna Kowalska"
	const log = `{"meta": {"has_more": false}, "events": [
		{"type": "Messaging::ConversationMessage", "author": {"type": "user"}, "content": {"type": "text", "text": "It froze at 20:14."}}]}`
	withRig(t, "zendesk", func(r *rig) {
		r.judge = needsTheComplaint
		r.network = func(request *http.Request, serve func() *http.Response) (*http.Response, error) {
			if strings.HasSuffix(request.URL.Path, "/conversation_log") {
				return withBody(status(http.StatusOK), log), nil
			}
			return edited(serve(), `"requester_id":`, `"via":{"channel":"native_messaging"},"from_messaging_channel":true,"requester_id":`)
		}
		r.pass(time.Second)
		id := r.submit(desktest.Ticket{Customer: anna, Subject: title, Body: title})
		r.pass(15 * time.Minute)
		r.expect(id, "the viewer")
	})
}

func TestAComplaintInSeveralMessagesIsReadWholeAndCountsFromItsOwnTime(t *testing.T) {
	forEachVendor(t, func(r *rig) {
		r.judge = needsTheComplaint
		r.pass(time.Second)
		id := r.submit(desktest.Ticket{Customer: anna, Messaging: true, Body: "Billing"})
		r.pass(12 * time.Minute)
		want := apiclient.Ticket{Text: "It froze at 20:14.\nRoom 7731", Zone: anna.Zone, At: r.Now().UnixMilli(), Participant: anna.ExternalID}
		r.Reply(id, complaint.Body)
		r.Reply(id, "Room 7731")
		r.pass(time.Hour)
		r.expect(id, "the viewer")
		if asked := r.questions(); asked[len(asked)-1] != want {
			r.t.Errorf("the cluster was asked %+v", asked)
		}
		r.expectMetric("freezeframe_desk_open_tickets 0")
	})
}

func TestAComplaintAfterALongSilenceInZendesksWidgetGetsItsNote(t *testing.T) {
	for _, silence := range []time.Duration{45 * time.Minute, 3 * time.Hour, 30 * time.Hour} {
		withRig(t, "zendesk", func(r *rig) {
			r.judge = needsTheComplaint
			r.start()
			id := r.submit(desktest.Ticket{Customer: anna, Messaging: true, Body: "Hello?"})
			for range 2 {
				// A newer ticket lets the queue forget this one.
				r.pass(silence)
				r.submit(complaint)
				r.pass(6 * time.Minute)
				r.Reply(id, complaint.Body)
				r.pass(20 * time.Minute)
				r.expect(id, "the viewer")
			}
		})
	}
}

func TestAComplaintAtTheEndOfALongChatGetsItsNote(t *testing.T) {
	forEachVendor(t, func(r *rig) {
		r.judge = needsTheComplaint
		r.pass(time.Second)
		id := r.File(desktest.Ticket{Customer: anna, Messaging: true, Body: "Hello?"})
		for range 250 {
			r.Reply(id, "Hello?")
		}
		r.Reply(id, complaint.Body)
		r.pass(10 * time.Minute)
		r.expect(id, "the viewer")
	})
}

func TestAChatIsReadWhereItGivesATimeIfItNamesNoKnownTrouble(t *testing.T) {
	const words = "The webinar stopped at 17:10."
	forEachVendor(t, func(r *rig) {
		r.judge = func(t apiclient.Ticket) (*verdict.Verdict, error) {
			return needsTheComplaint(apiclient.Ticket{Text: strings.Replace(t.Text, words, complaint.Body, 1)})
		}
		r.pass(time.Second)
		id := r.submit(desktest.Ticket{Customer: anna, Messaging: true, Body: "Hello?"})
		r.pass(8 * time.Minute)
		r.Reply(id, words)
		r.pass(20 * time.Minute)
		r.expect(id, "the viewer")
	})
}

func TestAComplaintGetsItsNoteThoughItsChatIsNotQuietForHours(t *testing.T) {
	withRig(t, "zendesk", func(r *rig) {
		r.judge = needsTheComplaint
		r.start()
		id := r.submit(desktest.Ticket{Customer: anna, Messaging: true, Body: "Hello?"})
		r.pass(2 * time.Hour)
		r.Reply(id, complaint.Body)
		for range 15 {
			r.submit(complaint)
			r.pass(8 * time.Minute)
			r.Reply(id, "Anybody?")
		}
		r.pass(20 * time.Minute)
		r.expect(id, "the viewer")
	})
}

func TestJustNowCountsFromTheMessageThatSaysIt(t *testing.T) {
	forEachVendor(t, func(r *rig) {
		r.judge = func(apiclient.Ticket) (*verdict.Verdict, error) { return found(verdict.Viewer, verdict.Final), nil }
		r.pass(time.Second)
		id := r.File(desktest.Ticket{Customer: anna, Messaging: true, Body: "Great demo just now!"})
		r.pass(time.Minute)
		r.Reply(id, "My video keeps freezing.")
		r.pass(3 * time.Minute)
		said := r.Now().UnixMilli()
		r.Reply(id, "It did so just now.")
		r.pass(10 * time.Minute)
		if asked := r.questions(); asked[0].At != said {
			r.t.Errorf("the cluster was asked %+v, of words from %d", asked, said)
		}
	})
}

func TestAnAnswerToAGreetingGetsOneNoteHoweverLate(t *testing.T) {
	for _, pause := range []time.Duration{20 * time.Minute, 50 * time.Minute, 3 * time.Hour} {
		for _, announced := range []bool{false, true} {
			withRig(t, "intercom", func(r *rig) {
				// Newer tickets let the queue forget older ones.
				passBusily := func(d time.Duration) {
					r.pass(d)
					r.submit(complaint)
					r.pass(6 * time.Minute)
				}
				r.pass(time.Second)
				id, patience := r.File(desktest.Ticket{Customer: anna, ByAgent: true, Body: "Did your video freeze?"}), 6*time.Minute
				passBusily(pause)
				r.Reply(id, complaint.Body)
				if announced {
					r.deliver(id)
					patience = time.Second
				}
				r.pass(patience)
				r.expect(id, "the viewer")
				passBusily(2 * time.Hour)
				r.Reply(id, "So that is why it froze.")
				r.deliver(id)
				r.pass(6 * time.Minute)
				r.expect(id, "the viewer")
			})
		}
	}
}

func TestAForgottenConversationGetsNoNoteForAnOldComplaintNorASecondOne(t *testing.T) {
	withRig(t, "intercom", func(r *rig) {
		before := r.File(complaint)
		time.Sleep(time.Minute)
		r.start()
		served := r.submit(desktest.Ticket{Customer: anna, Body: "room 7731, 20:14"})
		r.pass(2 * time.Hour)
		r.submit(complaint)
		r.pass(6 * time.Minute)
		r.Reply(before, "Any news?")
		r.Reply(served, "So that is why it froze.")
		r.pass(6 * time.Minute)
		r.expect(before)
		r.expect(served, "the viewer")
	})
}

func TestAComplaintThatIsAddedWhileItsConversationIsBeingReadGetsItsNote(t *testing.T) {
	withRig(t, "intercom", func(r *rig) {
		var once sync.Once
		r.network = func(request *http.Request, serve func() *http.Response) (*http.Response, error) {
			if strings.HasPrefix(request.URL.Path, "/contacts/") {
				once.Do(func() {
					r.Reply(1, complaint.Body)
					r.deliver(1)
				})
			}
			return serve(), nil
		}
		r.pass(time.Second)
		id := r.submit(desktest.Ticket{Customer: anna, Body: "I want a refund."})
		r.pass(time.Minute)
		r.expect(id, "the viewer")
	})
}

// expectNoteAfterGreeting has a customer answer Intercom's bot after a pause. The last argument takes the place of the key "source" in its answers.
func expectNoteAfterGreeting(t *testing.T, pause time.Duration, source string) {
	const parts = `"conversation_parts":[
		{"part_type": "comment", "body": "We answer within an hour.", "author": {"type": "bot", "id": "7"}},
		{"part_type": "comment", "body": "It froze at 20:14.", "author": {"type": "user", "id": "1"}}]`
	withRig(t, "intercom", func(r *rig) {
		answers := time.Now().Add(pause)
		r.judge = needsTheComplaint
		r.network = func(_ *http.Request, serve func() *http.Response) (*http.Response, error) {
			if time.Now().Before(answers) {
				return serve(), nil
			}
			return edited(serve(), `"conversation_parts":[]`, parts, `"source":`, source)
		}
		r.pass(time.Second)
		id := r.File(desktest.Ticket{Customer: anna, ByAgent: true, Body: "Hello! How can we help?"})
		r.pass(pause)
		r.deliver(id)
		r.pass(15 * time.Minute)
		r.expect(id, "the viewer")
	})
}

// needsTheComplaint gives a verdict only for the customer's own words.
func needsTheComplaint(t apiclient.Ticket) (*verdict.Verdict, error) {
	if !strings.Contains(t.Text, complaint.Body) {
		return nil, apierr.New(apierr.Invalid, "the ticket gives no time")
	}
	return found(verdict.Viewer, verdict.Final), nil
}

// edited replaces pairs of old and new text in a vendor's answer.
func edited(response *http.Response, pairs ...string) (*http.Response, error) {
	body, err := io.ReadAll(response.Body)
	return withBody(response, strings.NewReplacer(pairs...).Replace(string(body))), err
}

func withBody(response *http.Response, body string) *http.Response {
	response.Body = io.NopCloser(strings.NewReader(body))
	return response
}

func TestAChatThatGoesOnAfterItsNoteGetsASecondIfItsVerdictChanges(t *testing.T) {
	for name, chat := range map[string]struct {
		first string
		pause time.Duration
		notes []string
	}{
		"the time is corrected":     {"My video froze at 19:02.", 20 * time.Second, []string{"the relay", "the viewer"}},
		"the complaint comes later": {"This is about the class at 19:02.", 20 * time.Minute, []string{"the relay", "the viewer"}},
		"it opens with a question":  {"I have not seen a link for the class at 19:02.", 20 * time.Minute, []string{"the relay", "the viewer"}},
		"another sitting begins":    {"My video froze at 19:02.", 6 * time.Minute, []string{"the relay"}},
	} {
		t.Run(name, func(t *testing.T) {
			forEachVendor(t, func(r *rig) {
				r.judge = func(t apiclient.Ticket) (*verdict.Verdict, error) {
					if strings.Contains(t.Text, complaint.Body) {
						return found(verdict.Viewer, verdict.Final), nil
					}
					return found(verdict.Relay, verdict.Final), nil
				}
				r.pass(time.Second)
				id := r.submit(desktest.Ticket{Customer: anna, Messaging: true, Body: chat.first})
				r.pass(chat.pause)
				r.expect(id, "the relay")
				r.Reply(id, complaint.Body)
				r.pass(20 * time.Minute)
				r.expect(id, chat.notes...)
				if asked := r.questions(); len(asked) != len(chat.notes) {
					r.t.Errorf("the cluster was asked %+v", asked)
				}
				r.expectMetric("freezeframe_desk_open_tickets 0")
			})
		})
	}
}

func TestAnAsideTakesNoVerdictBack(t *testing.T) {
	episode := []apierr.Choice{{Text: "Yesterday", Episode: &apierr.Episode{}}}
	for question, notes := range map[*apierr.Error]int{
		{Code: apierr.Invalid, Choices: []apierr.Choice{{Text: "Yesterday"}}}: 1,
		{Code: apierr.NotFound, Choices: episode}:                             1,
		{Code: apierr.Invalid, Choices: episode}:                              2,
	} {
		forEachVendor(t, func(r *rig) {
			r.judge = func(t apiclient.Ticket) (*verdict.Verdict, error) {
				if strings.Contains(t.Text, "yesterday") {
					return nil, question
				}
				return needsTheComplaint(t)
			}
			r.pass(time.Second)
			id := r.submit(desktest.Ticket{Customer: anna, Messaging: true, Body: complaint.Body})
			r.pass(time.Minute)
			r.Reply(id, "It also froze yesterday.")
			r.pass(30 * time.Minute)
			r.expect(id, []string{"the viewer", "The first note stands"}[:notes]...)
			r.expectMetric("freezeframe_desk_open_tickets 0")
		})
	}
}

func TestAChatCountsAsWrittenWithItsLastWordsOnTheTrouble(t *testing.T) {
	forEachVendor(t, func(r *rig) {
		r.judge = func(apiclient.Ticket) (*verdict.Verdict, error) { return found(verdict.Viewer, verdict.Final), nil }
		r.pass(time.Second)
		id := r.File(desktest.Ticket{Customer: anna, Messaging: true, Body: "The video in room 7731 is a bit laggy"})
		r.pass(25 * time.Second)
		said := r.Now().UnixMilli()
		r.Reply(id, "It froze completely at 20:14")
		r.pass(25 * time.Second)
		r.Reply(id, "Thanks")
		r.pass(time.Hour)
		if asked := r.questions(); asked[len(asked)-1].At != said {
			r.t.Errorf("the cluster was asked %+v, of words from %d", asked, said)
		}
	})
}
