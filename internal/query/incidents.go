package query

import (
	"context"
	"slices"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/panics"
)

// All in ms.
const (
	// relayBaseline is read before a relay's slice, to tell a failure that starts in it from one that goes on.
	relayBaseline = 60_000
	// reportsLag is how long most reports take to come. A later second has too few to judge.
	reportsLag = 2000
)

// Incidents is where judged incidents are. A Rooms that is not also an Incidents links no verdict to one.
type Incidents interface {
	// IncidentsAt returns a subject's incidents that overlap a span, and maybe others. They may be a few seconds out of date.
	IncidentsAt(ctx context.Context, subject incident.Subject, span clock.Span) ([]incident.Incident, error)
}

// link names the incident that a verdict agrees with. It fails no ticket.
func (d *Service) link(ctx context.Context, room string, v *verdict.Verdict) {
	subject := incident.Subject{Room: room}
	switch {
	case d.incidents == nil:
		return
	case v.Side == verdict.Relay:
		subject = incident.Subject{Relay: v.Culprit}
	case v.Side != verdict.Sender || v.Affected < incident.LeastHit-1: // it may leave out the one who asks
		return
	}
	if found, err := d.incidents.IncidentsAt(ctx, subject, clock.Span{From: v.Start, To: v.End}); err == nil {
		v.Incident = incident.Behind(v, found)
	}
}

// Judgement is a case's incidents as the reports now stand.
type Judgement struct {
	Incidents []incident.Incident
	// Closed says that the watermarks have passed all that was read.
	Closed bool
}

// JudgeCase works out a case's incidents. Unless it may close, it starts no relay's watermark.
func (d *Service) JudgeCase(ctx context.Context, c incident.Case, mayClose bool) (j Judgement, err error) {
	defer panics.Panic("an incident", &err)
	var status verdict.Status
	judge := d.judgeSenders
	if c.Room == "" {
		judge = d.judgeRelay
	}
	for span := c.Span(); ; span.To += span.Length() {
		if j.Incidents, status, err = judge(ctx, c, span, mayClose); err != nil {
			return j, err
		}
		// Both judges read further than this, so an incident that ends before it has really ended.
		goesOn := func(i incident.Incident) bool { return i.End > span.To+incident.LullMs }
		if span.Length() >= incident.LongestMs || !slices.ContainsFunc(j.Incidents, goesOn) {
			break
		}
	}
	j.Closed = status != verdict.Provisional
	for at := range j.Incidents {
		i := &j.Incidents[at]
		if i.Status = status; !j.Closed && i.End+incident.LullMs+reportsLag > d.now().UnixMilli() {
			i.Through, i.End = i.End, 0
		}
	}
	return j, nil
}

func (d *Service) judgeRelay(ctx context.Context, c incident.Case, span clock.Span, mayClose bool) ([]incident.Incident, verdict.Status, error) {
	reads := span.Widen(relayBaseline, 2*incident.LullMs)
	want, until := relayvote.Want{Relay: c.Relay, Seconds: relayvote.SecondsOver(reads), Named: true}, reads.To+relayvote.GuardMs
	votes, err := d.wholeVotes(ctx, &VotesQuestion{Wants: []relayvote.Want{want}, Until: until, Passive: !mayClose})
	if err != nil {
		return nil, "", err
	}
	if err := checkExpiry(votes.Expired, reads); err != nil {
		return nil, "", err
	}
	evidence := votes.Evidence[0]
	count := func(leaveOut func(relayvote.Tally) bool) *relayvote.Table {
		return relayvote.Count(slices.DeleteFunc(slices.Clone(evidence.Tallies), leaveOut), want.Seconds)
	}
	status := verdict.Final
	if evidence.Watermark < until {
		status, want.Seconds.Next = verdict.Provisional, min(want.Seconds.Next, (d.now().UnixMilli()-reportsLag)/1000)
	}
	table := count(func(t relayvote.Tally) bool { return t.Erased })
	incidents := incident.OfRelay(c, table)
	changed := func(t relayvote.Tally) bool { return t.Late || t.Erased }
	if status == verdict.Final && len(incidents) > 0 && slices.ContainsFunc(evidence.Tallies, changed) {
		if !slices.Equal(incidents, incident.OfRelay(c, count(func(t relayvote.Tally) bool { return t.Late }))) {
			status = verdict.Revised
		}
	}
	for _, id := range incident.LoneRooms(c, table) {
		room, named := evidence.Names[id]
		if !named {
			continue // an export has only its counts
		}
		found, own, err := d.judgeRoom(ctx, incident.Case{Subject: incident.Subject{Room: room}, Slice: c.Slice}, span, mayClose, func(i *incident.Incident) bool {
			return i.Side == verdict.Relay && i.Culprit == c.Relay
		})
		if err != nil && !apierr.Is(err, apierr.UnknownRoom) {
			return nil, "", err
		}
		if own == verdict.Provisional || own == verdict.Revised && status == verdict.Final {
			status = own
		}
		for _, i := range found {
			if !slices.ContainsFunc(incidents, func(o incident.Incident) bool {
				return o.Span().Widen(incident.LullMs, incident.LullMs).Overlaps(i.Span())
			}) {
				incidents = append(incidents, i)
			}
		}
	}
	return incidents, status, nil
}

func (d *Service) judgeSenders(ctx context.Context, c incident.Case, span clock.Span, mayClose bool) ([]incident.Incident, verdict.Status, error) {
	return d.judgeRoom(ctx, c, span, mayClose, func(i *incident.Incident) bool { return i.Side == verdict.Sender })
}

// judgeRoom returns those of a room's shared episodes that are wanted as incidents.
func (d *Service) judgeRoom(
	ctx context.Context, c incident.Case, span clock.Span, mayClose bool, wanted func(*incident.Incident) bool,
) ([]incident.Incident, verdict.Status, error) {
	room, err := d.openBounded(ctx, c.Room)
	if err != nil {
		return nil, "", err
	}
	// The rules leave out an episode that only touches their span, as one does that starts at the slice's very end.
	h := &hearing{subject: &subject{room: room, id: c.Room, span: span.Widen(incident.LullMs+1000, incident.LullMs)}, first: new(opening), lenient: true}
	if h.first.Answer, err = room.Ask(ctx, &scan.Question{Late: new(h.reads())}); err != nil {
		return nil, "", err
	}
	h.others = d.othersOf(ctx, h)
	h.others.passive = !mayClose
	episodes, err := rules.SharedEpisodesAmong(h.others, rounds(func(q *scan.Question) (*scan.Answer, error) { return h.ask(ctx, q) }), h.span)
	if err != nil {
		return nil, "", err
	}
	incidents := slices.DeleteFunc(incident.OfRoom(c, episodes), func(i incident.Incident) bool { return !wanted(&i) })
	switch {
	case h.others.gap != nil:
		return nil, "", h.others.gap
	case !h.others.final():
		return incidents, verdict.Provisional, nil
	case h.first.Late > 0:
		return incidents, verdict.Revised, nil
	}
	return incidents, verdict.Final, nil
}
