package desk

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.com/freezeframe/internal/diagnosis/verdict"
)

const (
	// settleTime is how long a vendor is given to act on a request whose answer never came.
	settleTime = 2 * time.Minute
	// A ticket's pauses double from the shortest to the longest.
	shortestPause, longestPause = 2 * time.Second, 10 * time.Minute
	// finalPause is the least between two looks for a final verdict, as each costs calls to the vendor.
	finalPause = 30 * time.Second
	// lifetime ends a ticket that keeps failing. By then its reports have expired, at the default retention.
	lifetime = 7 * 24 * time.Hour
	// maxNotes is the first note, and one more if the final verdict differs.
	maxNotes = 2
)

// plan is a note that is to be written.
type plan struct {
	*entry
	note Note
	said answer
}

// step takes some tickets as far as they can go now, and gives them back to the queue.
func (d *Desk) step(ctx context.Context, batch []*entry) {
	d.post(ctx, d.prepare(ctx, batch))
	for _, e := range batch {
		e.waits++
		if !e.Done && d.Vendor.Now().Sub(e.latest()) > lifetime && ctx.Err() == nil {
			e.Done = true
			d.metrics.abandoned.Inc()
			d.Log.Error("a ticket was given up after a week", "ticket", e.id, "notes", len(e.Told))
		}
		e.due = later(e.due, time.Now().Add(min(shortestPause<<min(e.waits-1, 16), longestPause)))
		defer d.holdOverdue(ctx, e)()
	}
	// If this is lost, a note that was written is still in doubt on disk, and is found again.
	if err := errors.Join(d.queue.release(batch), d.queue.sync()); err != nil {
		d.failed(ctx, "save", err)
	}
}

// prepare reads the tickets, and returns the notes that they need.
func (d *Desk) prepare(ctx context.Context, batch []*entry) []*plan {
	ids := make([]string, len(batch))
	for i, e := range batch {
		ids[i] = e.id
	}
	tickets, err := d.Vendor.Read(ctx, ids)
	if err != nil {
		d.failed(ctx, "read", err)
		return nil
	}
	plans := make([]*plan, len(batch))
	var all sync.WaitGroup
	for i, e := range batch {
		ticket, exists := tickets[e.id]
		switch {
		case !exists:
			// It was deleted, unless it is so new that the vendor does not show it yet.
			e.Done = time.Since(e.admitted) > listLag
		case ticket.Closed:
			e.Done = true
		default:
			all.Go(func() { plans[i] = d.consider(ctx, e, ticket) })
		}
	}
	all.Wait()
	return slices.DeleteFunc(plans, func(p *plan) bool { return p == nil })
}

// consider returns the note that a ticket needs now, if any.
func (d *Desk) consider(ctx context.Context, e *entry, ticket Ticket) *plan {
	if e.Doubt {
		notes, err := d.Vendor.Notes(ctx, e.id)
		if err != nil {
			d.failed(ctx, "read", err)
			return nil
		}
		e.learn(notes)
	}
	switch {
	case len(e.Told) >= maxNotes:
		e.Done = true
		return nil
	case e.Doubt && time.Now().Before(e.settled):
		e.due = e.settled
		return nil
	}
	words, err := d.complaintIn(ctx, e, ticket)
	if err != nil {
		d.failed(ctx, "read", err)
		return nil
	}
	e.Listens = words.mayChange
	if words.dealtWith || e.Judged > 0 && e.Judged == words.messages {
		e.Done = true
		return nil
	}
	said, err := d.ask(ctx, e, words)
	if err != nil {
		d.failed(ctx, "ask", err)
		return nil
	}
	said.messages = words.messages
	if said.silent && words.mayGoOn {
		said.final, said.finalAt = false, time.Time{}
	}
	reference := said.reference(e.id)
	isNews := len(e.Told) == 0 || said.final && !slices.Contains(e.Told, reference)
	preface := ""
	switch {
	case e.Judged > 0:
		// An aside can make the whole unreadable, which is no news unless it may mean another episode.
		preface = "The customer has written more. The first note stands for their first words, and this one is on them all."
		isNews = isNews && (said.verdict != nil || said.asksWhichEpisode())
	case len(e.Told) > 0:
		preface = "Freezeframe's final answer differs from its first note."
	}
	if said.silent || !isNews {
		e.follow(said)
		return nil
	}
	return &plan{e, Note{ID: e.id, Version: ticket.Version, HTML: said.html(d.Console, reference, preface)}, said}
}

// learn ends the doubt if the ticket has a note that was not known of.
func (e *entry) learn(notes []string) {
	for _, note := range notes {
		if reference := referenceIn(note, e.id); reference != "" && !slices.Contains(e.Told, reference) {
			e.told(reference)
		}
	}
}

func (e *entry) told(reference string) {
	e.Told, e.Doubt, e.waits = append(e.Told, reference), false, 0
}

// follow ends the ticket if an answer is final, and otherwise says when to look again.
func (e *entry) follow(said answer) {
	e.Done, e.due = said.final, later(said.finalAt, time.Now().Add(finalPause))
	// Until a ticket has a note, more of the customer's words may come that change the question.
	if v := said.verdict; v != nil && v.Waiting != nil && len(e.Told) > 0 && !said.finalAt.After(time.Now()) {
		e.overdue = &verdict.Reading{Room: v.Reading.Room, Participant: v.Reading.Participant, From: v.Reading.From, To: v.Reading.To}
	}
	if said.final && len(e.Told) > 0 {
		e.Judged = said.messages
	}
}

func (d *Desk) post(ctx context.Context, plans []*plan) {
	if len(plans) == 0 {
		return
	}
	notes, entries, doubted := make([]Note, len(plans)), make([]*entry, len(plans)), make([]bool, len(plans))
	for i, p := range plans {
		notes[i], entries[i], doubted[i] = p.note, p.entry, p.Doubt
		p.Doubt = true
	}
	if err := d.queue.save(entries); err != nil {
		d.failed(ctx, "save", err)
		return
	}
	outcomes, err := d.Vendor.Post(ctx, notes)
	if err != nil {
		d.failed(ctx, "write", err)
	}
	for i, p := range plans {
		switch outcomes[p.id] {
		case Written:
			d.metrics.notes.Inc()
			p.told(p.said.reference(p.id))
			p.follow(p.said)
		case Refused:
			// An earlier note that is in doubt stays so: its late arrival may be why this one was refused.
			p.Doubt = doubted[i]
		case Unknown:
			p.settled = time.Now().Add(settleTime)
		}
	}
}
