package check

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"

	"example.com/freezeframe/report"
	"example.com/freezeframe/test/faults/record"
)

const never = math.MaxInt64

// delivery is when something was first sent, and first acknowledged. The cluster
// must have it in whatever is asked after acked, and cannot in what is answered before sent.
type delivery struct{ sent, acked int64 }

func undelivered() delivery { return delivery{never, never} }

func (d *delivery) note(e *record.Event) {
	d.sent = min(d.sent, e.Start)
	if e.OK() {
		d.acked = min(d.acked, e.End)
	}
}

func (d delivery) mustShow(e *record.Event) bool { return d.acked < e.Start }
func (d delivery) mayShow(e *record.Event) bool  { return d.sent <= e.End }

type made struct {
	delivery
	mark
	seq, end int64
	text     json.RawMessage
	hash     uint32
	late     bool // by the closing export
	unowed   bool
	// loose says that it has no time exchange, so that its neighbours place it.
	loose bool
}

type session struct {
	delivery
	report.Session // as first registered
	// founder says that it was in the room's first registration, before any watermark.
	founder bool
	left    delivery
	leftAt  int64
	// nameErasure is that of its participant's name.
	nameErasure delivery
	// nameErasureOver is when an attempt at that first succeeded or got 404, and 0 before.
	nameErasureOver int64
	reports         []*made // by seq
	// refused are the times in which it was turned away for overload, and stranded those in which its edge could reach no node.
	refused, stranded refusals
	// late and joined are by the closing export.
	late   bool
	joined int64
}

func (s *session) find(seq int64) (int, bool) {
	return slices.BinarySearchFunc(s.reports, seq, func(m *made, seq int64) int { return int(m.seq - seq) })
}

func (s *session) report(seq int64) *made {
	if i, ok := s.find(seq); ok {
		return s.reports[i]
	}
	return nil
}

type room struct {
	// key sets the lives of an id apart.
	id, key string
	// fleet is the relay that it shares with other rooms, if any.
	fleet    string
	sessions map[string]*session
	// The calls that succeeded, in the order in which they were recorded.
	posts, tickets, views, exports, evidence, stays, issued []*record.Event
	erasure                                                 delivery
	// audited says that the room was exported after all was delivered.
	audited bool
}

// history is a record, sorted by what it is about.
type history struct {
	events                         []*record.Event
	lateness, retention, keepLocal int64
	// panelFrom is as in the Options.
	panelFrom int
	// rooms has one for each life of an id.
	rooms  map[string]*room
	fleets map[string][]*room
	poll   poll
	faults []*record.Event
	// upgraded is when the last process of an earlier release was surely gone, if there was one.
	// Incidents from before ownIncidentsFrom may have been judged by that release's rules.
	upgraded, ownIncidentsFrom int64
	// absences are the faults and steps in which one process alone was away.
	absences           []*record.Event
	outages, overloads []span
}

func roomKey(e *record.Event) string { return fmt.Sprint(e.Room, " ", e.Life) }

