package workload

import (
	"bytes"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net/url"
	"sync"
	"time"

	"example.com/freezeframe/report"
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
	return w.exactly(ctx, e)
}

func (w *Workload) exactly(ctx context.Context, e *record.Event) *record.Event {
	return w.verdict(ctx, e, "/v1/rooms/"+e.Room+"/verdict?"+spanQuery(e.Question).Encode())
}

// heldFor outlasts the allowance of a local run, so that some tickets are held until they are final.
const heldFor = 10 * time.Second

// hold asks to wait until the verdict is no longer provisional or, if since is set, has another digest than that.
func (w *Workload) hold(ctx context.Context, node string, r *room, q record.Question, since string) {
	e, query := r.event(record.Ticket, node), spanQuery(q)
	e.Question, e.Wait, e.Since = q, heldFor.Milliseconds(), since
	query.Set("wait", fmt.Sprint(e.Wait))
	if since != "" {
		query.Set("since", since)
	}
	w.verdict(ctx, e, "/v1/rooms/"+r.id+"/verdict?"+query.Encode())
}

// follow has a question held at some process in both ways, as a console and a desk do.
func (w *Workload) follow(ctx context.Context, turn int, r *room, q record.Question) {
	if w.Upgrading.Load() {
		return
	}
	since := w.ticket(ctx, w.node(turn), r, q).Verdict.Digest
	w.agents.Go(func() { w.hold(ctx, w.node(turn+1), r, q, since) })
	w.agents.Go(func() { w.hold(ctx, w.node(turn+2), r, q, "") })
}

func (w *Workload) allWitnesses(ctx context.Context, node string, r *room, q record.Question) *record.Event {
	e := r.event(record.Ticket, node)
	e.Question, e.All = q, true
	return w.verdict(ctx, e, "/v1/rooms/"+r.id+"/verdict?witnesses=all&"+spanQuery(q).Encode())
}

func (w *Workload) verdict(ctx context.Context, e *record.Event, path string) *record.Event {
	w.call(ctx, e, ticketPatience+time.Duration(e.Wait)*time.Millisecond, w.AgentKey, path, nil, func(text []byte) (err error) {
		if e.Text != "" {
			text = retoldInUTC(text, e.Question)
		}
		e.View, err = record.ReadView(text)
		if err == nil {
			e.Verdict, err = record.ReadVerdict(text)
		}
		return err
	})
	return w.note(e)
}

// witnessTable fetches witnesses.csv, and finds its columns by their names.
func (w *Workload) witnessTable(ctx context.Context, node string, r *room, q record.Question) *record.Event {
	e := r.event(record.Witnesses, node)
	e.Question = q
	w.call(ctx, e, ticketPatience, w.AgentKey, "/v1/rooms/"+r.id+"/witnesses.csv?"+spanQuery(q).Encode(), nil, func(text []byte) error {
		rows, err := csv.NewReader(bytes.NewReader(bytes.TrimPrefix(text, []byte("\ufeff")))).ReadAll()
		if err != nil || len(rows) == 0 {
			return errors.Join(errors.New("no table"), err)
		}
		var witnesses []record.Witness
		for _, row := range rows[1:] {
			cells := map[string]string{}
			for i, name := range rows[0] {
				cells[name] = row[i]
			}
			witnesses = append(witnesses, record.Witness{Session: cells["session"], Participant: cells["participant"], Affected: cells["affected"] == "true"})
		}
		e.View, err = record.WitnessView(e.Verdict.Digest, witnesses)
		return err
	})
	return w.note(e)
}

// issue has the cluster keep a verdict, and recall asks for it again.
func (w *Workload) issue(ctx context.Context, node string, r *room, q record.Question) *record.Event {
	e := r.event(record.Issue, node)
	w.call(ctx, e, ticketPatience, w.AgentKey, "/v1/rooms/"+r.id+"/issued?"+spanQuery(q).Encode(), struct{}{}, func(text []byte) error {
		var kept struct{ ID string }
		err := json.Unmarshal(text, &kept)
		e.Text, e.Hash = kept.ID, crc32.ChecksumIEEE(text)
		return err
	})
	if w.note(e).OK() {
		r.issued.add(e)
	}
	return e
}

func (w *Workload) recall(ctx context.Context, node string, r *room, id string) *record.Event {
	e := r.event(record.Recall, node)
	e.Text = id
	w.call(ctx, e, ticketPatience, w.AgentKey, "/v1/rooms/"+r.id+"/issued/"+id, nil, func(text []byte) error {
		e.Hash = crc32.ChecksumIEEE(text)
		return nil
	})
	return w.note(e)
}

var tokyo = time.FixedZone("JST", 9*3600)

// retoldInUTC has the answer to a free text name its span as the answer to the exact question does, so that the two can be compared word for word.
func retoldInUTC(answer []byte, q record.Question) []byte {
	words := func(zone *time.Location) []byte {
		return fmt.Appendf(nil, "We looked at %s to %s.", time.UnixMilli(q.From).In(zone).Format("Mon 2 Jan 15:04"), time.UnixMilli(q.To).In(zone).Format("15:04 MST"))
	}
	return bytes.ReplaceAll(answer, words(tokyo), words(time.UTC))
}

