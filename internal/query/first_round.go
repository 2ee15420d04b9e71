package query

import (
	"cmp"
	"context"
	"slices"

	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
)

const (
	// stagedRooms is how many large rooms the query service remembers the senders of.
	stagedRooms = 1024
	// stagedSpan is the longest span, in ms, for which the senders' reports cost less to send unasked than a round does.
	stagedSpan = 10 * 60_000
)

// opening is a verdict's first round. It has all that the status needs, and the reports that the rules are likely to ask for.
type opening struct {
	*scan.Answer
	span   clock.Span
	people []string
}

// begin asks the first round. Nearly all tickets on a keynote are about the same few senders, so it asks for those of the earlier ones too.
func (d *Service) begin(ctx context.Context, s *subject) (*opening, error) {
	if stage, _ := d.stages.Get(s.id); len(stage) > 0 && s.span.Length() <= stagedSpan {
		if o, err := s.begin(ctx, stage); !apierr.Is(err, apierr.TooLarge) {
			return o, err
		}
	}
	return s.begin(ctx, nil)
}

func (s *subject) begin(ctx context.Context, stage []string) (o *opening, err error) {
	o = &opening{span: s.span, people: append([]string{s.participant}, stage...)}
	reads := s.reads()
	o.Answer, err = s.room.Ask(ctx, &scan.Question{
		People:   []string{s.participant},
		Coverage: &scan.CoverageQuestion{Ends: s.span, Reads: reads, Complainant: s.participant},
		Accounts: &scan.AccountsQuestion{Participants: o.people, Ends: rules.Reads(s.span)},
		Late:     &reads, Projected: true, Whole: s.participant,
	})
	return o, err
}

// noteStage remembers senders whose reports a ticket on a large room had to ask for, with as many of the earlier ones as fit.
func (d *Service) noteStage(room string, senders []string) {
	stage := slices.Clone(senders)
	earlier, _ := d.stages.Get(room)
	for _, sender := range earlier {
		if !slices.Contains(stage, sender) {
			stage = append(stage, sender)
		}
	}
	d.stages.Add(room, stage[:min(len(stage), scan.MaxStage)])
}

// projected asks for nobody's reports whole but one participant's, who may be none.
func (ask rounds) projected(whole string) rounds {
	return func(q *scan.Question) (*scan.Answer, error) {
		q.Projected, q.Whole = true, cmp.Or(q.Whole, whole)
		return ask(q)
	}
}
