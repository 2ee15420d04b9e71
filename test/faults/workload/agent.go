package workload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"sync"
	"time"

	"example.com/freezeframe/test/faults/record"
)

// asking makes the same call of whichever process it is given.
type asking func(node string) *record.Event

func spanQuery(q record.Question) url.Values {
	return url.Values{"participant": {q.Participant}, "from": {fmt.Sprint(q.From)}, "to": {fmt.Sprint(q.To)}}
}

func (w *Workload) ticket(ctx context.Context, node string, r *room, q record.Question) *record.Event {
	e := r.event(record.Ticket, node)
	e.Question = q
	w.call(ctx, e, ticketPatience, w.AgentKey, "/v1/rooms/"+r.id+"/verdict?"+spanQuery(q).Encode(), nil, into(&e.Verdict))
	return w.note(e)
}

// freeText asks by name about a time at which the seat was in the room.
func (w *Workload) freeText(ctx context.Context, node string, r *room, seat int, at int64) *record.Event {
	const minute = 60_000
	tokyo := time.FixedZone("Asia/Tokyo", 9*3600)
	e := r.event(record.Ticket, node)
	e.Text = fmt.Sprintf("%s, room %s, around %s", name(seat), r.id, time.UnixMilli(at).In(tokyo).Format("15:04"))
	e.Question = record.Question{Room: r.id, Participant: participant(seat), From: (at/minute - 2) * minute, To: (at/minute + 3) * minute}
	w.call(ctx, e, ticketPatience, w.AgentKey, "/v1/verdict?"+url.Values{"q": {e.Text}, "tz": {tokyo.String()}}.Encode(), nil, into(&e.Verdict))
	return w.note(e)
}

// timeline widens the span to whole steps itself, so that the record says what was shown.
func (w *Workload) timeline(ctx context.Context, node string, r *room, q record.Question, step int64) *record.Event {
	q.From, q.To = q.From/step*step, (q.To+step-1)/step*step
	e := r.event(record.Timeline, node)
	e.Question, e.Step = q, step
	return w.view(ctx, e, fmt.Sprintf("/timeline?%s&step=%d", spanQuery(q).Encode(), step))
}

func (w *Workload) moment(ctx context.Context, node string, r *room, second int64) *record.Event {
	e := r.event(record.Moment, node)
	e.Question, e.Step = record.Question{Room: r.id, From: second, To: second + 1000}, 1000
	return w.view(ctx, e, fmt.Sprint("/moment?at=", second))
}

func (w *Workload) view(ctx context.Context, e *record.Event, route string) *record.Event {
	w.call(ctx, e, ticketPatience, w.AgentKey, "/v1/rooms/"+e.Room+route, nil, func(text []byte) (err error) {
		var mark struct{ Watermark int64 }
		e.View, err = record.ReadView(text)
		err = errors.Join(err, json.Unmarshal(text, &mark))
		e.Verdict.Watermark = mark.Watermark
		return err
	})
	return w.note(e)
}

// otherRoute draws a way to ask about a question's span that is no exact ticket.
func (w *Workload) otherRoute(ctx context.Context, r *room, q record.Question, rng *rand.Rand) asking {
	switch rng.IntN(4) {
	case 0:
		seat, at := rng.IntN(askedSeats), min(q.From, r.registered)
		return func(node string) *record.Event { return w.freeText(ctx, node, r, seat, at) }
	case 1:
		second := q.From + 1000*rng.Int64N((q.To-q.From)/1000)
		return func(node string) *record.Event { return w.moment(ctx, node, r, second) }
	}
	step := []int64{1000, 1000, 2000, 5000}[rng.IntN(4)]
	return func(node string) *record.Event { return w.timeline(ctx, node, r, q, step) }
}

// askEverywhere makes each call once at every process, all together. So whatever keeps answers has these, or has to drop them.
func (w *Workload) askEverywhere(calls ...asking) {
	var asked sync.WaitGroup
	for _, node := range w.URLs() {
		for _, ask := range calls {
			asked.Go(func() { ask(node) })
		}
	}
	asked.Wait()
}

// bothRoutes returns a ticket and a timeline on a question.
func (w *Workload) bothRoutes(ctx context.Context, r *room, q record.Question) []asking {
	return []asking{
		func(node string) *record.Event { return w.ticket(ctx, node, r, q) },
		func(node string) *record.Event { return w.timeline(ctx, node, r, q, 1000) },
	}
}
