package check

import (
	"cmp"
	"context"
	"fmt"
	"iter"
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

func (h *history) quietAt(r *room, e *record.Event) (quiet, bool) {
	q, still := quiet{e, 0, never}, !e.Verdict.Gap || e.Kind == record.Witnesses
	// What was acknowledged within lag before the question is still in flight.
	see := func(d delivery, at, lag int64) {
		switch {
		case e.Kind != record.Names && at >= e.Question.To+readsAfter+placeSlack:
		case d.acked < e.Start-lag:
			q.since = max(q.since, d.acked)
		default:
			still, q.until = still && !d.mayShow(e), min(q.until, d.acked)
		}
	}
	for _, each := range append(h.others(r), r) {
		lag := int64(0)
		if each != r {
			lag = lagOf(e)
			see(each.erasure, 0, lag)
		}
		for _, s := range each.sessions {
			see(s.delivery, s.joined, lag)
			see(s.nameErasure, 0, lag)
			for _, m := range s.reports {
				see(m.delivery, m.end, lag)
			}
			// Without the closing export, the time that the cluster chose for a joiner is unknown.
			still = still && (s.joined != 0 || !s.mustShow(e))
			if !still {
				return q, false
			}
		}
	}
	return q, still
}

// replayable reports whether this build's offline desk is an oracle for an answer.
func (c *checker) replayable(r *room, e *record.Event) bool {
	switch {
	case e.Kind == record.Ticket:
		return c.binaryOf(e) == c.Binary
	case e.Kind == record.Witnesses && r.fleet != "": // nothing says which of the other rooms were out of reach
		return false
	}
	// A timeline's episodes look further back than its span, at what may have expired.
	return e.Start > c.upgraded && (e.Kind == record.Names || !c.mayHaveExpired(e.Question.From-readsBefore, e))
}

// replays holds each quiet answer against the offline desk. That finds a stale answer even if a later one makes it good.
func (c *checker) replays() error {
	var rooms errgroup.Group
	var holding sync.Mutex
	rooms.SetLimit(4)
	for _, r := range c.rooms {
		rooms.Go(func() error {
			return c.everybody(r, func(e *record.Event, fault string) {
				holding.Lock()
				defer holding.Unlock()
				c.hold(SameAsOffline, fault == "", e, "%+v %s", e.Question, fault)
				c.Counts["counts of everybody held against a replay"]++
			})
		})
		rooms.Go(func() error {
			return c.replay(r, func(e *record.Event, fault string) {
				holding.Lock()
				defer holding.Unlock()
				promise := Timelines
				if e.Kind == record.Ticket || e.Kind == record.Witnesses {
					promise = UpToDate
				}
				c.hold(promise, fault == "", e, "%+v %s", e.Question, fault)
				c.Counts["answers held against a replay: "+string(e.Kind)]++
				if len(e.Verdict.Strangers) > 0 {
					c.Counts["answers held against a replay: tickets with other rooms as witnesses"]++
				}
				if e.View.Fields["observations"] != 0 {
					c.Counts[Observed]++
				}
				if len(r.sessions) > 1024 {
					c.Counts["answers held against a replay: on keynotes"]++
				}
			})
		})
	}
	return rooms.Wait()
}

// mostFaults end a room's replay. Each may have cost hundreds of choices of votes, and the run has failed anyway.
const mostFaults = 20

func (c *checker) replay(r *room, found func(e *record.Event, fault string)) error {
	var answers []quiet
	for _, e := range slices.Concat(r.tickets, r.views) {
		if q, ok := c.quietAt(r, e); ok && c.replayable(r, e) {
			answers = append(answers, q)
		}
	}
	// In this order, the fewest moments serve them all.
	slices.SortFunc(answers, func(a, b quiet) int { return cmp.Compare(a.until, b.until) })
	parsed := map[*made]*report.Report{}
	var oracle *oracle
	faults := 0
	for _, q := range answers {
		if oracle == nil || oracle.at <= q.since {
			var err error
			oracle, err = c.oracleAt(r, q.until, parsed)
			if err != nil {
				return err
			}
		}
		fault := oracle.faultOf(q.Event)
		if fault != "" && q.Verdict.Gap && c.gapExplains(r, q.Event) {
			fault = ""
		}
		found(q.Event, fault)
		if fault != "" {
			faults++
		}
		if faults == mostFaults {
			break
		}
	}
	return nil
}

// oracle is the offline desk on what had been acknowledged before a moment.
type oracle struct {
	at    int64
	room  *room
	rooms *offline.Rooms
	// poll gives the controls. Even a room that has its relays to itself reads one, if they look chronic.
	poll poll
	// answers has those that read no control.
	answers map[asked]record.View
}

func (h *history) oracleAt(r *room, at int64, parsed map[*made]*report.Report) (*oracle, error) {
	rooms := offline.New(offline.Options{PanelFrom: h.panelFrom})
	for _, each := range append(h.others(r), r) {
		if each != r && each.erasure.acked < at {
			continue
		}
		if err := each.addTo(rooms, at, parsed); err != nil {
			return nil, err
		}
	}
	return &oracle{at: at, room: r, rooms: rooms, poll: h.poll, answers: map[asked]record.View{}}, nil
}

// addTo adds what had been acknowledged before a moment.
func (r *room) addTo(rooms *offline.Rooms, at int64, parsed map[*made]*report.Report) error {
	for _, s := range r.sessions {
		if s.acked >= at || s.joined == 0 {
			continue
		}
		session := s.Session
		session.JoinedAt = s.joined
		if s.nameErasure.acked < at {
			session.Name = ""
		}
		if err := rooms.AddSession(r.id, &session); err != nil {
			return err
		}
		for _, m := range s.reports {
			if m.acked >= at {
				continue
			}
			if parsed[m] == nil {
				whole, err := report.ParseJSON(m.text)
				if err != nil {
					return err
				}
				parsed[m] = &whole
			}
			if err := rooms.AddReport(r.id, s.ID, parsed[m]); err != nil {
				return err
			}
		}
	}
	return nil
}

// faultOf says how an answer differs from the oracle's, if it does.
func (o *oracle) faultOf(e *record.Event) (fault string) {
	for want, err := range o.views(e, sightOf(o.room, e)) {
		if err != nil {
			return fmt.Sprint("is answered, and offline it is not: ", err)
		}
		differing := differences(e, want)
		if differing == nil {
			return ""
		}
		how := fmt.Sprintf("%s differs from the answer on what had been acknowledged, in %v", e.Verdict.Status, differing)
		if slices.Contains(differing, "episodes") {
			how += fmt.Sprintf(": it has %v, and that %v", e.View.Episodes, want.Episodes)
		}
		fault = cmp.Or(fault, how)
	}
	return fault
}

// views yields the oracle's answer to a call. There are several only if it reads a control, some of whose votes are in doubt.
func (o *oracle) views(e *record.Event, sight sight) iter.Seq2[record.View, error] {
	key := asked{e.Kind, e.Question, e.Step, e.All}
	return func(yield func(record.View, error) bool) {
		if view, known := o.answers[key]; known {
			yield(view, nil)
			return
		}
		for choice := range choices(e) {
			around := &surrounded{Rooms: o.rooms, poll: o.poll, sight: sight, choice: choice}
			view, err := key.view(around.service())
			if err == nil && !around.read {
				o.answers[key] = view
			}
			if !yield(view, err) || !around.chose {
				return
			}
		}
	}
}

// differences names the fields in which an answer differs from the one that is wanted.
func differences(e *record.Event, want record.View) (differing []string) {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(slices.Collect(maps.Keys(want.Fields)), slices.Collect(maps.Keys(e.View.Fields)))))) {
		// A provisional verdict's reply says that it is, and offline no verdict is.
		if e.View.Fields[name] != want.Fields[name] && (name != "reply" || e.Verdict.Status != "provisional") {
			differing = append(differing, name)
		}
	}
	return differing
}

