package ticketparse

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
)

const (
	// MaxCandidates bounds the people that a refusal lists, and maxChoices the times.
	MaxCandidates = 20
	maxChoices    = 12
	// backlog is how long, in ms, a client keeps reports that it could not deliver. For so long after its newest one, it may well be there.
	backlog = 10 * minute
)

// Stay is the time that one session is known to have been in its room.
type Stay struct {
	clock.Span
	// Open says that nothing tells when it ended: it may still be there, or have crashed.
	Open bool
	// Room is set if the ticket names none.
	Room string
}

// Awaited is the stay and, if it is open, the time after it of which its client may still have the reports.
func (s Stay) Awaited() clock.Span {
	if s.Open {
		return s.Widen(0, backlog)
	}
	return s.Span
}

// presence returns when a person was in the room. If unheard, it is when they may have been.
func (t *Times) presence(p *Person, unheard bool) []clock.Span {
	spans := make([]clock.Span, len(p.Stays))
	for i, s := range p.Stays {
		switch {
		case !s.Open:
		case unheard:
			s.To = max(s.To, min(t.now, s.To+oneDay-1))
		default:
			s.To = max(s.To, min(t.now, s.Awaited().To))
		}
		spans[i] = s.Span
	}
	return spans
}

// Present returns those of the people who were in the room at a time that the ticket may mean.
func (t *Times) Present(people []Person) []Person { return t.present(people, false) }

func (t *Times) present(people []Person, unheard bool) []Person {
	return keep(people, func(p *Person) bool {
		stays := t.presence(p, unheard)
		if t.untimed != "" {
			return len(namedDays(t.days, calendarDay(t.written))) == 0 || len(t.staysOnDay(stays)) > 0
		}
		return slices.ContainsFunc(t.options, func(o option) bool { return len(t.spans(&o, stays, false)) > 0 })
	})
}

// Choose returns the one of the possible complainants who was in the room at the ticket's time, as their readings.
// If the person is in doubt, the refusal has the people to choose from.
func (r *Split) Choose(people []Person, t *Times) (*Readings, error) {
	if r.Room == "" {
		people = t.source.inNamedRooms(people)
	}
	// Who was there tells two Annas apart, but not Anna from Bob.
	if other := slices.IndexFunc(people, func(p Person) bool { return p.Fit.Words != people[0].Fit.Words }); other >= 0 {
		err := apierr.New(apierr.Ambiguous, "The ticket names %s and %s, and either may have had the trouble. Choose one.", people[0].label(), people[other].label())
		for _, p := range people[:min(len(people), MaxCandidates)] {
			err.Candidates = append(err.Candidates, p.offered())
		}
		return nil, err
	}
	// "Tom Lee" is not Tom Lee Jones if there is a Tom Lee.
	whole := keep(people, func(p *Person) bool { return p.Fit.Whole || p.Fit.ID })
	for _, unheard := range [...]bool{false, true} {
		present := t.present(people, unheard)
		if exact := keep(present, among(whole)); len(exact) > 0 {
			present = exact
		} else if len(present) > 0 && len(whole) > 0 && strings.Contains(whole[0].Name, " ") {
			present = append(present, whole...)
		}
		switch len(present) {
		case 0:
			continue
		case 1:
			// One of a crowd who is not listed may have been there too.
			if slices.ContainsFunc(people, func(p Person) bool { return p.Crowd && p.Fit.Rank() >= present[0].Fit.Rank() }) {
				return nil, r.Ambiguous(people, true)
			}
			p := &present[0]
			if err := r.confirm(p); err != nil {
				return nil, err
			}
			return r.readings(&present[0], t, unheard), nil
		}
		return nil, r.Ambiguous(present, false)
	}
	if len(people) > 1 || people[0].Crowd {
		return nil, r.Ambiguous(people, false)
	}
	return r.readings(&people[0], t, false), nil
}

// confirm returns the question to ask if the ticket may be somebody else's.
func (r *Split) confirm(p *Person) error {
	var err *apierr.Error
	if p.secondHand {
		err = apierr.New(apierr.Ambiguous, "%s is named only in a quotation or a label, so the ticket may be somebody else's. Confirm the person, or give the writer's name or participant id.", p.label())
	} else if doubt := cmp.Or(p.doubt, r.unusedName(p)); doubt != "" {
		err = apierr.New(apierr.Ambiguous, "The trouble may be that of %s, or of somebody else (%q). Confirm that, or give the other person's name or participant id.", p.label(), doubt)
	} else {
		return nil
	}
	others := Candidates(keep(p.company, func(other *Person) bool { return other.Participant != p.Participant }))
	err.Candidates = append([]apierr.Candidate{p.offered()}, others[:min(len(others), MaxCandidates-1)]...)
	return err
}