func index(events []*record.Event) (*history, error) {
	h := &history{events: events, lateness: events[0].Run.Lateness, retention: events[0].Run.Retention, rooms: map[string]*room{}, outages: findOutages(events), overloads: findOverloads(events)}
	h.fleets, h.keepLocal = map[string][]*room{}, events[0].Run.KeepLocal
	if at := slices.IndexFunc(events, func(e *record.Event) bool { return e.Kind == record.Fault && e.Fault.Name == "upgrade" }); at >= 0 {
		h.upgraded = events[at].End
		if events[at].Fault.Incidents {
			h.ownIncidentsFrom = h.upgraded
		}
	}
	drained, cuts := false, slices.DeleteFunc(slices.Clone(events), func(e *record.Event) bool { return !e.Fault.EdgeCut })
	known := layouts{}
	for _, e := range events {
		r := h.rooms[roomKey(e)]
		if e.Fault.Alone != "" {
			h.absences = append(h.absences, e)
		}
		switch e.Kind {
		case record.Drained:
			drained = true
		case record.Fault:
			h.faults = append(h.faults, e)
		case record.Register:
			h.register(e)
		case record.Made:
			m := &made{delivery: undelivered(), end: e.End, text: e.Report, unowed: e.Unowed}
			parsed, err := report.ParseJSON(e.Report)
			if err != nil {
				return nil, err
			}
			m.hash, err = record.Hash(e.Report)
			if err != nil {
				return nil, err
			}
			m.mark, err = known.markOf(&parsed)
			if err != nil {
				return nil, err
			}
			m.seq, m.loose = parsed.Seq, len(parsed.Clock) == 0
			s := r.sessions[e.Session]
			at, _ := s.find(m.seq)
			s.reports = slices.Insert(s.reports, at, m)
		case record.Post, record.Stream:
			for _, seq := range e.Seqs {
				r.sessions[e.Session].report(seq).note(e)
			}
			if overloadRefusal(e) {
				r.sessions[e.Session].refused.note(e.End)
			}
			for _, cut := range cuts {
				if !e.OK() && e.Node == cut.Fault.Alone && e.Start >= cut.Start && e.End <= cut.Fault.Until {
					r.sessions[e.Session].stranded.note(e.Start)
					r.sessions[e.Session].stranded.note(e.End)
				}
			}
			if e.Kind == record.Post && e.OK() {
				r.posts = append(r.posts, e)
			}
		case record.Ticket:
			if e.OK() {
				r.tickets = append(r.tickets, e)
			}
		case record.Stays:
			if e.OK() {
				r.stays = append(r.stays, e)
			}
		case record.Evidence:
			if e.OK() {
				r.evidence = append(r.evidence, e)
			}
		case record.Timeline, record.Moment, record.Person, record.Episodes, record.Names, record.Witnesses:
			if e.OK() {
				r.views = append(r.views, e)
			}
		case record.Issue, record.Recall:
			if e.OK() {
				r.issued = append(r.issued, e)
			}
		case record.Erase:
			r.noteErasure(e)
		case record.Export:
			if e.OK() {
				r.exports = append(r.exports, e)
			}
			if e.OK() && drained && !r.audited && !e.Restored {
				r.audit(e)
			}
		}
	}
	return h, h.takePoll()
}

func (h *history) register(e *record.Event) {
	r, first := h.rooms[roomKey(e)], false
	if r == nil {
		r, first = &room{id: e.Room, key: roomKey(e), sessions: map[string]*session{}, erasure: undelivered()}, true
		h.rooms[roomKey(e)] = r
		r.fleet = e.Fleet
		if r.fleet != "" {
			h.fleets[r.fleet] = append(h.fleets[r.fleet], r)
		}
	}
	for _, given := range e.Sessions {
		s := r.sessions[given.ID]
		if s == nil {
			s = &session{delivery: undelivered(), left: undelivered(), nameErasure: undelivered(), Session: given, founder: first, joined: given.JoinedAt}
			r.sessions[given.ID], s.nameErasure = s, h.erasedBefore(e, given)
		}
		s.note(e)
		if given.LeftAt != 0 {
			s.leftAt = given.LeftAt
			s.left.note(e)
		}
	}
}

// erasedBefore returns the erasure of a session's name in the erased room that had the id before. It holds when that very session is loaded again.
// One that was made in an upgrade may or may not.
func (h *history) erasedBefore(e *record.Event, given report.Session) delivery {
	before := h.rooms[roomKey(&record.Event{Room: e.Room, Life: e.Life - 1})]
	if before == nil || before.sessions[given.ID] == nil || before.sessions[given.ID].Session != given {
		return undelivered()
	}
	erasure := before.sessions[given.ID].nameErasure
	if erasure.sent < h.upgraded {
		erasure.acked = never
	}
	return erasure
}

// audit takes from the closing export the two things that only the cluster knows: what was late, and when "now" was.
func (r *room) audit(e *record.Event) {
	r.audited = true
	for _, got := range e.Sessions {
		if s := r.sessions[got.ID]; s != nil && s.joined == 0 {
			s.joined = got.JoinedAt
		}
	}
	for _, line := range e.Lines {
		if s := r.sessions[line.Session]; s != nil && line.Seq == record.NoSeq {
			s.late = line.Late
		} else if s != nil && s.report(line.Seq) != nil {
			s.report(line.Seq).late = line.Late
		}
	}
}