// asked is all that an answer depends on, beside the room's sessions and reports.
type asked struct {
	kind record.Kind
	record.Question
	step int64
	all  bool
}

func (a asked) view(service *query.Service) (record.View, error) {
	answer, err := a.answer(service)
	if err != nil {
		return record.View{}, err
	}
	text, err := json.Marshal(answer)
	if err != nil {
		return record.View{}, err
	}
	if a.kind != record.Witnesses {
		return record.ReadView(text)
	}
	var v struct {
		Digest    string           `json:"digest"`
		Witnesses []record.Witness `json:"witnesses"`
	}
	if err := json.Unmarshal(text, &v); err != nil {
		return record.View{}, err
	}
	return record.WitnessView(v.Digest, v.Witnesses)
}

func (a asked) answer(service *query.Service) (any, error) {
	ctx, span := context.Background(), clock.Span{From: a.From, To: a.To}
	switch a.kind {
	case record.Timeline:
		return service.Timeline(ctx, a.Room, query.View{Span: span, Step: a.step, Participant: a.Participant, ByRelay: true})
	case record.Moment:
		return service.Moment(ctx, a.Room, a.From)
	case record.Person:
		return service.Person(ctx, a.Room, query.View{Span: span, Step: a.step, Participant: a.Participant})
	case record.Episodes:
		return service.Episodes(ctx, a.Room, span)
	case record.Names:
		return service.Names(ctx, a.Room)
	}
	return service.Verdict(ctx, a.Room, a.Participant, span, query.Options{AllWitnesses: a.all || a.kind == record.Witnesses})
}
