package query

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query/ticketparse"
)

// readingsAtOnce bounds the readings of one ticket that are judged together, so that one mail does not take all of a node's cores.
const readingsAtOnce = 8

// trial is one reading, judged as an exact question.
type trial struct {
	// subject is the reading's, unless that had to be cut where the ticket was written.
	*subject
	asked   *subject
	verdict *verdict.Verdict
	err     error
}

// weighing is the evidence for one ticket. What is known of a reading is nothing but its verdict, so the cluster
// and diagnose read alike, and the answer is that of the exact ticket.
type weighing struct {
	service *Service
	ctx     context.Context
	inquiry *inquiry
	opt     Options
	trials  []*trial
}

// weigh judges the readings that the ticket needs, and returns the verdict of the one that stands.
func (d *Service) weigh(ctx context.Context, q *inquiry, readings *ticketparse.Readings, opt Options) (*verdict.Verdict, error) {
	w := &weighing{service: d, ctx: ctx, inquiry: q, opt: opt}
	read, err := readings.Weigh(w)
	if err != nil {
		return nil, err
	}
	t := w.trials[slices.IndexFunc(w.trials, func(t *trial) bool { return t.asked.isOf(read) })]
	if t.err == nil {
		t.verdict.Reading.OtherTimes = d.otherTimes(ctx, q, t.subject, readings)
	}
	return t.verdict, t.err
}

func (w *weighing) Judge(readings []ticketparse.Reading) ([]ticketparse.Finding, error) {
	trials, err := w.service.try(w.ctx, w.inquiry, readings, w.opt)
	findings := make([]ticketparse.Finding, len(trials))
	for i, t := range trials {
		findings[i] = findingOf(t.verdict)
	}
	// Only one of the first lot is ever answered.
	w.trials, w.opt.AllWitnesses = append(w.trials, trials...), false
	return findings, err
}

func (w *weighing) Elsewhere(readings []ticketparse.Reading) ([]ticketparse.Reading, error) {
	return w.service.elsewhere(w.ctx, w.inquiry, readings)
}

func (s *subject) isOf(r ticketparse.Reading) bool {
	return s.id == r.Room && s.participant == r.Person.Participant && s.span == r.Span.Span
}

// try judges some readings. One that can never be judged tells nothing. One that is out of reach refuses the ticket, as it may be the one that is meant.
func (d *Service) try(ctx context.Context, q *inquiry, readings []ticketparse.Reading, opt Options) ([]*trial, error) {
	trials := make([]*trial, len(readings))
	for i, r := range readings {
		room, err := d.openOnce(ctx, q, r.Room)
		if err != nil {
			return nil, err
		}
		trials[i] = &trial{subject: &subject{room: room, id: r.Room, participant: r.Person.Participant, span: r.Span.Span, zone: r.Zone}}
		trials[i].asked = trials[i].subject
		if told := q.times.UpToWriting(r.Span.Span, q.written != 0); told != r.Span.Span {
			trials[i].subject = &subject{room: room, id: r.Room, participant: r.Person.Participant, span: told, zone: r.Zone}
			continue
		}
		if begun := slices.IndexFunc(q.begun, func(s *subject) bool { return s.isOf(r) }); begun >= 0 {
			trials[i].guessed = q.begun[begun].guessed
		}
	}
	hear := func(t *trial) error {
		t.err = checkSpan(t.span, MaxSpan)
		if t.err == nil {
			t.verdict, t.err = d.judge(ctx, t.subject, opt)
		}
		if apierr.Is(t.err, apierr.Expired) || apierr.Is(t.err, apierr.TooLarge) || apierr.Is(t.err, apierr.Invalid) {
			return nil
		}
		return t.err
	}
	// The plain form has one reading, and is spared a goroutine whose stack would have to grow.
	if len(trials) == 1 {
		return trials, hear(trials[0])
	}
	var all errgroup.Group
	all.SetLimit(readingsAtOnce)
	for _, t := range trials {
		all.Go(func() error { return hear(t) })
	}
	return trials, all.Wait()
}

// findingOf returns what a verdict shows. With no verdict, it shows nothing.
func findingOf(v *verdict.Verdict) (f ticketparse.Finding) {
	if v == nil {
		return f
	}
	f.Provisional = v.Status == verdict.Provisional
	f.Clear = v.Side == verdict.None && !f.Provisional
	if v.Side == verdict.None || v.Start == 0 {
		return f
	}
	f.Episodes = []apierr.Episode{{Start: v.Start, End: v.End, Side: string(v.Side)}}
	for _, e := range v.OtherEpisodes {
		other := apierr.Episode{Start: e.Start, End: e.End}
		if e.Blame != nil {
			other.Side = string(e.Blame.Side)
		}
		f.Episodes = append(f.Episodes, other)
	}
	return f
}
