package query

import (
	"cmp"
	"context"
	"errors"
	"time"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query/ticketparse"
	"example.com/freezeframe/internal/query/timezone"
	"example.com/freezeframe/report"
)

// Ask judges a ticket in free text. Its times are in the zone tz, or UTC if that is empty, unless the text names a zone.
func (d *Service) Ask(ctx context.Context, text, tz string, opt Options) (*verdict.Verdict, error) {
	t, err := ticketparse.Parse(text)
	if err != nil {
		return nil, err
	}
	return d.AskParsed(ctx, t, tz, opt)
}

// AskParsed is Ask for a caller that has parsed the ticket already.
func (d *Service) AskParsed(ctx context.Context, t *ticketparse.Ticket, tz string, opt Options) (*verdict.Verdict, error) {
	q, err := d.inquire(t, tz, opt)
	if err != nil {
		return nil, err
	}
	readings, err := d.settle(ctx, q)
	if err != nil {
		return nil, withComplaints(q.withStatus(err), cmp.Or(opt.Complaints, verdict.ListOf(t.Complaints())))
	}
	if opt.Complaints == "" {
		opt.Complaints = verdict.ListOf(q.ticket.ComplaintsAs(readings))
	}
	v, err := d.weigh(ctx, q, readings, opt)
	if err != nil {
		return v, apierr.About(withComplaints(q.withStatus(err), opt.Complaints), subjectOf(readings))
	}
	return v, nil
}

// withComplaints gives a ticket's complaints to the choices of its question back, so that the one that is chosen answers them.
func withComplaints(err error, complaints verdict.ComplaintList) error {
	if question, refused := errors.AsType[*apierr.Error](err); refused {
		for i := range question.Choices {
			question.Choices[i].Complaint = string(complaints)
		}
	}
	return err
}

// CheckComplaints returns the complaints that are given with an exact ticket, and refuses one that is not known.
func CheckComplaints(given verdict.ComplaintList) (verdict.ComplaintList, error) {
	complaints, known := given.Each()
	if !known {
		return "", apierr.New(apierr.Invalid, "complaint must be one of %v, several with commas between them, or absent", verdict.Complaints)
	}
	return verdict.ListOf(complaints), nil
}

// subjectOf returns whom a ticket was read to be about, in the likeliest of their rooms.
func subjectOf(readings *ticketparse.Readings) apierr.Subject {
	found := apierr.Subject{Participant: readings.Person().Participant}
	if choices := readings.Choices(); len(choices) > 0 {
		found.Room = choices[0].Room
	}
	return found
}

// inquire ties a ticket to what is given beside its text.
func (d *Service) inquire(t *ticketparse.Ticket, tz string, opt Options) (*inquiry, error) {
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
	tie := func(t *ticketparse.Ticket) (*ticketparse.Times, error) {
		return t.When.At(written.In(zone), now, loadZone)
	}
	times, err := tie(t)
	if err != nil {
		return nil, err
	}
	return &inquiry{ticket: t, times: times, tie: tie, written: opt.At, chosen: opt.Participant, roomGiven: opt.Room != "", opened: map[string]Room{}}, nil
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

func loadZone(z ticketparse.Zone) (*time.Location, error) {
	if z.Offset != 0 {
		return time.FixedZone(z.Name, z.Offset), nil
	}
	return timezone.Load(z.Name)
}
