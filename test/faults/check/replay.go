package check

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/report"
	"example.com/freezeframe/test/faults/record"
)

// quiet is an answer during which nothing that it reads was in flight. It must be the one on all that
// was acknowledged before a moment, and any moment after since and up to until gives the same reports.
type quiet struct {
	*record.Event
	since, until int64
}

func (r *room) quietAt(e *record.Event) (quiet, bool) {
	q, still := quiet{e, 0, never}, true
	see := func(d delivery, at int64) {
		switch {
		case at >= e.Question.To+readsAfter+placeSlack:
		case d.mustShow(e):
			q.since = max(q.since, d.acked)
		default:
			still, q.until = still && !d.mayShow(e), min(q.until, d.acked)
		}
	}
	for _, s := range r.sessions {
		see(s.delivery, s.joined)
		see(s.nameErasure, 0)
		for _, m := range s.reports {
			see(m.delivery, m.end)
		}
		// Without the closing export, the time that the cluster chose for a joiner is unknown.
		if still = still && (s.joined != 0 || !s.mustShow(e)); !still {
			break
		}
	}
	return q, still
}

// replays holds each quiet answer against the offline desk. That finds a stale answer even if a later one makes it good.
func (c *checker) replays() error {
	var rooms errgroup.Group
	var holding sync.Mutex
	rooms.SetLimit(4)
	for _, r := range c.rooms {
		rooms.Go(func() error {
			return c.replay(r, func(e *record.Event, fault string) {
				holding.Lock()
				defer holding.Unlock()
				promise := Timelines
				if e.Kind == record.Ticket {
					promise = UpToDate
				}
				c.hold(promise, fault == "", e, "%+v %s", e.Question, fault)
				if len(r.sessions) > 1024 {
					c.Counts["answers on keynotes that were held against a replay"]++
				}
			})
		})
	}
	return rooms.Wait()
}

func (h *history) replay(r *room, found func(e *record.Event, fault string)) error {
	var answers []quiet
	for _, e := range slices.Concat(r.tickets, r.views) {
		// A timeline's episodes look further back than its span, at what may have expired.
		if q, ok := r.quietAt(e); ok && (e.Kind == record.Ticket || !h.mayHaveExpired(e.Question.From-readsBefore, e)) {
			answers = append(answers, q)
		}
	}
	// In this order, the fewest moments serve them all.
	slices.SortFunc(answers, func(a, b quiet) int { return cmp.Compare(a.until, b.until) })
	parsed := map[*made]*report.Report{}
	var oracle *oracle
	for _, q := range answers {
		if oracle == nil || oracle.at <= q.since {
			var err error
			if oracle, err = r.oracleAt(q.until, parsed); err != nil {
				return err
			}
		}
		found(q.Event, oracle.faultOf(q.Event))
	}
	return nil
}

// oracle is the offline desk on what had been acknowledged before a moment.
type oracle struct {
	at      int64
	desk    *query.Desk
	answers map[asked]record.View
}

func (r *room) oracleAt(at int64, parsed map[*made]*report.Report) (*oracle, error) {
	rooms := offline.New(offline.Options{})
	for _, s := range r.sessions {
		if s.acked >= at || s.joined == 0 {
			continue
		}
		session := s.Session
		if session.JoinedAt = s.joined; s.nameErasure.acked < at {
			session.Name = ""
		}
		if err := rooms.AddSession(r.id, &session); err != nil {
			return nil, err
		}
		for _, m := range s.reports {
			if m.acked >= at {
				continue
			}
			if parsed[m] == nil {
				whole, err := report.ParseJSON(m.text)
				if err != nil {
					return nil, err
				}
				parsed[m] = &whole
			}
			if err := rooms.AddReport(r.id, s.ID, parsed[m]); err != nil {
				return nil, err
			}
		}
	}
	return &oracle{at, rooms.Desk(), map[asked]record.View{}}, nil
}

// faultOf says how an answer differs from the oracle's, if it does.
func (o *oracle) faultOf(e *record.Event) string {
	key := asked{e.Kind, e.Question, e.Step, e.All}
	want, known := o.answers[key]
	if !known {
		answer, err := o.answer(key)
		var text []byte
		if err == nil {
			text, err = json.Marshal(answer)
		}
		if err == nil {
			want, err = record.ReadView(text)
		}
		if err != nil {
			return fmt.Sprint("is answered, and offline it is not: ", err)
		}
		o.answers[key] = want
	}
	if maps.Equal(e.View.Fields, want.Fields) {
		return ""
	}
	differing := slices.DeleteFunc(slices.Sorted(maps.Keys(want.Fields)), func(name string) bool { return e.View.Fields[name] == want.Fields[name] })
	return fmt.Sprintf("%s differs from the answer on what had been acknowledged, in %v", e.Verdict.Status, differing)
}

// asked is all that an answer depends on, beside the room's sessions and reports.
type asked struct {
	kind record.Kind
	record.Question
	step int64
	all  bool
}

func (o *oracle) answer(a asked) (any, error) {
	ctx, span := context.Background(), clock.Span{From: a.From, To: a.To}
	switch a.kind {
	case record.Timeline:
		return o.desk.Timeline(ctx, a.Room, query.View{Span: span, Step: a.step, Participant: a.Participant, ByRelay: true})
	case record.Moment:
		return o.desk.Moment(ctx, a.Room, a.From)
	}
	return o.desk.Verdict(ctx, a.Room, a.Participant, span, query.Options{AllWitnesses: a.all})
}
