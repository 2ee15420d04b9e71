package query

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
	_ "time/tzdata" // a node's machine need not have the zones

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query/ticketparse"
	"example.com/freezeframe/report"
)

// Ask judges a ticket in free text. Its times are in the IANA zone tz, or UTC if that is empty, unless the text names a zone.
func (d *Service) Ask(ctx context.Context, text, tz string, opt Options) (*verdict.Verdict, error) {
	t, err := ticketparse.Parse(text)
	if err != nil {
		return nil, err
	}
	return d.AskParsed(ctx, t, tz, opt)
}

// AskParsed is Ask for a caller that has parsed the ticket already.
func (d *Service) AskParsed(ctx context.Context, t *ticketparse.Ticket, tz string, opt Options) (*verdict.Verdict, error) {
	zone, err := loadZone(ticketparse.Zone{Name: cmp.Or(tz, "UTC")})
	if err != nil {
		return nil, err
	}
	if opt.Participant != "" {
		if err := checkID("participant", opt.Participant); err != nil {
			return nil, err
		}
	}
	if opt.Room != "" {
		if err := checkID("room", opt.Room); err != nil {
			return nil, err
		}
		t = t.InRoom(opt.Room)
	}
	now := d.now()
	written := now
	if opt.At != 0 {
		if err := CheckTime("at", opt.At); err != nil {
			return nil, err
		}
		written = time.UnixMilli(opt.At)
	}
	times, err := t.When.At(written.In(zone), now, loadZone)
	if err != nil {
		return nil, err
	}
	s, err := d.settle(ctx, &inquiry{ticket: t, times: times, chosen: opt.Participant})
	if err != nil {
		return nil, err
	}
	if err := checkSpan(s.span, MaxSpan); err != nil {
		return nil, err
	}
	return d.judge(ctx, s, opt)
}

// Unix seconds from 2001 to 2286, which as milliseconds are the first four months of 1970.
const firstInSeconds, lastInSeconds = 1e9, 1e10

// CheckUnit refuses a time in Unix seconds, which would otherwise get an answer about 1970.
func CheckUnit(field string, ms int64) error {
	if ms >= firstInSeconds && ms < lastInSeconds {
		return apierr.New(apierr.Invalid, "%s must be in Unix milliseconds, and %d looks like seconds: send %d000", field, ms, ms)
	}
	return nil
}

// CheckTime refuses a time that is not in Unix milliseconds.
func CheckTime(field string, ms int64) error {
	if ms < 0 || ms >= report.MaxTime {
		return apierr.New(apierr.Invalid, "%s must be in Unix milliseconds", field)
	}
	return CheckUnit(field, ms)
}

var (
	zoneWord = regexp.MustCompile(`[a-z]+`)
	// zones has those that were loaded, by their own names, since loading one reads a file.
	zones sync.Map
)

func loadZone(z ticketparse.Zone) (*time.Location, error) {
	if z.Offset != 0 {
		return time.FixedZone(z.Name, z.Offset), nil
	}
	if zone, known := zones.Load(z.Name); known {
		return zone.(*time.Location), nil
	}
	typed := strings.TrimSpace(z.Name)
	// A reading gives an offset in this form, and may come back as tz.
	if at, err := time.Parse("UTC-07:00", typed); err == nil {
		_, offset := at.Zone()
		return time.FixedZone(typed, offset), nil
	}
	capitals := zoneWord.ReplaceAllStringFunc(strings.ToLower(typed), func(word string) string { return strings.ToUpper(word[:1]) + word[1:] })
	for _, name := range [...]string{typed, capitals, strings.ToUpper(typed)} {
		// "Local" would make the answer depend on the node that was asked.
		if zone, err := time.LoadLocation(name); err == nil && zone != time.Local && name != "localtime" && !strings.Contains(name, "//") && !strings.Contains(name, ".") {
			zones.Store(name, zone)
			return zone, nil
		}
	}
	return nil, apierr.New(apierr.Invalid, "%.64q is not a time zone. Use an IANA name, such as Europe/Berlin.", z.Name)
}

// inquiry is a free-text ticket whose room, person and time are still to be settled.
type inquiry struct {
	ticket *ticketparse.Ticket
	times  *ticketparse.Times
	// chosen is the participant that the agent gave, if any.
	chosen string
}

// outcome is what a ticket comes to in one room: a subject, or the refusal that rules the room out or asks back.
type outcome struct {
	subject *subject
	reading *ticketparse.Reading
	choices []apierr.Choice
	refused *apierr.Error
}

// holdsPerson reports whether the person was in the room, though perhaps at another time.
func (o *outcome) holdsPerson() bool {
	return o.refused == nil || len(o.refused.Choices)+len(o.refused.Candidates) > 0
}