// freeText asks by name about a time at which the seat was in the room.
func (w *Workload) freeText(ctx context.Context, node string, r *room, seat int, at int64) *record.Event {
	const minute = 60_000
	e := r.event(record.Ticket, node)
	e.Text = fmt.Sprintf("%s, room %s, around %s", name(seat), r.id, time.UnixMilli(at).In(tokyo).Format("15:04"))
	e.Question = record.Question{Room: r.id, Participant: participant(seat), From: (at/minute - 2) * minute, To: (at/minute + 3) * minute}
	return w.verdict(ctx, e, "/v1/verdict?"+url.Values{"q": {e.Text}, "tz": {"Asia/Tokyo"}}.Encode())
}

// timeline widens the span to whole steps itself, so that the record says what was shown.
func (w *Workload) timeline(ctx context.Context, node string, r *room, q record.Question, step int64) *record.Event {
	q.From, q.To = q.From/step*step, (q.To+step-1)/step*step
	e := r.event(record.Timeline, node)
	e.Question, e.Step = q, step
	return w.view(ctx, e, fmt.Sprintf("/timeline?%s&step=%d&by=relay", spanQuery(q).Encode(), step))
}

func (w *Workload) moment(ctx context.Context, node string, r *room, second int64) *record.Event {
	e := r.event(record.Moment, node)
	e.Question, e.Step = record.Question{Room: r.id, From: second, To: second + 1000}, 1000
	return w.view(ctx, e, fmt.Sprint("/moment?at=", second))
}

func (w *Workload) person(ctx context.Context, node string, r *room, q record.Question) *record.Event {
	q.From, q.To = q.From/1000*1000, q.To/1000*1000
	e := r.event(record.Person, node)
	e.Question, e.Step = q, 1000
	return w.view(ctx, e, "/person?step=1000&"+spanQuery(q).Encode())
}

func (w *Workload) episodes(ctx context.Context, node string, r *room, q record.Question) *record.Event {
	e := r.event(record.Episodes, node)
	e.Question = record.Question{Room: r.id, From: q.From, To: q.To}
	return w.view(ctx, e, fmt.Sprintf("/episodes?from=%d&to=%d", q.From, q.To))
}

func (w *Workload) names(ctx context.Context, node string, r *room) *record.Event {
	e := r.event(record.Names, node)
	e.Question = record.Question{Room: r.id}
	return w.view(ctx, e, "/names")
}

// stays looks a founder up among all rooms, through every page. In a cluster of release 1.0.0, it lists the room's names.
func (w *Workload) stays(ctx context.Context, node string, r *room, seat int) *record.Event {
	if w.Upgrading.Load() {
		return w.names(ctx, node, r)
	}
	e, began := r.event(record.Stays, node), record.Now()
	e.Question = record.Question{Room: r.id, Participant: participant(seat), From: r.start + 1000, To: r.start + 2000}
	for query := (url.Values{"from": {fmt.Sprint(e.Question.From)}, "to": {fmt.Sprint(e.Question.To)}}); ; {
		var page struct {
			Sessions []struct {
				report.Session
				Room string
			}
			Next string
		}
		e.Status = 0
		w.call(ctx, e, ticketPatience, w.AgentKey, "/v1/people/"+participant(seat)+"/sessions?"+query.Encode(), nil, into(&page))
		for _, s := range page.Sessions {
			if s.Room == r.id {
				e.Sessions = append(e.Sessions, s.Session)
			}
		}
		query.Set("next", page.Next)
		if page.Next == "" {
			e.Start = began
			return w.note(e)
		}
	}
}

func (w *Workload) view(ctx context.Context, e *record.Event, route string) *record.Event {
	w.call(ctx, e, ticketPatience, w.AgentKey, "/v1/rooms/"+e.Room+route, nil, func(text []byte) (err error) {
		var mark struct {
			Watermark int64
			Gap       bool `json:"other_rooms_missing"`
		}
		e.View, err = record.ReadView(text)
		err = errors.Join(err, json.Unmarshal(text, &mark))
		e.Verdict.Watermark, e.Verdict.Gap = mark.Watermark, mark.Gap
		return err
	})
	return w.note(e)
}

// otherRoute draws a way to ask about a question's span that is no plain ticket.
func (w *Workload) otherRoute(ctx context.Context, r *room, q record.Question, rng *rand.Rand) asking {
	switch rng.IntN(15) {
	case 14:
		return func(node string) *record.Event { return w.stays(ctx, node, r, 1) }
	case 10:
		return func(node string) *record.Event { return w.person(ctx, node, r, q) }
	case 11:
		return func(node string) *record.Event { return w.episodes(ctx, node, r, q) }
	case 12:
		return func(node string) *record.Event { return w.names(ctx, node, r) }
	case 13:
		return func(node string) *record.Event { return w.witnessTable(ctx, node, r, q) }
	case 0:
		return func(node string) *record.Event { return w.allWitnesses(ctx, node, r, q) }
	case 1:
		if kept := r.issued.any(rng); kept != nil && rng.IntN(3) > 0 {
			return func(node string) *record.Event { return w.recall(ctx, node, r, kept.Text) }
		}
		return func(node string) *record.Event { return w.issue(ctx, node, r, q) }
	case 2, 3:
		seat, at := rng.IntN(askedSeats), min(q.From, r.registered)
		return func(node string) *record.Event { return w.freeText(ctx, node, r, seat, at) }
	case 4, 5:
		second := q.From + 1000*rng.Int64N((q.To-q.From)/1000)
		return func(node string) *record.Event { return w.moment(ctx, node, r, second) }
	}
	step := []int64{1000, 1000, 2000, 5000, 10_000, 30_000}[rng.IntN(6)]
	if step >= 10_000 { // as in the overview of an hour, which reads sums and not seconds
		q.From = q.To - 3600_000
	}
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
