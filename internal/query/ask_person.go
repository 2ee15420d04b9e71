package query

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query/ticketparse"
)

// ticketFaults rule out one split, or ask back. Any other error leaves it open, and so refuses the ticket.
var ticketFaults = []apierr.Code{apierr.UnknownParticipant, apierr.NotFound, apierr.Ambiguous, apierr.Invalid, apierr.Expired}

// identify finds the ticket's person, and their readings, in one split's room.
func (d *Service) identify(ctx context.Context, q *inquiry, r *ticketparse.Split) (outcome, error) {
	room, err := d.openOnce(ctx, q, r.Room)
	if err != nil {
		return outcome{}, err
	}
	if q.chosen == "" && q.ticket.OnlyNames(r) {
		if _, err := room.Ask(ctx, &scan.Question{}); err != nil {
			return outcome{}, err
		}
		refused := apierr.New(apierr.Invalid, "The ticket names only room %s. Add the person and the time.", r.Room)
		refused.Room = r.Room
		return outcome{refused: refused}, nil
	}
	var readings *ticketparse.Readings
	if q.chosen == "" {
		readings, err = d.readingsByName(ctx, q, r, room)
	} else {
		readings, err = d.readingsOf(ctx, q, r, &subject{room: room, id: r.Room, participant: q.chosen, span: q.times.Likely().Span}, nil)
	}
	if err == nil {
		return outcome{split: r, readings: readings}, nil
	}
	if refused := apierr.From(err); slices.Contains(ticketFaults, refused.Code) {
		d.tellOfRoom(ctx, q, r.Room, refused)
		return outcome{refused: refused}, nil
	}
	return outcome{}, err
}

// readingsByName finds the person whom the ticket's text names, and returns their readings.
func (d *Service) readingsByName(ctx context.Context, q *inquiry, r *ticketparse.Split, room Room) (*ticketparse.Readings, error) {
	readings, err := d.chooseByName(ctx, q, r, room)
	if err != nil {
		return nil, err
	}
	s := &subject{room: room, id: r.Room, participant: readings.Person().Participant}
	if stated := readings.Stated(); len(stated) > 0 {
		s.span = stated[0].Span.Span
	}
	return d.readingsOf(ctx, q, r, s, readings.Complainant())
}

// readingsOf returns what the ticket means for a participant, given all their stays under any name. Named is what the text
// says of them, or nil if the agent chose them. The subject's span is nearly always the one meant, so the verdict's first round is asked on that.
func (d *Service) readingsOf(ctx context.Context, q *inquiry, r *ticketparse.Split, s *subject, named *ticketparse.Person) (*ticketparse.Readings, error) {
	answer, err := d.lookUp(ctx, s)
	if err != nil {
		return nil, err
	}
	q.begun = append(q.begun, s)
	choose := func(sessions []scan.Member) (*ticketparse.Readings, error) {
		person := *cmp.Or(named, &ticketparse.Person{Candidate: candidate(new(sessionAt(sessions, s.reads())))})
		person.Stays = nil
		for i := range sessions {
			person.Stays = append(person.Stays, sessions[i].Stay())
		}
		return r.Choose([]ticketparse.Person{person}, q.times)
	}
	readings, err := choose(answer.People)
	if s.guessed == nil || answer.Resting == 0 || err == nil && q.times.MeansOnly(readings, s.span) {
		return readings, err
	}
	ask := rounds(func(question *scan.Question) (*scan.Answer, error) { return s.room.Ask(ctx, question) })
	sessions, err := ask.allSessions(s.participant, answer)
	if err != nil {
		return nil, err
	}
	return choose(sessions)
}

// lookUp returns an answer with the subject's sessions. If its span can be judged, that is the verdict's first round.
func (d *Service) lookUp(ctx context.Context, s *subject) (answer *scan.Answer, _ error) {
	err := checkSpan(s.span, MaxSpan)
	if err == nil {
		var guessed *opening
		guessed, err = d.begin(ctx, s)
		if err == nil {
			s.guessed, answer = guessed, guessed.Answer
		}
	}
	if apierr.Is(err, apierr.Invalid) || apierr.Is(err, apierr.TooLarge) || apierr.Is(err, apierr.Expired) {
		answer, err = s.room.Ask(ctx, &scan.Question{People: []string{s.participant}})
	}
	if err != nil {
		return nil, err
	}
	if len(answer.People) == 0 {
		return nil, unknownParticipant(s.id, s.participant)
	}
	return answer, nil
}

// chooseByName returns the readings of the ticket's complainant, by the sessions that bear their name.
func (d *Service) chooseByName(ctx context.Context, q *inquiry, r *ticketparse.Split, room Room) (*ticketparse.Readings, error) {
	times, crowd := q.times, crowdSearch{Service: d, inquiry: q, split: r}
	if err := crowd.ifLikely(ctx); err != nil {
		return nil, err
	}
	var mentioned []ticketparse.Person
	for spelling := r; spelling != nil; spelling = r.Respelled() {
		answer, err := findSessions(ctx, room, spelling, times)
		if err == nil && spelling == r {
			err = crowd.ifAmong(ctx, answer.Found)
		}
		if err != nil {
			return nil, err
		}
		found := gather(answer.Found)
		if people := spelling.Complainant(found); len(people) > 0 {
			return r.Choose(people, times)
		}
		if spelling != r {
			break
		}
		mentioned = r.Mentioned(found)
	}
	return nil, suggest(ctx, room, r, times, mentioned)
}

// smallRoomSessions is the most that a room has had, if they are all read to see who was there.
const smallRoomSessions = 1000

// suggest returns the refusal for a complainant who was not found, with the people to choose from. Near misses cost a search of
// every name, so they get a round of their own. In a small room, everyone who was there then is offered if there is no near miss.
func suggest(ctx context.Context, room Room, r *ticketparse.Split, times *ticketparse.Times, mentioned []ticketparse.Person) error {
	answer, err := room.Ask(ctx, &scan.Question{Suggest: r.Sought(), Everyone: true, AtMost: smallRoomSessions, Focus: times.Focus()})
	if err != nil {
		return err
	}
	suggestions := make([]apierr.Candidate, len(answer.Suggested))
	for i := range answer.Suggested {
		suggestions[i] = candidate(&answer.Suggested[i])
	}
	refused := r.Unknown(mentioned, suggestions)
	if answer.Populous || answer.Narrowed != scan.NotNarrowed || len(answer.People) > smallRoomSessions {
		return refused
	}
	if present := times.Present(gather(answer.People)); len(suggestions) <= len(mentioned) && len(present) <= ticketparse.MaxCandidates {
		for _, c := range ticketparse.Candidates(present) {
			ticketparse.AddSuggestion(refused, c)
		}
	}
	return refused
}

// gather joins each participant's sessions.
func gather(members []scan.Member) (people []ticketparse.Person) {
	slices.SortStableFunc(members, func(a, b scan.Member) int {
		return cmp.Or(strings.Compare(a.Participant, b.Participant), b.Rank-a.Rank)
	})
	for i := range members {
		m := &members[i]
		if i == 0 || m.Participant != members[i-1].Participant {
			people = append(people, ticketparse.Person{Candidate: candidate(m), Fit: m.Fit, Crowd: m.Crowd})
		}
		p := &people[len(people)-1]
		p.Stays = append(p.Stays, m.Stay())
	}
	return people
}

func candidate(m *scan.Member) apierr.Candidate {
	return apierr.Candidate{Participant: m.Participant, Name: m.Name, Role: string(m.Role)}
}