// settle tries the ids that may be the room, likeliest first, and then the rooms that the person was in.
func (d *Service) settle(ctx context.Context, q *inquiry) (*subject, error) {
	var unknown []unknownRoom
	var absent, noPerson, unmarked error
	readings := q.ticket.Readings
	for len(readings) > 0 {
		rank, equal := readings[0].Rank, 1
		for equal < len(readings) && readings[equal].Rank == rank {
			equal++
		}
		var outcomes []outcome
		for i := range equal {
			o, err := d.identify(ctx, q, &readings[i])
			switch {
			case apierr.Is(err, apierr.UnknownRoom):
				unknown = append(unknown, unknownRoom{&readings[i], err})
			case err != nil:
				return nil, err
			case o.holdsPerson() || rank == ticketparse.Named || o.refused.Room != "":
				outcomes = append(outcomes, o)
			case rank < ticketparse.Unlikely:
				noPerson = cmp.Or(noPerson, error(o.refused))
			default:
				unmarked = cmp.Or(unmarked, error(o.refused))
			}
		}
		if len(outcomes) > 0 {
			s, err := oneOf(outcomes, rank == ticketparse.Named)
			// A number that is only mentioned gives way to a room that the person was in then.
			if err == nil {
				return d.unrivalled(ctx, q, s, outcomes)
			}
			if rank == ticketparse.Named || !apierr.Is(err, apierr.NotFound) {
				return s, err
			}
			absent = cmp.Or(absent, err)
		}
		readings = readings[equal:]
	}
	if err := cmp.Or(absent, noPerson); err != nil {
		return nil, err
	}
	s, err := d.anywhere(ctx, q, unknown)
	// If the person is nowhere, a word that is a room's id after all gives the people to choose from.
	if unmarked != nil && (apierr.Is(err, apierr.Invalid) || apierr.Is(err, apierr.UnknownParticipant)) {
		if refused := apierr.From(err); len(refused.Choices)+len(refused.Suggestions) == 0 {
			return nil, unmarked
		}
	}
	return s, err
}

// unrivalled returns the subject, unless the ticket mentions another room in which it fits as well.
func (d *Service) unrivalled(ctx context.Context, q *inquiry, s *subject, outcomes []outcome) (*subject, error) {
	for i := range q.ticket.Rivals {
		rival := &q.ticket.Rivals[i]
		if slices.ContainsFunc(outcomes, func(o outcome) bool { return o.subject != nil && o.subject.id == rival.Room }) {
			continue
		}
		switch o, err := d.identify(ctx, q, rival); {
		case apierr.Is(err, apierr.UnknownRoom), apierr.Is(err, apierr.Expired):
		case err != nil:
			return nil, err
		case o.refused == nil:
			return oneOf(append(outcomes, o), true)
		}
	}
	return s, d.checkOtherRooms(ctx, q, outcomes[slices.IndexFunc(outcomes, func(o outcome) bool { return o.subject == s })])
}

// checkOtherRooms asks back if the ticket does not tie its room to the trouble, and the person was in another one then too.
func (d *Service) checkOtherRooms(ctx context.Context, q *inquiry, o outcome) error {
	s, aside := o.subject, q.ticket.Beside(o.reading)
	if _, searchable := d.rooms.(People); !searchable || !aside.Matters() {
		return nil
	}
	stays, err := d.allStays(ctx, scan.StaysQuestion{Participant: s.participant, Span: s.span})
	if err != nil {
		return err
	}
	var word string
	choices := o.choices
	for _, p := range addStays(nil, stays.List) {
		for _, c := range q.ticket.Anywhere.Choices(q.times, &p, ticketparse.Span{Span: s.span, Zone: s.zone}) {
			if why := aside.Favours(c.Room); why != "" && c.Room != s.id {
				word, choices = why, append(choices, c)
			}
		}
	}
	if word == "" {
		return nil
	}
	refused := apierr.New(apierr.Invalid, "The ticket may be about another room than %s, because of %q. Choose one.", s.id, word)
	refused.Choices = choices
	return refused
}

// oneOf returns the subject of the one room that fits. If the ticket names them all as rooms, another that does not fit is still a doubt.
func oneOf(outcomes []outcome, named bool) (*subject, error) {
	open := slices.DeleteFunc(slices.Clone(outcomes), func(o outcome) bool { return !o.holdsPerson() || apierr.Is(o.err(), apierr.NotFound) })
	switch {
	case len(outcomes) == 1 || len(open) == 0:
		return outcomes[0].subject, outcomes[0].err()
	case len(open) == 1 && (!named || open[0].refused != nil):
		return open[0].subject, open[0].err()
	}
	refused := apierr.New(apierr.Invalid, `The ticket fits more than one room. Choose one, or write "room" before one room's id only.`)
	for _, o := range open {
		switch {
		case o.refused == nil:
			refused.Choices = append(refused.Choices, o.choices...)
		case len(o.refused.Candidates) > 0:
			return nil, o.refused
		default:
			refused.Choices = append(refused.Choices, o.refused.Choices...)
		}
	}
	return nil, refused
}

func (o *outcome) err() error {
	if o.refused == nil {
		return nil
	}
	return o.refused
}
