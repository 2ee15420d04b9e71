package query

import (
	"context"
	"slices"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/relaysign"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/report"
)

const (
	// Of the witnesses whom a ticket lists for a sender's fault, the reports of readWitnesses who were hit are read for signs of it.
	readWitnesses = 24
	// bookedAfter a fault's end, in ms, its freezes have been booked.
	bookedAfter = 10_000
	// saidOffWithin is a little more than a shard allows, so that no silence counts here which a shard passed over.
	saidOffWithin = relaysign.SaidOffMs + report.DefaultDur
)

// hearSlice opens a room for the judging of a span.
func (q *inquest) hearSlice(ctx context.Context, id string, span clock.Span) (*hearing, error) {
	room, err := q.openBounded(ctx, id)
	if err != nil {
		return nil, err
	}
	h := &hearing{subject: &subject{room: room, id: id, span: span}, first: new(opening), lenient: true}
	h.first.Answer, err = room.Ask(ctx, &scan.Question{Late: new(h.reads())})
	if err != nil {
		return nil, err
	}
	h.others = q.othersOf(ctx, h)
	h.others.passive, h.others.incident = !q.mayClose, true
	return h, nil
}

// restOn notes all that a hearing has read.
func (q *inquest) restOn(h *hearing) {
	status := h.others.status()
	if status == verdict.Final && h.first.Late > 0 {
		status = verdict.Revised
	}
	q.rest(incident.Evidence{Subject: incident.Subject{Room: h.id}, Span: h.reads()}, status)
	q.restOnOthers(h.others, status)
}

func (q *inquest) restOnOthers(o *others, status verdict.Status) {
	for want := range o.read {
		subject := incident.Subject{Relay: want.Relay}
		if want.Relay == relayvote.AllRelays {
			subject = incident.Totals
		}
		q.rest(incident.Evidence{Subject: subject, Span: want.Seconds.Span()}, status)
	}
}

// sharedIn returns the shared episodes in and around a room's slice, and the parts of the room and the span on which they were judged.
func (q *inquest) sharedIn(ctx context.Context, c incident.Case) ([]verdict.Shared, []rules.Room, clock.Span, error) {
	// The rules leave out an episode that only touches their span, as one does that starts at the slice's very end.
	h, err := q.hearSlice(ctx, c.Room, c.Span().Widen(incident.LullMs+1000, incident.LullMs))
	if err != nil {
		return nil, nil, clock.Span{}, err
	}
	parts, err := q.hearWholeOrInParts(ctx, h)
	if err != nil {
		return nil, nil, clock.Span{}, err
	}
	if h.others.gap != nil {
		return nil, nil, clock.Span{}, h.others.gap
	}
	q.restOn(h)
	heard := parts.testimonies
	for i := range heard {
		if c == q.of && heard[i].Side == verdict.Sender {
			q.noteHit(heard[i].Culprit, heard[i].Witnesses)
		}
	}
	found := rules.FaultsIn(heard)
	return found.Proven(), parts.rooms, h.span, nil
}

// roomParts returns those of the faults in a room's slice that are wanted.
func (q *inquest) roomParts(ctx context.Context, c incident.Case, wanted func(incident.Incident) bool) (incident.Parts, error) {
	episodes, rooms, span, err := q.sharedIn(ctx, c)
	if err != nil {
		return nil, err
	}
	unwanted := func(i incident.Incident) bool { return !wanted(i) }
	parts := slices.DeleteFunc(incident.RoomParts(c, episodes), unwanted)
	if c == q.of && len(parts) == 0 {
		return nil, nil // a sequel starts no incident
	}
	var lost []verdict.Shared
	for _, room := range rooms {
		there, err := rules.LostThrough(room, span, c.Span().From)
		if err := q.forgive(err); err != nil {
			return nil, err
		}
		lost = append(lost, there...)
	}
	return append(parts, slices.DeleteFunc(incident.Sequels(c, lost, episodes), unwanted)...), nil
}

func (q *inquest) noteHit(sender string, witnesses []verdict.Witness) {
	for _, w := range witnesses {
		if w.Affected && !w.OtherRoom && len(q.hit[sender]) < readWitnesses && !slices.Contains(q.hit[sender], w) {
			q.hit[sender] = append(q.hit[sender], w)
		}
	}
}

