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
func (d *Desk) link(ctx context.Context, room string, v *verdict.Verdict) {
	var subjects []incident.Subject
	if v.Side == verdict.Relay {
		subjects = append(subjects, incident.Subject{Relay: v.Culprit})
	}
	if (v.Side == verdict.Relay || v.Side == verdict.Sender) && v.Affected >= incident.LeastHit-1 {
		subjects = append(subjects, incident.Subject{Room: room})
	}
	for _, subject := range subjects {
		if d.incidents == nil || v.Incident != "" {
			return
		}
		if found, err := d.incidents.IncidentsAt(ctx, subject, clock.Span{From: v.Start, To: v.End}); err == nil {
			v.Incident = incident.Behind(v, found)
		}
	}
}

// Judgement is a case's incidents as the reports now stand.
type Judgement struct {
	Incidents []incident.Incident
	// Closed says that the watermarks have passed all that was read.
	Closed bool
}

// JudgeCase works out a case's incidents. Unless it may close, it starts no relay's watermark.
func (d *Desk) JudgeCase(ctx context.Context, c incident.Case, mayClose bool) (j Judgement, err error) {
	defer panics.Panic("an incident", &err)
	judge, status := d.judgeRoom, verdict.Provisional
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
			i.End = 0
		}
	}
	return j, nil
}

func (d *Desk) judgeRelay(ctx context.Context, c incident.Case, span clock.Span, mayClose bool) ([]incident.Incident, verdict.Status, error) {
	reads := span.Widen(relayBaseline, 2*incident.LullMs)
	want, until := relayvote.Want{Relay: c.Relay, Seconds: relayvote.SecondsOver(reads)}, reads.To+relayvote.GuardMs
	votes, err := d.wholeVotes(ctx, &VotesQuestion{Wants: []relayvote.Want{want}, Until: until, Passive: !mayClose})
	if err != nil {
		return nil, "", err
	}
	if err := checkExpiry(votes.Expired, reads); err != nil {
		return nil, "", err
	}
	evidence := votes.Evidence[0]
	judge := func(leaveOut func(relayvote.Tally) bool) []incident.Incident {
		return incident.OfRelay(c, relayvote.Count(slices.DeleteFunc(slices.Clone(evidence.Tallies), leaveOut), want.Seconds))
	}
	status := verdict.Final
	if evidence.Watermark < until {
		status, want.Seconds.Next = verdict.Provisional, min(want.Seconds.Next, (d.now().UnixMilli()-reportsLag)/1000)
	}
	incidents := judge(func(t relayvote.Tally) bool { return t.Erased })
	changed := func(t relayvote.Tally) bool { return t.Late || t.Erased }
	if status == verdict.Final && len(incidents) > 0 && slices.ContainsFunc(evidence.Tallies, changed) {
		if !slices.Equal(incidents, judge(func(t relayvote.Tally) bool { return t.Late })) {
			status = verdict.Revised
		}
	}
	return incidents, status, nil
}

func (d *Desk) judgeRoom(ctx context.Context, c incident.Case, span clock.Span, mayClose bool) ([]incident.Incident, verdict.Status, error) {
	room, err := d.rooms.Open(ctx, c.Room)
	if err != nil {
		return nil, "", err
	}
	h := &hearing{subject: &subject{room: room, id: c.Room, span: span.Widen(incident.LullMs+1000, 0)}, first: new(opening), lenient: true}
	if h.first.Answer, err = room.Ask(ctx, &scan.Question{Late: new(h.reads())}); err != nil {
		return nil, "", err
	}
	h.others = d.othersOf(ctx, h)
	h.others.passive = !mayClose
	episodes, err := rules.SharedEpisodesAmong(h.others, rounds(func(q *scan.Question) (*scan.Answer, error) { return h.ask(ctx, q) }), h.span)
	if err != nil {
		return nil, "", err
	}
	incidents, err := h.others.withoutSharedRelays(incident.OfRoom(c, episodes))
	switch {
	case err != nil:
		return nil, "", err
	case h.others.gap != nil:
		return nil, "", h.others.gap
	case !h.others.final():
		return incidents, verdict.Provisional, nil
	case h.first.Late > 0:
		return incidents, verdict.Revised, nil
	}
	return incidents, verdict.Final, nil
}

// withoutSharedRelays keeps a room's own finding against a relay only if the relay has too few rooms to be judged by their votes,
// as one that serves only a keynote has. Otherwise the relay's own case says whether it failed.
func (o *others) withoutSharedRelays(incidents []incident.Incident) (kept []incident.Incident, _ error) {
	for _, i := range incidents {
		if i.Side == verdict.Relay {
			found, err := o.Ask(relayvote.Question{Relay: i.Culprit, Episode: i.Span()})
			if err != nil {
				return nil, err
			}
			if found[0].Rooms > 1 || found[0].RoomsHit > 0 {
				continue
			}
		}
		kept = append(kept, i)
	}
	return kept, nil
}
