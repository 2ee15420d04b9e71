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

// presence returns when a person was in the room. If unheard, it is when they may have been.
func (t *Times) presence(p *Person, unheard bool) []clock.Span {
	spans := make([]clock.Span, len(p.Stays))
	for i, s := range p.Stays {
		switch {
		case !s.Open:
		case unheard:
			s.To = max(s.To, min(t.now, s.To+oneDay-1))
		default:
			s.To = max(s.To, min(t.now, s.To+backlog))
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
		if t.dayDoubt != "" || t.timeDoubt != "" {
			return len(t.days) == 0 || t.dayDoubt != "" || len(t.staysOnDay(stays)) > 0
		}
		spans, _ := t.fit(stays)
		return len(spans) > 0
	})
}

// Choose returns the one of the possible complainants who was in the room at the ticket's time, and that time.
// If either is in doubt, the refusal has the people or the times to choose from.
func (r *Reading) Choose(people []Person, t *Times) (Person, Span, error) {
	if r.Room == "" && t.source != nil {
		people = t.source.inNamedRooms(people)
	}
	// Who was there tells two Annas apart, but not Anna from Bob.
	if other := slices.IndexFunc(people, func(p Person) bool { return p.Fit.Words != people[0].Fit.Words }); other >= 0 {
		err := apierr.New(apierr.Ambiguous, "The ticket names %s and %s, and either may have had the trouble. Choose one.", people[0].label(), people[other].label())
		for _, p := range people[:min(len(people), MaxCandidates)] {
			err.Candidates = append(err.Candidates, p.Candidate)
		}
		return Person{}, Span{}, err
	}
	// "Tom Lee" is not Tom Lee Jones if there is a Tom Lee.
	whole := keep(people, func(p *Person) bool { return p.Fit.Whole || p.Fit.ID })
	for _, unheard := range [...]bool{false, true} {
		present := t.present(people, unheard)
		if exact := keep(present, func(p *Person) bool { return includes(whole, p) }); len(exact) > 0 {
			present = exact
		} else if len(present) > 0 && len(whole) > 0 && strings.Contains(whole[0].Name, " ") {
			present = append(present, whole...)
		}
		switch len(present) {
		case 0:
			continue
		case 1:
			if p := &present[0]; p.doubt != "" {
				err := apierr.New(apierr.Ambiguous, "The trouble may be that of %s, or of somebody else (%q). Confirm that, or give the other person's name or participant id.", p.label(), p.doubt)
				others := Candidates(keep(p.company, func(other *Person) bool { return other.Participant != p.Participant }))
				err.Candidates = append(Candidates(present), others[:min(len(others), MaxCandidates-1)]...)
				return Person{}, Span{}, err
			}
			span, err := r.chooseTime(&present[0], t, unheard)
			return present[0], span, err
		}
		return Person{}, Span{}, r.Ambiguous(present, false)
	}
	if len(people) > 1 {
		return Person{}, Span{}, r.Ambiguous(people, false)
	}
	return people[0], Span{}, r.absent(&people[0], t)
}

func (r *Reading) chooseTime(p *Person, t *Times, unheard bool) (Span, error) {
	stays := t.presence(p, unheard)
	ask := func(spans []Span, format string, args ...any) (Span, error) {
		return Span{}, r.offer(apierr.New(apierr.Invalid, format+` Choose a time, or write one such as "4 Jan 20:14".`, args...), t, p, spans)
	}
	switch {
	case t.timeDoubt != "":
		return ask(t.offers(stays, false), "%s.", t.timeDoubt)
	case t.dayDoubt != "":
		return ask(t.offers(stays, true), "%s.", t.dayDoubt)
	}
	spans, agreed := t.fit(stays)
	switch {
	case len(t.options) > 1 && (len(spans) > 1 || !agreed):
		return ask(spans, "The ticket gives two times, %q and %q.", t.options[0].typed, t.options[1].typed)
	case !agreed:
		return ask(spans, "The ticket gives more than one day.")
	case len(spans) > 1:
		return ask(spans, "%q may mean %s or %s, and %s was in the room at both.", t.options[0].typed, spans[0], spans[1], p.label())
	}
	if why, offers := r.unsupported(p, t, stays, spans[0]); why != "" {
		return ask(offers, "%s.", why)
	}
	return spans[0], nil
}