// shownByWitnesses reports whether the witnesses of a sender's fault, or else the sender, have the signs by which a shard finds its slice suspect.
// A slice is judged for other reasons too, and must not have an incident that only those would bring to light.
func (q *inquest) shownByWitnesses(ctx context.Context, i *incident.Incident) (bool, error) {
	if i.Side != verdict.Sender {
		return true, nil
	}
	// A report's harm reaches back only so far.
	span := clock.Span{From: q.of.Span().From, To: min(max(i.End, q.of.Span().To), q.of.Span().To+relaysign.LongestHarmMs)}
	h, err := q.hearSlice(ctx, i.Room, span)
	if err != nil {
		return false, err
	}
	question := &scan.Question{Accounts: &scan.AccountsQuestion{Ends: span.Widen(incident.LullMs, bookedAfter)}, Sessions: map[string][]string{}}
	for _, w := range q.hit[i.Culprit] {
		if question.Sessions[w.Participant] == nil {
			question.Accounts.Participants = append(question.Accounts.Participants, w.Participant)
		}
		question.Sessions[w.Participant] = append(question.Sessions[w.Participant], w.Session)
	}
	witnesses, err := readableAccounts(ctx, h.room, question)
	if err != nil {
		return false, err
	}
	q.restOn(h)
	if q.showing(witnesses, harmSeconds) >= incident.LeastHit {
		return true, nil
	}
	ends := question.Accounts.Ends.Widen(saidOffWithin, saidOffWithin).Intersect(h.reads())
	own, err := readableAccounts(ctx, h.room, &scan.Question{Accounts: &scan.AccountsQuestion{Participants: []string{i.Culprit}, Ends: ends}})
	if err != nil {
		return false, err
	}
	return q.showing(own, strainSeconds) > 0 || q.showing(witnesses, vanishedSeconds(i.Culprit, own)) >= incident.LeastHit, nil
}

// showing counts the sessions that have a sign for which the case's slice is noted.
func (q *inquest) showing(accounts scan.Accounts, reach func(*report.Layout, *report.Row) int64) (sessions int) {
	for i := range accounts {
		if slices.ContainsFunc(accounts[i].Rows, func(r account.Row) bool { return showsNear(q.of.Slice, r, reach) }) {
			sessions++
		}
	}
	return sessions
}

// vanishedSeconds gives the reach of a report in which a sender fell silent, by whose own accounts no shard can have passed over it.
func vanishedSeconds(sender string, own scan.Accounts) func(*report.Layout, *report.Row) int64 {
	return func(layout *report.Layout, row *report.Row) int64 {
		near := clock.Instant(clock.StampOf(&row.Head).Own.End).Widen(saidOffWithin, saidOffWithin)
		off := func(t *report.Received) bool {
			return t.From != sender || slices.ContainsFunc(own, func(a scan.Packed) bool {
				return slices.ContainsFunc(a.Rows, func(r account.Row) bool { return near.Contains(r.At.End) && relaysign.SaysOff(r.Layout, t.Track) })
			})
		}
		if relaysign.Vanished(layout, row, off) {
			return 1
		}
		return 0
	}
}

func harmSeconds(layout *report.Layout, row *report.Row) int64 {
	if !relaysign.Votes(layout) {
		return 0
	}
	_, harm := relaysign.Of(layout, row)
	return int64(harm.Seconds)
}

func strainSeconds(layout *report.Layout, row *report.Row) int64 {
	if relaysign.Strained(layout, row) {
		return 1
	}
	return 0
}

// showsNear reports whether a report has a sign, of as many seconds as reach says, for which a slice is noted.
func showsNear(slice int64, r account.Row, reach func(*report.Layout, *report.Row) int64) bool {
	var row report.Row
	if row.Decode(r.Bytes, r.Layout.Columns) != nil {
		return false
	}
	seconds, second := reach(r.Layout, &row), relaysign.Second(new(clock.StampOf(&row.Head)))
	first, last := incident.SlicesNear(second+1-seconds, second)
	return seconds > 0 && first <= slice && slice <= last
}