// Ambiguous returns the refusal for a mention that fits several people. More says that they are only some.
func (r *Split) Ambiguous(people []Person, more bool) error {
	var words uint64
	for _, p := range people {
		words, more = words|p.Fit.Words, more || p.Crowd
	}
	count := fmt.Sprint(len(people))
	if more {
		count = "over " + count
	}
	err := apierr.New(apierr.Ambiguous, "%q fits %s people%s. Choose one, or give the full name or the participant id.", r.Mention.quote(words), count, r.inRoom())
	if len(people) == 1 {
		err.Message = fmt.Sprintf("%q may be %s. Confirm that, or give the full name or the participant id.", r.Mention.quote(words), people[0].label())
	}
	err.Candidates = Candidates(people)
	return err
}

func (r *Split) inRoom() string {
	if r.Room == "" {
		return ""
	}
	return " in room " + r.Room
}

// Candidates returns the first of the people by name.
func Candidates(people []Person) []apierr.Candidate {
	candidates := make([]apierr.Candidate, len(people))
	for i, p := range people {
		candidates[i] = p.offered()
	}
	slices.SortFunc(candidates, func(a, b apierr.Candidate) int {
		return cmp.Or(strings.Compare(a.Name, b.Name), strings.Compare(a.Participant, b.Participant))
	})
	return candidates[:min(len(candidates), MaxCandidates)]
}

// offered returns the person with their latest stay, by which an agent tells namesakes apart.
func (p *Person) offered() apierr.Candidate {
	c := p.Candidate
	for _, stay := range p.Stays {
		if stay.To > c.LastSeen {
			c.LastSeen, c.Room = stay.To, stay.Room
		}
	}
	return c
}

// AddSuggestion adds a person to a refusal's suggestions, unless it has them.
func AddSuggestion(refused *apierr.Error, c apierr.Candidate) {
	if !slices.ContainsFunc(refused.Suggestions, func(known apierr.Candidate) bool { return known.Participant == c.Participant }) {
		refused.Suggestions = append(refused.Suggestions, c)
	}
}

// Sought returns the words that seem to be the complainant's name, if any do.
func (r *Split) Sought() (words Mention) {
	for _, p := range r.phrases {
		if p.standing <= alone && !p.prose || p.standing == inProse && len(words) == 0 && !r.firstPerson {
			words = append(words, p.words...)
		}
	}
	return words
}

// Unknown returns the refusal for a ticket whose complainant is not among the people that it mentions.
func (r *Split) Unknown(mentioned []Person, suggestions []apierr.Candidate) *apierr.Error {
	var err *apierr.Error
	writers := r.match(mentioned, standingIn(introduced, trailing))
	signed := writers.full() && writers.certain()
	missed := r.match(mentioned, func(p *phrase) bool {
		return p.standing <= relayer && (!signed || p.standing == declared || p.standing == relayer) && !p.prose && (p.standing != inProse || !r.firstPerson)
	}).missed
	switch {
	case len(missed) > 0:
		err = apierr.New(apierr.UnknownParticipant, "Nobody%s is called %q.", r.inRoom(), missed[0])
		if len(suggestions) > 0 {
			err.Message += fmt.Sprintf(" Did you mean %s?", (&Person{Candidate: suggestions[0]}).label())
		}
	case len(mentioned) > 0:
		err = apierr.New(apierr.Invalid, "The ticket mentions %s, but does not say who had the trouble. Choose the person, or give their name or participant id.", mentioned[0].label())
	default:
		err = apierr.New(apierr.Invalid, "The ticket names no person. Give a name or a participant id, %s.", example)
	}
	for _, c := range append(suggestions, Candidates(mentioned)...) {
		if len(err.Suggestions) < MaxCandidates {
			AddSuggestion(err, c)
		}
	}
	return err
}

func (p *Person) label() string {
	if p.Name == "" {
		return p.Participant
	}
	return fmt.Sprintf("%s (%s)", p.Name, p.Participant)
}

// inNamedRooms returns the people with only their stays in the rooms that the text spells, in any case or spacing. If it spells none, they keep all.
func (m *message) inNamedRooms(people []Person) []Person {
	spelt := map[string]bool{}
	for i := range m.tokens {
		run := ""
		for j := i; j < i+3 && !m.token(j).used && !m.token(j).signature && m.token(j).key != ""; j++ {
			run += strings.ReplaceAll(m.tokens[j].key, " ", "")
			spelt[run] = true
		}
	}
	people = slices.Clone(people)
	for i, p := range people {
		if named := slices.DeleteFunc(slices.Clone(p.Stays), func(s Stay) bool { return !spelt[strings.ReplaceAll(keyOf(s.Room), " ", "")] }); len(named) > 0 {
			people[i].Stays = named
		}
	}
	return people
}
