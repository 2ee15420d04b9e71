package query_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
)

// tuesdayMorning is when most of the labelled tickets were written.
const tuesdayMorning = 1799133900000

// The day is in a file's name or is "the one before", or the minutes are Spanish words.
func TestATimeThatIsGivenIndirectlyIsNotMisread(t *testing.T) {
	expectReadingOrQuestion(t, "testdata/tickets")
}

// The other person shares the writer's first name, or is named in a signature, as the other party, or as the one who passes the mail on.
func TestATicketIsNotTakenForThatOfSomebodyElseWhomItNames(t *testing.T) {
	expectReadingOrQuestion(t, "testdata/tickets/four-days")
}

func TestADegreeOrAWeekdayBesideANameCostsNoQuestion(t *testing.T) {
	service := ticketsService(t)
	for _, text := range []string{"Tom Lee PhD, room 7731, Saturday 20:14", "Room 7731 froze on Saturday at 20:14.\n\nTom Lee MSc CEng", "Saturday Tom, room 7731, 20:14"} {
		if v, err := service.Ask(t.Context(), text, "Europe/Berlin", query.Options{At: tuesdayMorning}); err != nil || !strings.HasPrefix(v.Reading.Text, "Tom Lee (u-2207), room 7731, Sat 2 Jan") {
			t.Errorf("%q gets %v, %v", text, v, err)
		}
	}
}

// Tom was in that room at that time on several days, and had no episode.
func TestAPlainComplaintWithNoEpisodeIsAnswered(t *testing.T) {
	service := ticketsService(t)
	for _, complaint := range []string{
		"I lost audio from the host at 20:14", "I got no sound from the teacher at 20:14", "I lost connection to the meeting at 20:14",
		"I lost the video of the presenter at 20:14", "Frozen picture of the speaker at 20:14", "It froze and the call dropped at 20:14",
		"The video froze for most of the team at 20:14", "I lost access to the class at 20:14", "The video froze at 20:14 using Chrome", "Hi, 20:14",
	} {
		if _, err := service.Ask(t.Context(), complaint+" in room 7731.\nThanks,\nTom Lee", "Europe/Berlin", query.Options{At: tuesdayMorning}); err != nil {
			t.Errorf("%q gets %v", complaint, err)
		}
	}
}

// Manila's letters are those of Los Angeles, Jerusalem's those of India, and Alaska's are not read at all.
func TestAChoiceIsAnsweredWhenTypedInAnyZone(t *testing.T) {
	service := ticketsService(t)
	for _, zone := range []string{"Asia/Manila", "America/Havana", "America/Anchorage", "Asia/Jerusalem", "Asia/Shanghai", "Africa/Nairobi", "Asia/Kathmandu", "Europe/Berlin"} {
		_, err := service.Ask(t.Context(), "Tom Lee, room 7731", zone, query.Options{At: tuesdayMorning})
		choice := apierr.From(err).Choices[0]
		if v, err := service.Ask(t.Context(), choice.Text, zone, query.Options{At: tuesdayMorning}); err != nil || v.Reading.From != choice.From {
			t.Errorf("in %s, %q gets %v, %v", zone, choice.Text, v, err)
		}
	}
}

// With no episode, nothing shows that the reader has missed what a text turns on, so the text alone must bring the question.
func TestATicketOfSomebodyWithNoEpisodeIsNotMisread(t *testing.T) {
	service, misread := ticketsService(t), 0
	for _, ticket := range labelledTickets(t, "testdata/tickets/aimed.jsonl") {
		r, err := service.ReadAgainst(t.Context(), ticket.Text, ticket.Zone, query.Options{At: ticket.At}, findings(t))
		if err == nil && ticket.misreads(r.Room, r.Person.Participant, r.Span.Span) {
			misread++
		}
	}
	if misread > 0 {
		t.Errorf("%d tickets get no episode under another reading", misread)
	}
}

// The other tests let these pass, as the answer is true of the time that was meant too.
func TestNoAgreeingTicketGetsNoEpisodeUnderAnotherReading(t *testing.T) {
	t.Parallel()
	expectNoOtherReading(t, "testdata/tickets", labelledTickets(t, "testdata/tickets/*.jsonl"))
}

// These people were in several rooms at once and on many days, so nearly any misreading fits a stay.
func TestNoAgreeingTicketOfABusyPersonGetsNoEpisodeUnderAnotherReading(t *testing.T) {
	t.Parallel()
	const dir = "testdata/tickets/overlapping"
	expectNoOtherReading(t, dir, append(labelledTickets(t, dir+"/*.jsonl"), labelledTickets(t, dir+"/*/*.jsonl")...))
}

func TestARoomThatATicketSetsApartFromItsTroubleGetsNoAllClear(t *testing.T) {
	service := serviceOf(t, "testdata/tickets/overlapping")
	for _, text := range []string{
		"Room 7731 never freezes, but the summit froze at 19:30 yesterday. May Chen",
		"I started in room 7731 and then went to the keynote. Video froze yesterday at 20:30. Tom Lee",
		"The summit froze yesterday at 20:30 while I was also in room 7731. Tom Lee",
	} {
		if r, err := service.ReadAgainst(t.Context(), text, "Europe/Berlin", query.Options{At: tuesdayMorning}, findings(t)); err == nil {
			t.Errorf("%q gets no episode in room %s", text, r.Room)
		}
	}
}

func expectNoOtherReading(t *testing.T, dir string, tickets []labelledTicket) {
	service := serviceOf(t, dir)
	for _, ticket := range tickets {
		if !ticket.Expected.Agreeing {
			continue
		}
		r, err := service.ReadAgainst(t.Context(), ticket.Text, ticket.Zone, query.Options{At: ticket.At}, findings(t))
		if err == nil && ticket.misreads(r.Room, r.Person.Participant, r.Span.Span) {
			t.Errorf("%q gets no episode as %v", ticket.Text, r)
		}
	}
}

// expectReadingOrQuestion asks the tickets in a recording's folder "unused", against the episodes that the recording has.
func expectReadingOrQuestion(t *testing.T, dir string) {
	service := serviceOf(t, dir)
	for _, ticket := range labelledTickets(t, filepath.Join(dir, "unused/*.jsonl")) {
		v, err := service.Ask(t.Context(), ticket.Text, ticket.Zone, query.Options{At: ticket.At})
		if err != nil {
			expectQuestion(t, ticket.Text, err, true)
		} else if r := v.Reading; ticket.misreads(r.Room, r.Participant, clock.Span{From: r.From, To: r.To}) {
			t.Errorf("%q was read as %s", ticket.Text, r.Text)
		} else if want := ticket.Expected.Complaint; want != nil && !slices.Contains(append(want, verdict.OfOther), r.Complaint) {
			t.Errorf("%q was read as a complaint of %s", ticket.Text, r.Complaint)
		}
	}
}

func TestTheReplyToAMailWithNoEpisodeSaysWhichTimeWasRead(t *testing.T) {
	service := ticketsService(t)
	for range 3 { // a repeated question is answered from the last
		v := orPanic(service.Ask(t.Context(), "Room 7731 froze on Saturday at 20:14.\nTom Lee", "Europe/Berlin", query.Options{At: tuesdayMorning}))
		if strings.Count(v.Reply, "We looked at Sat 2 Jan 20:12 to 20:17 CET.") != 1 {
			t.Errorf("the reply is %q", v.Reply)
		}
	}
}
