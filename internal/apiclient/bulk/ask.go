package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/internal/query/ticketparse"
	"example.com/freezeframe/internal/query/timezone"
)

const (
	// atOnce is as many tickets as the smallest node works on, so that agents' own do not queue behind a sheet.
	atOnce = 32
	// tries of a row outlast a node's failure.
	tries = 5
	// clockSlack is how far ahead of this machine's a ticket desk's clock may be.
	clockSlack = 10 * time.Minute
)

var answerColumns = []string{"verdict", "reply", "incident", "verdict_side", "verdict_culprit", "verdict_status", "verdict_reading", "verdict_problem"}

// Asker judges a ticket, as apiclient.Client does.
type Asker interface {
	AskTicket(ctx context.Context, t apiclient.Ticket) (*verdict.Verdict, error)
}

// Options say how to read what a row leaves open.
type Options struct {
	Zone  string
	Dates DateOrder
	// Now, if set, is the latest at which a ticket can have been written.
	Now time.Time
	// Progress is called, by one goroutine at a time, as each row ends.
	Progress func(Tally)
}

// Tally counts a sheet's tickets.
type Tally struct{ Rows, Answered, Unanswered int }

// Ask gives each row its verdict, or the reason why it has none. After an error that ends the work, the sheet can still be written.
func (s *Sheet) Ask(ctx context.Context, cluster Asker, opt Options) (tally Tally, err error) {
	if err := cmp.Or(s.checkUnusedColumns(), s.checkTitlesDate()); err != nil {
		return tally, err
	}
	zone, err := timezone.Load(opt.Zone)
	if err != nil {
		return tally, err
	}
	if err := s.checkTitle(zone, opt.Now); err != nil {
		return tally, err
	}
	if opt.Dates == "" {
		opt.Dates, err = s.dateOrder()
		if err != nil {
			return tally, err
		}
	}
	var tickets []*row
	for i := range s.rows {
		if r := &s.rows[i]; !r.blank() {
			r.answer, tickets = r.unrefreshed("not asked, as the run ended early"), append(tickets, r)
		}
	}
	tally.Rows = len(tickets)
	var counting sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for _, r := range tickets {
		group.Go(func() error {
			ticket, err := s.ticket(r, opt)
			var v *verdict.Verdict
			if err == nil {
				v, err = insist(ctx, cluster, ticket)
				if endsTheRun(err) {
					return err
				}
			}
			counting.Lock()
			defer counting.Unlock()
			switch {
			case r.changesZone(ticket, v):
				r.answer = r.unrefreshed(fmt.Sprintf("its times were in %s: give that zone with --tz, or empty verdict_reading to ask in another", r.earlierZone()))
				tally.Unanswered++
			case err == nil:
				r.answer = answer(v)
				tally.Answered++
			case outOfReach(err):
				r.answer = r.unrefreshed(reason(err))
				tally.Unanswered++
			default:
				r.answer = problem(reason(err))
				tally.Unanswered++
			}
			if opt.Progress != nil {
				opt.Progress(tally)
			}
			return nil
		})
	}
	err = group.Wait()
	return tally, err
}

// ticket writes a row as the mail that it came from.
func (s *Sheet) ticket(r *row, opt Options) (t apiclient.Ticket, _ error) {
	if r.broken != nil {
		return t, fmt.Errorf("%w%s", r.broken, mendIt)
	}
	if len(r.cells) > len(s.header) && strings.Join(r.cells[len(s.header):], "") != "" {
		return t, fmt.Errorf("the row has %d cells under %d headings%s", len(r.cells), len(s.header), mendIt)
	}
	field := func(name string) string { return s.columns.of(r, name) }
	if field("text")+field("subject") == "" {
		return t, errors.New("the row has no text")
	}
	var head strings.Builder
	for _, header := range [][2]string{{"From", s.columns.writer(r)}, {"Subject", field("subject")}} {
		if value := header[1]; value != "" {
			fmt.Fprintf(&head, "%s: %s\n", header[0], strings.Join(strings.Fields(value), " "))
		}
	}
	head.WriteString(s.locationHeaders(r))
	// "(GMT+01:00) Berlin" does say so, by its name.
	if _, unknown := timezone.Load(field("tz")); anyOffset.MatchString(field("tz")) && (unknown != nil || !strings.Contains(field("tz"), ") ")) {
		return t, fmt.Errorf("%q does not say whether it has summer time: give an IANA name, such as Europe/Berlin", field("tz"))
	}
	zone, rival := zoneOfCell(cmp.Or(field("tz"), opt.Zone))
	t = apiclient.Ticket{Text: strings.TrimSpace(head.String() + rival + "\n" + field("text")), Zone: zone}
	var badRoom, badParticipant error
	t.Room, badRoom = idOfCell(field("room"))
	t.Participant, badParticipant = idOfCell(field("participant"))
	if err := cmp.Or(badRoom, badParticipant); err != nil {
		return t, err
	}
	if !s.columns.has("at") {
		var err error
		t.At, err = r.firstAsked(opt.Now)
		return t, err
	}
	at, err := s.writtenAt(field("at"), opt)
	dateOnly := errors.Is(err, errNoClock)
	if (err == nil || dateOnly) && !opt.Now.IsZero() && at.After(opt.Now.Add(clockSlack)) {
		err = fmt.Errorf("%q lies in the future: check the order of day and month (--dates) and the zone (--tz)", field("at"))
	} else if dateOnly {
		at, err = endOfDay(at, t, opt.Now)
	}
	if err != nil {
		return t, fmt.Errorf("%s: %w", s.header[s.columns["at"]], err)
	}
	t.At = at.UnixMilli()
	return t, nil
}

