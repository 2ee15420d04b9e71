package ticketparse

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
)

// maxCandidates bounds the people that a refusal lists.
const maxCandidates = 20

// Person is someone in the room whom a ticket may mean.
type Person struct {
	apierr.Candidate
	Fit   Fit
	Stays []Stay
}

// Stay is the time that one session is known to have been in its room.
type Stay struct {
	clock.Span
	// Open says that nothing tells when it ended: it may still be there, or have crashed.
	Open bool
}

// Best returns those of the people, who all fit the mention, that fit it best.
// It is empty if the ticket's complainant is plainly none of them.
func (m Mention) Best(people []Person) []Person {
	var covers []uint64
	for _, p := range people {
		if !slices.Contains(covers, p.Fit.Words) {
			covers = append(covers, p.Fit.Words)
		}
	}
	people = keep(people, func(p *Person) bool {
		return !slices.ContainsFunc(covers, func(c uint64) bool { return c != p.Fit.Words && c&p.Fit.Words == p.Fit.Words })
	})
	var speaks, owns uint64
	for i, w := range m {
		if w.Speaks && !w.Filler && speaks == 0 {
			speaks = 1 << i
		}
		if w.Owns {
			owns |= 1 << i
		}
	}
	if speaks != 0 {
		speakers := keep(people, func(p *Person) bool { return p.Fit.Words&speaks != 0 })
		// In "Hanna says Bob froze", Bob is no stand-in for an unknown Hanna.
		if len(speakers) > 0 || !slices.ContainsFunc(people, func(p Person) bool { return p.Fit.ID || p.Fit.Words&(speaks-1) != 0 }) {
			people = speakers
		}
	}
	people = prefer(people, func(p *Person) bool { return p.Fit.Words&owns == 0 })
	return prefer(people, func(p *Person) bool { return p.Fit.ID })
}

func keep(people []Person, wanted func(*Person) bool) []Person {
	return slices.DeleteFunc(slices.Clone(people), func(p Person) bool { return !wanted(&p) })
}

// prefer is keep, unless that would leave nobody.
func prefer(people []Person, wanted func(*Person) bool) []Person {
	if kept := keep(people, wanted); len(kept) > 0 {
		return kept
	}
	return people
}

// Choose returns the one of the best-fitting people who was in the room at the ticket's time, and that time.
func (r *Reading) Choose(people []Person, when *When, now time.Time) (Person, clock.Span, error) {
	for _, doubtful := range []bool{false, true} {
		spans := map[string][]clock.Span{}
		present := keep(people, func(p *Person) bool {
			spans[p.Participant] = when.spans(presence(p.Stays, doubtful, now.UnixMilli()), now)
			return len(spans[p.Participant]) > 0
		})
		if len(present) == 0 {
			continue
		}
		if !slices.ContainsFunc(present, func(p Person) bool { return p.Fit.Words != present[0].Fit.Words }) {
			present = prefer(present, func(p *Person) bool { return p.Fit.Whole })
		}
		if len(present) > 1 {
			return Person{}, clock.Span{}, r.Ambiguous(present, false)
		}
		found := spans[present[0].Participant]
		if len(found) > 1 {
			const layout = "2006-01-02 15:04 -07:00"
			return Person{}, clock.Span{}, apierr.New(apierr.Invalid, "%s may mean %s or %s, and %s was in the room at both. Write it in one of those forms.",
				when.typed, when.middle(found[0], now).Format(layout), when.middle(found[1], now).Format(layout), present[0].label())
		}
		return present[0], found[0], nil
	}
	if len(people) > 1 {
		return Person{}, clock.Span{}, r.Ambiguous(people, false)
	}
	return Person{}, clock.Span{}, r.absent(&people[0], when, now)
}

// backlog is how long, in ms, a client keeps reports that it could not deliver. For so long after its newest one, it may well be there.
const backlog = 10 * 60_000

// presence returns when a person was in the room. If doubtful, it is when they may have been, unheard.
func presence(stays []Stay, doubtful bool, now int64) []clock.Span {
	var spans []clock.Span
	for _, s := range stays {
		switch {
		case !s.Open:
		case doubtful:
			s.To = max(s.To, min(now, s.To+day-1))
		default:
			s.To = max(s.To, min(now, s.To+backlog))
		}
		spans = append(spans, s.Span)
	}
	return spans
}

// Ambiguous returns the refusal for a mention that fits several people. More says that they are only some.
func (r *Reading) Ambiguous(people []Person, more bool) error {
	var words uint64
	candidates := make([]apierr.Candidate, len(people))
	for i, p := range people {
		candidates[i], words = p.Candidate, words|p.Fit.Words
	}
	slices.SortFunc(candidates, func(a, b apierr.Candidate) int {
		return cmp.Or(strings.Compare(a.Name, b.Name), strings.Compare(a.Participant, b.Participant))
	})
	count := fmt.Sprint(len(people))
	if more {
		count = "over " + count
	}
	err := apierr.New(apierr.Ambiguous, "%q fits %s people in room %s. Choose one, or give the full name or the participant id.", r.Mention.quote(words), count, r.Room)
	err.Candidates = candidates[:min(len(candidates), maxCandidates)]
	return err
}

// Unknown returns the refusal for a mention that fits nobody.
func (r *Reading) Unknown(suggestions []apierr.Candidate) error {
	if r.Mention.meaningful() == 0 {
		return apierr.New(apierr.Invalid, "The ticket names no person. Give a name or a participant id, %s.", example)
	}
	err := apierr.New(apierr.UnknownParticipant, "Nobody in room %s is called %q.", r.Room, r.Mention.String())
	if err.Suggestions = suggestions; len(suggestions) > 0 {
		err.Message += fmt.Sprintf(" Did you mean %s?", (&Person{Candidate: suggestions[0]}).label())
	}
	return err
}

func (r *Reading) absent(p *Person, when *When, now time.Time) error {
	const layout = "2 Jan 15:04"
	latest := slices.MaxFunc(p.Stays, func(a, b Stay) int { return cmp.Or(cmp.Compare(a.To, b.To), cmp.Compare(a.From, b.From)) })
	return apierr.New(apierr.NotFound, "%s was not in room %s at the time given (%s, %s). They were last there from %s to %s. Check the time and its zone.",
		p.label(), r.Room, when.typed, now.Location(),
		time.UnixMilli(latest.From).In(now.Location()).Format(layout), time.UnixMilli(latest.To).In(now.Location()).Format(layout))
}

func (p *Person) label() string {
	if p.Name == "" {
		return p.Participant
	}
	return fmt.Sprintf("%s (%s)", p.Name, p.Participant)
}
