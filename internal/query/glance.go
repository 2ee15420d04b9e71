package query

import (
	"context"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
)

// Glance is what shows that some verdicts on a room may have changed, for a small part of what one of them costs.
// It is no proof that they have not, as it sees no other room.
type Glance struct {
	Watermark int64
	// Stamps has, for each span, a number that is another once a report that a verdict on it may read has been saved or has moved,
	// or a session has been registered. It is nil if some lane cannot tell.
	Stamps []uint64
}

// Glance looks at a room for the verdicts on some spans, of which there may be none.
func (d *Service) Glance(ctx context.Context, room string, spans []clock.Span) (*Glance, error) {
	// Any time keeps the lanes of the room's earlier meetings from being read.
	now := d.now().UnixMilli()
	glance, _, err := d.glance(ctx, room, &scan.Question{During: clock.Span{From: now, To: now + 1}}, spans)
	return glance, err
}

// GlanceAhead is Glance for one ticket that has not been judged yet. If that is sure to get a provisional verdict,
// it also returns the time that the watermark has to pass, and otherwise 0.
func (d *Service) GlanceAhead(ctx context.Context, room, participant string, span clock.Span) (_ *Glance, openUntil int64, _ error) {
	if err := checkSpan(span, MaxSpan); err != nil {
		return nil, 0, err
	}
	glance, answer, err := d.glance(ctx, room, &scan.Question{People: []string{participant}}, []clock.Span{span})
	if err != nil {
		return nil, 0, err
	}
	reads := span.Widen(readsBefore, readsAfter)
	if len(answer.People) > 0 && answer.Watermark < reads.To && checkKept(answer, reads) == nil {
		openUntil = reads.To
	}
	return glance, openUntil, nil
}

func (d *Service) glance(ctx context.Context, room string, q *scan.Question, spans []clock.Span) (*Glance, *scan.Answer, error) {
	opened, err := d.open(ctx, room)
	if err != nil {
		return nil, nil, err
	}
	q.Stamps = len(spans) > 0
	for _, span := range spans {
		q.Saved = append(q.Saved, span.Widen(readsBefore, readsAfter))
	}
	answer, err := opened.Ask(ctx, q)
	if err != nil {
		return nil, nil, err
	}
	glance := &Glance{Watermark: answer.Watermark}
	if answer.Saved.Lanes >= answer.Lanes-answer.Resting {
		glance.Stamps = make([]uint64, len(answer.Saved.Reports))
		copy(glance.Stamps, answer.Stamps) // A lane of release 5.0.0 gives only its count.
		for i, reports := range answer.Saved.Reports {
			glance.Stamps[i] += uint64(reports)
		}
	}
	return glance, answer, nil
}