// endOfDay returns the latest time at which a ticket of that date can have been written. Its days count from there as they would from
// any other time of that day, but its minutes do not.
func endOfDay(day time.Time, t apiclient.Ticket, now time.Time) (time.Time, error) {
	zone, badZone := timezone.Load(cmp.Or(t.Zone, "UTC"))
	parsed, tooLong := ticketparse.Parse(t.Text)
	if err := cmp.Or(badZone, tooLong); err != nil {
		return day, err
	}
	if words := parsed.CountsBack(); words != "" {
		return day, fmt.Errorf("%s has %w for %q to count from", day.Format(time.DateOnly), errNoClock, words)
	}
	end := time.Date(day.Year(), day.Month(), day.Day(), 23, 59, 59, 0, day.Location())
	// The desk's day has parts of two of the customer's, if their clocks differ.
	if words := parsed.CountsDays(); words != "" && end.In(zone).Format(time.TimeOnly) != end.Format(time.TimeOnly) {
		return day, fmt.Errorf("%s has %w, so in %s it may be either of two days for %q to count from", day.Format(time.DateOnly), errNoClock, zone, words)
	}
	if !now.IsZero() && now.Before(end) {
		return now, nil
	}
	return end, nil
}

var (
	wholeFloat = regexp.MustCompile(`^(\d+)[.,]0+$`)
	grouped    = regexp.MustCompile(`^\d{1,3}(?:[,'\x{a0}\x{202f}]\d{3})+$`)
	noNumber   = regexp.MustCompile(`^(?:NaN|#N/A|#[A-Z/0]+[!?])$`)
	scientific = regexp.MustCompile(`^\d[.,]\d+E\+\d+$`)
)

// idOfCell returns an id that a spreadsheet may have taken for a number: 7731.0 and 7,731 are 7731.
func idOfCell(cell string) (string, error) {
	switch {
	case noValue.MatchString(cell), noNumber.MatchString(cell):
		return "", nil
	case scientific.MatchString(cell):
		return "", fmt.Errorf("%q is an id that a spreadsheet has rounded: format its column as text, and export it again", cell)
	case grouped.MatchString(cell):
		return strings.Join(strings.FieldsFunc(cell, func(r rune) bool { return r < '0' || r > '9' }), ""), nil
	}
	return wholeFloat.ReplaceAllString(cell, "$1"), nil
}

// writtenAt reads a time of writing. A desk gives them all in one zone, whatever the customer's: that of the heading, or else of the options.
func (s *Sheet) writtenAt(text string, opt Options) (time.Time, error) {
	heading := s.header[s.columns["at"]]
	name, said := opt.Zone, cmp.Or(append(zonesIn(heading), looseZoneIn(heading))...)
	if abbreviated := inZone.FindStringSubmatch(heading); abbreviated != nil {
		said = abbreviated[1]
	}
	switch {
	case inUTC.MatchString(heading):
		name, said = "UTC", ""
	case regionalZone.MatchString(said):
		name, said = said, ""
	}
	zone, err := timezone.Load(name)
	if err != nil {
		return time.Time{}, err
	}
	// Elsewhere a whole number is more likely an id, but in this column it is a spreadsheet's day.
	if serialDay.MatchString(text) {
		text += ".0"
	}
	at, err := parseTime(text, opt.Dates, zone)
	if err == nil && said != "" && !shows(at, said) {
		err = fmt.Errorf("its heading says %s, and %s is not in that zone then: give its zone with --tz", said, opt.Zone)
	}
	if err == nil && name == opt.Zone {
		err = checkSummerTime(text, at, opt)
	}
	return at, err
}

func insist(ctx context.Context, cluster Asker, t apiclient.Ticket) (*verdict.Verdict, error) {
	for try := 1; ctx.Err() == nil; try++ {
		v, err := cluster.AskTicket(ctx, t)
		if err == nil || !apiclient.Temporary(err) || try == tries {
			return v, err
		}
		wait := time.Second
		if refused, ok := errors.AsType[*apiclient.Error](err); ok {
			wait = max(wait, refused.RetryAfter)
		}
		sleep.For(ctx, wait)
	}
	return nil, ctx.Err()
}

// endsTheRun reports whether every other row would fail alike: no node answers, or the key is wrong.
func endsTheRun(err error) bool {
	_, answered := errors.AsType[*apiclient.Error](err)
	return err != nil && (!answered || apierr.Is(err, apierr.Unauthorized) || apierr.Is(err, apierr.Forbidden))
}

func answer(v *verdict.Verdict) []string {
	reading := ""
	if v.Reading != nil {
		reading = v.Reading.Text
	}
	return []string{v.Sentence, v.Reply, v.Incident, string(v.Side), v.Culprit, string(v.Status), reading, ""}
}

func problem(why string) []string { return append(make([]string, len(answerColumns)-1), why) }

func reason(err error) string {
	refused := apierr.From(err)
	parts := []string{refused.Message}
	for _, person := range append(refused.Candidates, refused.Suggestions...) {
		parts = append(parts, strings.TrimSpace(person.Participant+" "+person.Name))
	}
	for _, choice := range refused.Choices {
		parts = append(parts, choice.Line())
	}
	return strings.Join(parts, "; ")
}
