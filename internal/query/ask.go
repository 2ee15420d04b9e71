package query

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"strings"
	"time"
	_ "time/tzdata" // a node's machine need not have the zones

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query/ticketparse"
)

// Ask judges a ticket in free text. Its times are in the IANA zone tz, or UTC if that is empty, unless the text names a zone.
func (d *Desk) Ask(ctx context.Context, text, tz string, opt Options) (*verdict.Verdict, error) {
	zone, err := loadZone(ticketparse.Zone{Name: cmp.Or(tz, "UTC")})
	if err != nil {
		return nil, err
	}
	if opt.Participant != "" {
		if err := checkID("participant", opt.Participant); err != nil {
			return nil, err
		}
	}
	t, err := ticketparse.Parse(text)
	if err != nil {
		return nil, err
	}
	if t.When.Zone != nil {
		if zone, err = loadZone(*t.When.Zone); err != nil {
			return nil, err
		}
	}
	s, err := d.settle(ctx, t, opt.Participant, d.now().In(zone))
	if err != nil {
		return nil, err
	}
	if err := checkSpan(s.span, MaxSpan); err != nil {
		return nil, err
	}
	return d.judge(ctx, s, opt)
}

var zoneWord = regexp.MustCompile(`[a-z]+`)

func loadZone(z ticketparse.Zone) (*time.Location, error) {
	if z.Offset != 0 {
		return time.FixedZone(z.Name, z.Offset), nil
	}
	typed := strings.TrimSpace(z.Name)
	capitals := zoneWord.ReplaceAllStringFunc(strings.ToLower(typed), func(word string) string { return strings.ToUpper(word[:1]) + word[1:] })
	for _, name := range [...]string{typed, capitals, strings.ToUpper(typed)} {
		// "Local" would make the answer depend on the node that was asked.
		if zone, err := time.LoadLocation(name); err == nil && zone != time.Local && name != "localtime" {
			return zone, nil
		}
	}
	return nil, apierr.New(apierr.Invalid, "%.64q is not a time zone. Use an IANA name, such as Europe/Berlin.", z.Name)
}

// settle tries the words that may be the room, likeliest first. Among equally likely ones, exactly one must hold the person.
func (d *Desk) settle(ctx context.Context, t *ticketparse.Ticket, chosen string, now time.Time) (*subject, error) {
	var found *subject
	var unknownRoom, refused error
	for i := range t.Readings {
		r := &t.Readings[i]
		if i > 0 && r.Rank > t.Readings[i-1].Rank && (found != nil || refused != nil) {
			break
		}
		s, err := d.identify(ctx, r, &t.When, chosen, now)
		switch {
		case err == nil && found != nil:
			return nil, apierr.New(apierr.Invalid, `The ticket fits both room %s and room %s. Write "room" before the room's id.`, found.id, s.id)
		case err == nil:
			found = s
		case apierr.Is(err, apierr.UnknownRoom):
			unknownRoom = cmp.Or(unknownRoom, err)
		case !slices.Contains(ticketFaults, apierr.From(err).Code):
			return nil, err
		case refused == nil || apierr.Is(refused, apierr.UnknownParticipant):
			refused = err
		}
	}
	switch {
	case found != nil:
		return found, nil
	case refused == nil && t.Readings[0].Rank >= ticketparse.Unlikely:
		return nil, ticketparse.NoRoom()
	}
	return nil, cmp.Or(refused, unknownRoom)
}

// ticketFaults rule out one reading. Any other error leaves it open, and so refuses the ticket.
var ticketFaults = []apierr.Code{apierr.UnknownParticipant, apierr.NotFound, apierr.Ambiguous, apierr.Invalid, apierr.Expired}

func (d *Desk) identify(ctx context.Context, r *ticketparse.Reading, when *ticketparse.When, chosen string, now time.Time) (*subject, error) {
	room, err := d.rooms.Open(ctx, r.Room)
	if err != nil {
		return nil, err
	}
	s := &subject{room: room, id: r.Room, participant: chosen, span: when.Likely(now), zone: now.Location()}
	var people []ticketparse.Person
	if chosen == "" {
		people, err = find(ctx, room, r)
	} else {
		people, err = d.lookUp(ctx, s)
	}
	if err != nil {
		return nil, err
	}
	person, span, err := r.Choose(people, when, now)
	s.participant, s.span = person.Participant, span
	return s, err
}

// lookUp returns the person that the agent chose. The day is certain only once their stays are known, but it
// is nearly always the likely one, so the verdict's first round is asked on that.
func (d *Desk) lookUp(ctx context.Context, s *subject) ([]ticketparse.Person, error) {
	var answer *scan.Answer
	err := checkSpan(s.span, MaxSpan)
	if err == nil {
		var guessed *opening
		if guessed, err = d.begin(ctx, s); err == nil {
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
	return gather(slices.Clone(answer.People)), nil
}

// find returns the people who fit the ticket's words best. Near misses cost a search of every name, so they get a round of their own.
func find(ctx context.Context, room Room, r *ticketparse.Reading) ([]ticketparse.Person, error) {
	answer, err := room.Ask(ctx, &scan.Question{Find: r.Mention})
	if err != nil {
		return nil, err
	}
	people := r.Mention.Best(gather(answer.Found))
	if len(people) > 0 && answer.Crowded(people) {
		return nil, r.Ambiguous(people, true)
	}
	if len(people) > 0 {
		return people, nil
	}
	if answer, err = room.Ask(ctx, &scan.Question{Suggest: r.Mention}); err != nil {
		return nil, err
	}
	suggestions := make([]apierr.Candidate, len(answer.Suggested))
	for i := range answer.Suggested {
		suggestions[i] = candidate(&answer.Suggested[i])
	}
	return nil, r.Unknown(suggestions)
}

// gather joins each participant's sessions.
func gather(members []scan.Member) (people []ticketparse.Person) {
	slices.SortStableFunc(members, func(a, b scan.Member) int {
		return cmp.Or(strings.Compare(a.Participant, b.Participant), b.Rank-a.Rank)
	})
	for i := range members {
		m := &members[i]
		if i == 0 || m.Participant != members[i-1].Participant {
			people = append(people, ticketparse.Person{Candidate: candidate(m), Fit: m.Fit})
		}
		p := &people[len(people)-1]
		p.Stays = append(p.Stays, m.Stay())
	}
	return people
}

func candidate(m *scan.Member) apierr.Candidate {
	return apierr.Candidate{Participant: m.Participant, Name: m.Name, Role: string(m.Role)}
}