func (r *Reading) offer(err *apierr.Error, t *Times, p *Person, spans []Span) *apierr.Error {
	for _, s := range spans[:min(len(spans), maxChoices)] {
		err.Choices = append(err.Choices, r.Choices(t, p, s)...)
	}
	return err
}

// Choices returns a time for the agent to choose, once for each room that the person was in then.
func (r *Reading) Choices(t *Times, p *Person, s Span) (choices []apierr.Choice) {
	for _, unheard := range [...]bool{false, true} {
		for i, stay := range t.presence(p, unheard) {
			room := cmp.Or(r.Room, p.Stays[i].Room)
			if stay.Overlaps(s.Span) && !slices.ContainsFunc(choices, func(c apierr.Choice) bool { return c.Room == room }) {
				text := fmt.Sprintf("%s, room %s, %s", cmp.Or(p.Name, p.Participant), room, s)
				choices = append(choices, apierr.Choice{Text: text, Room: room, Participant: p.Participant, From: s.From, To: s.To})
			}
		}
		if choices != nil {
			break
		}
	}
	return choices
}

// Ambiguous returns the refusal for a mention that fits several people. More says that they are only some.
func (r *Reading) Ambiguous(people []Person, more bool) error {
	var words uint64
	for _, p := range people {
		words |= p.Fit.Words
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

func (r *Reading) inRoom() string {
	if r.Room == "" {
		return ""
	}
	return " in room " + r.Room
}

// Candidates returns the first of the people by name.
func Candidates(people []Person) []apierr.Candidate {
	candidates := make([]apierr.Candidate, len(people))
	for i, p := range people {
		candidates[i] = p.Candidate
	}
	slices.SortFunc(candidates, func(a, b apierr.Candidate) int {
		return cmp.Or(strings.Compare(a.Name, b.Name), strings.Compare(a.Participant, b.Participant))
	})
	return candidates[:min(len(candidates), MaxCandidates)]
}

// Sought returns the words that seem to be the complainant's name, if any do.
func (r *Reading) Sought() (words Mention) {
	for _, p := range r.phrases {
		if p.standing <= alone && !p.prose || p.standing == inProse && len(words) == 0 && !r.firstPerson {
			words = append(words, p.words...)
		}
	}
	return words
}

// Unknown returns the refusal for a ticket whose complainant is not among the people that it mentions.
func (r *Reading) Unknown(mentioned []Person, suggestions []apierr.Candidate) *apierr.Error {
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
		if !slices.Contains(err.Suggestions, c) && len(err.Suggestions) < MaxCandidates {
			err.Suggestions = append(err.Suggestions, c)
		}
	}
	return err
}

func (r *Reading) absent(p *Person, t *Times) error {
	last := slices.MaxFunc(p.Stays, func(a, b Stay) int { return cmp.Or(cmp.Compare(a.To, b.To), cmp.Compare(a.From, b.From)) })
	given, where, there := "on that day", "room "+r.Room, "there"
	if r.Room == "" {
		where, there = "any room", "in room "+last.Room+" on"
	}
	if len(t.options) > 0 {
		given = fmt.Sprintf("at the time given (%s, %s)", t.options[0].typed, t.zonesOf(&t.options[0])[0])
	}
	err := apierr.New(apierr.NotFound, "%s was not in %s %s. They were last %s %s. Check the time and its zone.",
		p.label(), where, given, there, Span{last.Span, t.written.Location()})
	return r.offer(err, t, p, t.offers(t.presence(p, false), true))
}

func (p *Person) label() string {
	if p.Name == "" {
		return p.Participant
	}
	return fmt.Sprintf("%s (%s)", p.Name, p.Participant)
}
