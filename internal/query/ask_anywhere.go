package query

import (
	"cmp"
	"context"
	"slices"

	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query/ticketparse"
)

// daysSearched is how far back a ticket with neither a room nor a day is looked for.
const daysSearched = 30

// daysMisread is how far before the day that a ticket names its trouble is looked for.
const daysMisread = 7

// stayPages bounds the pages of one person's stays that a ticket reads. A line that keeps dropping makes a session each time.
const stayPages = 20

// anywhere finds the room of a ticket that names none, from the person's stays. unknown has the ids in it that are no room:
// if one looks like a room all the same, the stays are only offered.
func (d *Service) anywhere(ctx context.Context, q *inquiry, unknown []unknownRoom) (*ticketparse.Readings, error) {
	readings, err := d.chooseAnywhere(ctx, q)
	var person apierr.Candidate
	if err == nil {
		person = readings.Person()
	}
	i := slices.IndexFunc(unknown, func(u unknownRoom) bool { return u.Doubts(person) })
	if i < 0 {
		return readings, err
	}
	refused := *apierr.From(unknown[i].err)
	if err == nil {
		refused.Choices = readings.Choices()
	}
	return nil, &refused
}

// unknownRoom is a split whose room does not exist.
type unknownRoom struct {
	*ticketparse.Split
	err error
}

func (d *Service) chooseAnywhere(ctx context.Context, q *inquiry) (*ticketparse.Readings, error) {
	r := &q.ticket.Anywhere
	ids, names := []string{q.chosen}, []string(nil)
	if q.chosen == "" {
		ids, names = r.Searches()
	}
	var questions []scan.StaysQuestion
	for _, id := range ids {
		questions = append(questions, scan.StaysQuestion{Participant: id})
	}
	for _, name := range names {
		questions = append(questions, scan.StaysQuestion{Name: name})
	}
	var people []ticketparse.Person
	more := false
	for _, question := range questions {
		question.Span = q.times.Within(daysSearched)
		// A day that a mail names may be misread, so its readings reach a week further back.
		if !q.ticket.Terse() {
			question.Span.From -= daysMisread * 86_400_000
		}
		stays, err := d.allStays(ctx, question)
		if err != nil {
			return nil, err
		}
		people, more = addStays(people, stays.List), more || stays.More
	}
	found := people
	if q.chosen == "" {
		found = r.Complainant(people)
	}
	switch {
	case len(questions) == 0:
		return nil, ticketparse.NoRoom()
	case len(people) == 0:
		return nil, apierr.New(apierr.UnknownParticipant, "The ticket names no room, and %q was in none at about that time.", cmp.Or(append(names, ids...)...))
	case len(found) == 0:
		return nil, r.Unknown(r.Mentioned(people), nil)
	// Among all users, a first name that happens to fit one is no proof.
	case more || q.chosen == "" && !found[0].Fit.Full():
		likely := q.times.Present(found)
		if len(likely) == 0 {
			likely = found
		}
		return nil, r.Ambiguous(likely, more)
	}
	readings, err := r.Choose(found, q.times)
	if err == nil && readings.Absent() && !slices.Contains(ids, readings.Person().Participant) {
		err = d.confirmAbsence(ctx, q, readings.Person())
	}
	if err != nil {
		return nil, err
	}
	return readings, nil
}

// confirmAbsence fails if a person was there after all, in a session that lacks the name by which they were found.
// It does not say where, as the name may have been erased from that room.
func (d *Service) confirmAbsence(ctx context.Context, q *inquiry, person apierr.Candidate) error {
	stays, err := d.allStays(ctx, scan.StaysQuestion{Participant: person.Participant, Span: q.times.Within(daysSearched)})
	if err != nil {
		return err
	}
	unnamed := slices.DeleteFunc(stays.List, func(s scan.Stay) bool { return s.Member.Name == person.Name })
	if len(q.times.Present(addStays(nil, unnamed))) == 0 {
		return nil
	}
	refused := apierr.New(apierr.UnknownParticipant, "The ticket names no room, and no session at about that time has the name %q. Give the participant id.", person.Name)
	refused.Suggestions = []apierr.Candidate{person}
	return refused
}

// allStays returns every stay of one participant, or refuses. For a name it is the first page, as the rest may be anybody's.
func (d *Service) allStays(ctx context.Context, q scan.StaysQuestion) (all scan.Stays, err error) {
	for range stayPages {
		page, err := d.Stays(ctx, q)
		if err != nil {
			return all, err
		}
		all.List, all.More = append(all.List, page.List...), page.More
		if !page.More || q.Participant == "" {
			return all, nil
		}
		if len(page.List) == 0 {
			break
		}
		q.After = new(page.List[len(page.List)-1].Key())
	}
	return all, apierr.New(apierr.Invalid, "%s has too many sessions at about that time to search them all. Name the room in the clause that tells of the trouble.", q.Participant)
}

// addStays gives each stay to its person.
func addStays(people []ticketparse.Person, stays []scan.Stay) []ticketparse.Person {
	for i := range stays {
		m, stay := &stays[i].Member, stays[i].Member.Stay()
		known := slices.IndexFunc(people, func(p ticketparse.Person) bool { return p.Participant == m.Participant })
		if known < 0 {
			known, people = len(people), append(people, ticketparse.Person{Candidate: candidate(m)})
		}
		stay.Room = stays[i].Room
		people[known].Stays = append(people[known].Stays, stay)
	}
	return people
}
