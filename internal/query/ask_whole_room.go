package query

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query/ticketparse"
)

// tellOfRoom has the question back on a ticket about everybody begin with the room's worst shared episode at its time.
// It stays a question, because a verdict, its reply and a customer's link are all one person's.
// The room's timeline is shared between those who ask together. If it cannot be had, the question is still worth asking.
func (d *Service) tellOfRoom(ctx context.Context, q *inquiry, room string, question *apierr.Error) {
	meant := q.times.Likely()
	if question.Code != apierr.Invalid || !q.ticket.AboutEverybody() || checkSpan(meant.Span, MaxSpan) != nil {
		return
	}
	t, err := d.Timeline(ctx, room, View{Span: meant.Span})
	if err != nil || len(t.Episodes) == 0 {
		return
	}
	cost := func(e verdict.Shared) int64 { return int64(e.Affected) * (e.End - e.Start) }
	worst := slices.MaxFunc(t.Episodes, func(a, b verdict.Shared) int { return cmp.Compare(cost(a), cost(b)) })
	when := ticketparse.EpisodeInWords(clock.Span{From: worst.Start, To: worst.End}, meant.Zone)
	question.Message = fmt.Sprintf("The room's worst shared episode then was on %s. %s %s", when, worst.Sentence, question.Message)
}
