package query

import (
	"context"
	"slices"

	"example.com/freezeframe/internal/diagnosis/cohort"
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/report"
)

// A provider whose way up fails takes each of its senders from their audience. That is one fault, and the cohort's incident tells of it.
//
// The search for cohorts reads every shard, and would make each sender's incident wait for all relays. So it is made only
// for a sender with tags, and only if other rooms had trouble too, both on the sender's relay and on others.
// Their votes cannot show that where people watch many senders and lose one. The incident then waits, and shares a search with all like it.

// partOfCohortsFault reports whether an incident is that of a sender whose cohort lost what it sent as it began.
func (q *inquest) partOfCohortsFault(ctx context.Context, i *incident.Incident) (bool, error) {
	if i.Side != verdict.Sender || i.Cause != verdict.Uplink || q.cohorts == nil {
		return false, nil
	}
	h, err := q.hearSlice(ctx, i.Room, q.of.Span().Widen(0, afterStep*1000))
	if err != nil {
		return false, err
	}
	seat, err := h.seatOf(ctx, i.Culprit, i.Start)
	if err != nil || seat.tags == "" || seat.relay == "" {
		return false, err
	}
	question := relayvote.Question{Relay: seat.relay, Episode: i.Span().Intersect(h.span), Cut: true}
	widespread, err := h.others.widespread(question)
	shared := false
	if widespread {
		shared, err = h.others.sharedByCohort(question, seat.tags)
	}
	q.restOn(h)
	if err == nil && h.others.gap != nil {
		// The sender's fault is sure, so it is told of at once. It is judged again until the other rooms can be read.
		q.status = verdict.Provisional
		return false, nil //nolint:nilerr // the gap only keeps it provisional
	}
	if err != nil || shared || !widespread && !seat.amongSenders {
		return shared, err
	}
	read := q.settledCohortParts
	if widespread {
		read = q.cohortParts
	}
	// A control does not read what was sent, so only the cohorts' own case finds a fault of uplinks alone.
	parts, err := read(ctx, incident.Case{Subject: incident.Cohorts, Slice: q.of.Slice})
	return slices.ContainsFunc(parts, func(part incident.Incident) bool { return part.TakesUplink(seat.tags, i.Span()) }), err
}

// senderSeat is where a sender was.
type senderSeat struct {
	tags  report.Tags
	relay string
	// amongSenders says that their audience took in so many others that losing this one did not turn its votes.
	amongSenders bool
}

// seatOf returns that of a participant's first tagged session that was sending at about a time.
func (h *hearing) seatOf(ctx context.Context, participant string, at int64) (senderSeat, error) {
	ends := clock.Instant(at).Widen(incident.LullMs, incident.LullMs)
	answer, err := h.room.Ask(ctx, &scan.Question{Accounts: &scan.AccountsQuestion{Participants: []string{participant}, Ends: ends}})
	if err != nil {
		return senderSeat{}, err
	}
	for _, a := range answer.Accounts {
		for _, r := range a.Rows {
			if a.Session.Tags != "" && ends.Contains(r.At.End) && len(r.Layout.Shape.Sent) > 0 {
				return senderSeat{a.Session.Tags, r.Layout.Shape.Relay, watchesSeveral(r.Layout.Shape.Received)}, nil
			}
		}
	}
	return senderSeat{}, nil
}

func watchesSeveral(tracks []report.Received) bool {
	return slices.ContainsFunc(tracks, func(t report.Received) bool { return t.From != tracks[0].From })
}

// widespread reports whether other rooms had trouble during an episode, both on its relay and on others.
func (o *others) widespread(q relayvote.Question) (bool, error) {
	rooms, err := o.Ask(q)
	if err != nil || !rooms[0].Stirred() {
		return false, err
	}
	controls, err := o.Compare(q)
	return err == nil && o.gap == nil && controls[0].OthersHit(), err
}

// sharedByCohort reports whether a sender with some tags began an episode during a fault of one of their cohorts that takes what its members send.
func (o *others) sharedByCohort(q relayvote.Question, tags report.Tags) (bool, error) {
	now, then, err := o.searchCohorts(scopeOfStep(relayvote.SecondsOver(q.Episode).First/cohortStep), q.Relay)
	if err != nil {
		return false, err
	}
	takesSender := func(f cohort.Fault) bool { return incident.TakesSender(&f, tags, q.Episode) }
	is := slices.ContainsFunc(now.Faults, takesSender)
	if is != slices.ContainsFunc(then.Faults, takesSender) {
		o.late, o.erased = max(o.late, now.Late), max(o.erased, now.Erased)
	}
	return is, nil
}
