package query

import (
	"context"
	"slices"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/panics"
)

// All in ms.
const (
	// relayBaseline is read before a relay's slice, to tell a failure that starts in it from one that goes on.
	relayBaseline = 60_000
	// reportsLag is how long most reports take to come. A later second has too few to judge.
	reportsLag = 2000
	// gatheredLag is the same for healthy reports, which a client may gather for 10 s.
	gatheredLag = reportsLag + 10_000
)

// Incidents is where judged incidents are. A Rooms that is not also an Incidents links no verdict to one.
type Incidents interface {
	// IncidentsAt returns a subject's incidents that overlap a span, and maybe others. They may be a few seconds out of date.
	IncidentsAt(ctx context.Context, subject incident.Subject, span clock.Span) ([]incident.Incident, error)
}

// Judgement is a case's incidents as the reports now stand.
type Judgement struct {
	Incidents []incident.Incident
	// Closed says that the watermarks have passed all that was read.
	Closed bool
	// Read is what it rests on. A change to anything else cannot change it.
	Read []incident.Evidence `cbor:",omitempty"`
	// Continued says that a fault of an earlier slice reaches into this one.
	Continued bool `cbor:",omitempty"`
	// TooLarge says that some of the reports are more than can be judged, and so show no incident.
	TooLarge bool `cbor:",omitempty"`
	// Estimated says that it rests on the panel of some room.
	Estimated bool `cbor:",omitempty"`
}

// inquest is the judging of one case, slice by slice.
type inquest struct {
	*Service
	of incident.Case
	// mayClose lets it start relays' watermarks.
	mayClose bool
	// mayEstimate lets it hear a large room's panel in place of everybody.
	mayEstimate bool
	found       Judgement
	// status is the least settled of all that it has read.
	status verdict.Status
	// hit has, by sender, some of the witnesses who lost them near the case's own slice.
	hit   map[string][]verdict.Witness
	votes *relayVotes
}

// JudgeCase works out a case's incidents. Unless it may close, it starts no relay's watermark.
func (d *Service) JudgeCase(ctx context.Context, c incident.Case, mayClose bool) (Judgement, error) {
	return d.holdInquest(ctx, &inquest{Service: d, of: c, mayClose: mayClose})
}

func (d *Service) holdInquest(ctx context.Context, q *inquest) (_ Judgement, err error) {
	defer panics.Panic("an incident", &err)
	q.status, q.hit = verdict.Final, map[string][]verdict.Witness{}
	incidents, err := q.follow(ctx)
	if err != nil {
		return Judgement{}, err
	}
	for _, i := range incidents {
		stands, err := q.stands(ctx, &i)
		err = q.forgive(err)
		if err != nil {
			return Judgement{}, err
		}
		if stands {
			q.found.Incidents = append(q.found.Incidents, i)
		}
	}
	q.found.Closed = q.status != verdict.Provisional
	heard := d.now().UnixMilli() - reportsLag
	if q.votes != nil && q.votes.heardUntil != 0 {
		heard = q.votes.heardUntil * 1000
	}
	for at := range q.found.Incidents {
		i := &q.found.Incidents[at]
		i.Status = q.status
		if !q.found.Closed && i.End+incident.LullMs > heard {
			i.Through, i.End = i.End, 0
		}
	}
	return q.found, nil
}

// stands reports whether a run of parts is an incident of its own.
func (q *inquest) stands(ctx context.Context, i *incident.Incident) (bool, error) {
	shown, err := q.shownByWitnesses(ctx, i)
	if err != nil || !shown {
		return false, err
	}
	folded, err := q.partOfCohortsFault(ctx, i)
	return !folded, err
}

// follow judges the case's slice, and as many of its neighbours as it takes to know where its faults start and end.
func (q *inquest) follow(ctx context.Context) (incidents []incident.Incident, err error) {
	var parts incident.Parts
	add := func(c incident.Case) {
		var more incident.Parts
		switch {
		case c.Subject == incident.Cohorts:
			more, err = q.cohortParts(ctx, c)
		case c.Room == "":
			more, err = q.relayParts(ctx, c)
		default:
			more, err = q.roomParts(ctx, c, func(i incident.Incident) bool { return i.Side == verdict.Sender })
		}
		parts = append(parts, more...)
		incidents, q.found.Continued = parts.Incidents(q.of)
	}
	const mostSlices = incident.LongestMs / incident.SliceMs
	add(q.of)
	if err == nil && parts.Touch(q.of.Span().From) {
		first := q.of.Step(-1)
		mayBeRenewed := func() bool {
			return q.of.MayRenew() && q.found.Continued && first.Slice > q.of.Slice-incident.RenewalSlices && parts.Blamed().Touch(first.Span().From)
		}
		for add(first); err == nil && first != q.of.Step(-mostSlices) && (parts.HaveSequelAt(first.Span().From, incidents) || mayBeRenewed()); add(first) {
			first = first.Step(-1)
		}
	}
	end := q.of.Step(mostSlices)
	for next := q.of.Step(1); err == nil && next != end && incident.Parts(incidents).Touch(next.Span().From); next = next.Step(1) {
		add(next)
	}
	return incidents, err
}

// rest notes evidence that the judgement rests on, and how settled that is.
func (q *inquest) rest(on incident.Evidence, status verdict.Status) {
	if status == verdict.Provisional || q.status == verdict.Final {
		q.status = status
	}
	if at := slices.IndexFunc(q.found.Read, func(e incident.Evidence) bool { return e.Subject == on.Subject }); at >= 0 {
		q.found.Read[at].Span = q.found.Read[at].Span.Cover(on.Span)
	} else {
		q.found.Read = append(q.found.Read, on)
	}
}

// forgive passes over a refusal of reports that are too many. They never become fewer, so asking again would not help.
func (q *inquest) forgive(err error) error {
	if apierr.Is(err, apierr.TooLarge) {
		q.found.TooLarge = true
		return nil
	}
	return err
}
