package desk

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"example.com/freezeframe/internal/query/ticketparse"
)

const (
	// oneSitting is how far apart the messages of one complaint may be. People give the trouble in one, and its time in the next.
	oneSitting = 5 * time.Minute
	// chatPatience is how long after its last message an unfinished chat is read again, in case a complaint follows.
	chatPatience = 30 * time.Minute
)

// grievance is a ticket whose Body has all the words that are to be judged.
type grievance struct {
	Ticket
	// written is the time, on the vendor's clock, from which words such as "just now" count.
	written time.Time
	// mayGoOn says that it is worth looking for further messages.
	mayGoOn bool
	// messages counts those of a chat up to the last in Body, and mayChange says that a further one could still alter Body.
	messages  int
	mayChange bool
	// dealtWith says that it had its turn before the queue forgot the ticket, or before the queue began.
	dealtWith bool
}

// complaintIn finds the words of a ticket that are to be judged. In a chat they may come long after a greeting.
func (d *Desk) complaintIn(ctx context.Context, e *entry, ticket Ticket) (grievance, error) {
	g := grievance{Ticket: ticket, written: e.Created}
	messages, err := messagesOf(ctx, ticket, e.Created)
	if err != nil {
		return g, err
	}
	lastWords := e.Created
	if len(messages) > 0 {
		g.readSitting(messages, d.Vendor.Now())
		lastWords = later(lastWords, messages[len(messages)-1].At)
	}
	// The queue must remember the ticket until its floor has passed all that has been read.
	e.Updated = later(e.Updated, lastWords)
	g.mayGoOn = ticket.Unfinished && d.Vendor.Now().Sub(lastWords) < chatPatience
	known := g.written
	if ticket.Unfinished {
		// The vendor may tell of these words only once the chat has fallen quiet.
		known = quietFrom(known, messages)
	}
	g.dealtWith = known.Before(e.Floor)
	if g.dealtWith || e.Floor.IsZero() || e.Doubt || len(e.Told) > 0 {
		return g, nil
	}
	notes, err := d.Vendor.Notes(ctx, e.id)
	g.dealtWith = slices.ContainsFunc(notes, func(note string) bool { return referenceIn(note, e.id) != "" })
	return g, err
}

// messagesOf returns all that the customer has written, each with a time.
func messagesOf(ctx context.Context, ticket Ticket, created time.Time) (messages []Message, err error) {
	if ticket.Body != "" {
		messages = []Message{{ticket.Body, created}}
	}
	if ticket.Chat == nil {
		return messages, nil
	}
	chat, err := ticket.Chat(ctx)
	for _, m := range chat {
		messages = append(messages, Message{m.Text, cmp.Or(m.At, created)})
	}
	return messages, err
}

// readSitting joins the messages around the first that tells of a trouble, or else that gives a time, or else around the very first.
// Their time is that of the first from there on which counts back from when it was written, as "just now" does, or else of the last that tells
// of a trouble or gives a time, since nothing after a ticket's time is judged.
func (g *grievance) readSitting(messages []Message, now time.Time) {
	first := slices.IndexFunc(messages, func(m Message) bool { return topicOf(g.Subject+"\n"+m.Text) == trouble })
	// A message can take a while to be shown.
	g.mayChange = g.Chat != nil && (first < 0 || now.Sub(messages[first].At) <= oneSitting+listLag)
	if first < 0 {
		first = max(slices.IndexFunc(messages, givesTime), 0)
	}
	written := messages[first].At
	sitting := slices.DeleteFunc(slices.Clone(messages), func(m Message) bool { return m.At.Sub(written).Abs() > oneSitting })
	if i := slices.IndexFunc(sitting, func(m Message) bool { return !m.At.Before(written) && countsBack(m) }); i >= 0 {
		written = sitting[i].At
	} else {
		for _, m := range sitting {
			if topicOf(m.Text) == trouble || givesTime(m) {
				written = later(written, m.At)
			}
		}
	}
	var lines []string
	for _, m := range sitting {
		lines = append(lines, m.Text)
	}
	g.Body, g.written, g.messages = strings.Join(lines, "\n"), written, slices.Index(messages, sitting[0])+len(sitting)
}

// quietFrom returns the time of the last message that follows the one at some time with no long pause between.
func quietFrom(at time.Time, messages []Message) time.Time {
	for _, m := range messages {
		if m.At.Sub(at) < chatPatience {
			at = later(at, m.At)
		}
	}
	return at
}

func givesTime(m Message) bool {
	ticket, err := ticketparse.Parse(m.Text)
	return err == nil && ticket.GivesTime()
}

func countsBack(m Message) bool {
	ticket, err := ticketparse.Parse(m.Text)
	return err == nil && ticket.CountsBack() != ""
}
