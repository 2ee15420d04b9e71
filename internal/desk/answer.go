package desk

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"
	"time"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query/ticketparse"
	"example.com/freezeframe/internal/query/timezone"
)

const (
	// finalLag is how long after the time that it waits for a healthy room's watermark has passed it.
	finalLag = 15 * time.Second
	// questionLag is the least time after a ticket for which a question back is followed. The cluster says whether it awaits
	// reports, but it cannot know of a session that is not registered yet, nor of a customer who is still typing.
	questionLag = 5 * time.Minute
)

// aboutTheTicket are the refusals that answer a ticket. Any other, such as that of a wrong key, is a failure to be repeated.
var aboutTheTicket = []apierr.Code{apierr.Invalid, apierr.UnknownRoom, apierr.UnknownParticipant, apierr.NotFound, apierr.Expired, apierr.Ambiguous, apierr.TooLarge}

// answer is what the cluster makes of a ticket: a verdict or a question back.
type answer struct {
	verdict  *verdict.Verdict
	question *apierr.Error
	asked    apiclient.Ticket
	// untimed says that the ticket mentions no time, and so is about a whole stay.
	untimed bool
	// messages is that of the grievance which it answers.
	messages int
	// silent says that it is not worth a note.
	silent bool
	// final says that it will not change. Otherwise it may be final from finalAt.
	final   bool
	finalAt time.Time
}

func (d *Desk) ask(ctx context.Context, e *entry, ticket grievance) (answer, error) {
	// An agent who has had a note must learn of whatever overturns it.
	about := trouble
	if len(e.Told) == 0 {
		about = topicOf(ticket.Subject + "\n" + ticket.Body)
	}
	read, err := ticketparse.Parse(asMail(ticket.Ticket))
	untimed := err == nil && read.Untimed()
	// Whoever attended one event has a stay that fits any words, so without a time a verdict does not show that they are about it.
	if about == business || about == unclear && untimed || ticket.Subject+ticket.Body == "" {
		return answer{silent: true, final: true}, nil
	}
	a := answer{untimed: untimed, asked: apiclient.Ticket{Text: asMail(ticket.Ticket), Zone: ticket.Zone, At: ticket.written.UnixMilli(), Participant: ticket.Participant}}
	if !knowsZone(ticket.Ticket) {
		a.asked.Zone = d.Zone
	}
	if err := d.questions.Acquire(ctx, 1); err != nil {
		return a, err
	}
	defer d.questions.Release(1)
	v, err := d.Cluster.AskTicket(ctx, a.asked)
	if refusal, ok := errors.AsType[*apierr.Error](err); ok && slices.Contains(aboutTheTicket, refusal.Code) {
		wait := questionLag - d.Vendor.Now().Sub(ticket.written)
		a.question, a.silent = refusal, about != trouble
		a.final, a.finalAt = wait <= 0 && !refusal.Provisional, time.Now().Add(min(wait, questionLag))
		return a, nil
	}
	if err != nil {
		return a, err
	}
	if v.Reading == nil {
		return a, errors.New("the verdict does not say how the ticket was read")
	}
	a.verdict, a.final = v, v.Status != verdict.Provisional && (v.Cohort == nil || v.Cohort.Status != verdict.Provisional)
	if v.Waiting != nil {
		// The watermark is on the cluster's clock, so it bounds the wait if this machine's is behind.
		until := time.UnixMilli(v.Waiting.Until)
		a.finalAt = time.Now().Add(min(time.Until(until), until.Sub(time.UnixMilli(v.Watermark))) + finalLag)
	}
	return a, nil
}

var bareOffset = regexp.MustCompile(`^[+-]\d`)

func knowsZone(t Ticket) bool {
	_, err := timezone.Load(t.Zone)
	return err == nil
}

// asMail returns a ticket in the form that the cluster reads best, cut to its limit. The newest words of a thread come first.
func asMail(t Ticket) string {
	var mail strings.Builder
	header := func(name, value string) {
		value = strings.Join(strings.Fields(value), " ")
		if value != "" {
			mail.WriteString(name + ": " + value + "\n")
		}
	}
	if t.Participant == "" {
		header("From", t.Name)
	}
	if !knowsZone(t) {
		header(ticketparse.LocationHeader, t.Place)
	}
	header("Subject", t.Subject)
	// The cluster reads "GMT+2" in a text, and asks back on a zone that it does not know either.
	if !knowsZone(t) {
		header("Time zone", bareOffset.ReplaceAllString(t.Zone, "UTC$0"))
	}
	text := strings.TrimSpace(mail.String() + "\n" + t.Body)
	return strings.ToValidUTF8(text[:min(len(text), ticketparse.MaxBytes)], "")
}
