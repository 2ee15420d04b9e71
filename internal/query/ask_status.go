package query

import (
	"context"
	"errors"
	"slices"

	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
)

// inquiredRoom notes whether a room that a ticket looks into still awaits reports from before the ticket was written.
type inquiredRoom struct {
	Room
	inquiry *inquiry
}

func (r inquiredRoom) Ask(ctx context.Context, question *scan.Question) (*scan.Answer, error) {
	answer, err := r.Room.Ask(ctx, question)
	if q := r.inquiry; err == nil && q.written != 0 && answer.Watermark < q.written+readsAfter {
		q.awaited.Store(true)
		if answer.Watermark < q.times.LatestMeant()+readsAfter {
			q.meantAwaited.Store(true)
		}
	}
	return answer, err
}

// withStatus marks a question back as provisional if those reports may yet bring the stay or the episode that settles it.
func (q *inquiry) withStatus(err error) error {
	question, refused := errors.AsType[*apierr.Error](err)
	if !refused || !q.awaited.Load() || !slices.Contains(ticketFaults, question.Code) {
		return err
	}
	// Reports of the last minutes may show that a ticket's time was misread, but not whose it is, nor what happened on an earlier day.
	if (question.Code == apierr.Ambiguous || q.times.OfEarlierDay()) && !q.meantAwaited.Load() {
		return err
	}
	marked := *question
	marked.Provisional = true
	return &marked
}
