package query

import (
	"cmp"
	"context"
	"reflect"
	"slices"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
)

// relayAfter is read after a relay's slice, in ms, to see whether a failure goes on.
const relayAfter = 2 * incident.LullMs

// relayVotes is a relay's votes on a span.
type relayVotes struct {
	relayvote.Evidence
	span    clock.Span
	expired int64
	table   *relayvote.Table
	// heardUntil, unless it is 0, is the second at which the table ends early because many reports are yet to come.
	heardUntil int64
	// gathering is the time on which healthy clients may not have reported yet. It is empty if the votes are final, or older.
	gathering clock.Span
	// asFirstClosed is the table without late reports and with erased rooms, if there are any.
	asFirstClosed *relayvote.Table
}

// readVotes counts a relay's votes. For a question with an Until, it leaves out the seconds on which few reports have come.
func (d *Service) readVotes(ctx context.Context, relay string, span clock.Span, q VotesQuestion) (*relayVotes, error) {
	seconds := relayvote.SecondsOver(span)
	q.Wants = []relayvote.Want{{Relay: relay, Seconds: seconds, Named: true}}
	votes, err := d.wholeVotes(ctx, &q)
	if err != nil {
		return nil, err
	}
	v := &relayVotes{Evidence: votes.Evidence[0], span: span, expired: votes.Expired}
	if now := d.now().UnixMilli(); v.Watermark < q.Until && now-gatheredLag < span.To {
		v.gathering = clock.Span{From: now - gatheredLag, To: now - reportsLag}
	}
	if q.Until != 0 {
		seconds.Next = max(seconds.First, min(seconds.Next, max(d.now().UnixMilli()-reportsLag, v.Watermark)/1000))
		if recent := max(d.now().UnixMilli()-gatheredLag, v.Watermark) / 1000; recent < seconds.Next {
			v.heardUntil = incident.HeardUntil(v.Tallies, seconds.Intersect(relayvote.Seconds{First: recent, Next: seconds.Next}))
			seconds.Next = cmp.Or(v.heardUntil, seconds.Next)
		}
	}
	count := func(leaveOut func(relayvote.Tally) bool) *relayvote.Table {
		return relayvote.Count(slices.DeleteFunc(slices.Clone(v.Tallies), leaveOut), seconds)
	}
	v.table = count(func(t relayvote.Tally) bool { return t.Erased })
	if slices.ContainsFunc(v.Tallies, func(t relayvote.Tally) bool { return t.Late || t.Erased }) {
		v.asFirstClosed = count(func(t relayvote.Tally) bool { return t.Late })
	}
	return v, nil
}

// status says how settled a judgement of the votes is. Differs reports whether it was another when they were first closed.
func (v *relayVotes) status(q VotesQuestion, differs func(first *relayvote.Table) bool) verdict.Status {
	switch {
	case v.Watermark < q.Until:
		return verdict.Provisional
	case v.InPieces(), v.asFirstClosed != nil && differs(v.asFirstClosed):
		return verdict.Revised
	}
	return verdict.Final
}

// withOnsets reads further back, for as long as that could show that rooms which are dark in a span went dark together.
func (d *Service) withOnsets(ctx context.Context, relay string, v *relayVotes, span clock.Span, q VotesQuestion) (_ *relayVotes, err error) {
	for earliest := span.From - incident.LongestMs; err == nil && v.span.From > max(earliest, v.expired) && incident.DarkBefore(span, v.table); {
		v, err = d.readVotes(ctx, relay, clock.Span{From: max(earliest, v.expired, v.span.From-v.span.Length()), To: v.span.To}, q)
	}
	return v, err
}

// relayParts returns the failures in a relay's slice.
func (q *inquest) relayParts(ctx context.Context, c incident.Case) (parts incident.Parts, err error) {
	reads := c.Span().Widen(relayBaseline, relayAfter)
	question := VotesQuestion{Until: reads.To + relayvote.GuardMs, Passive: !q.mayClose}
	if q.votes == nil || q.votes.span.To < reads.To || q.votes.span.From > c.Span().From-relayBaseline/2 {
		// Each reading goes twice as far as the last, so a long failure takes few.
		ahead := min(c.Span().From-q.of.Span().From, q.of.Span().From+incident.LongestMs-c.Span().To)
		span := reads.Widen(0, max(0, ahead))
		if q.votes != nil {
			back := min(q.of.Span().From-c.Span().To, reads.From-q.votes.expired)
			span = span.Widen(max(0, back), 0).Cover(q.votes.span)
		}
		q.votes, err = q.readVotes(ctx, c.Relay, span, question)
		if err != nil {
			return nil, err
		}
		if err := checkExpiry(q.votes.expired, reads); err != nil {
			return nil, err
		}
	}
	q.votes, err = q.withOnsets(ctx, c.Relay, q.votes, c.Span().Widen(incident.LullMs, incident.LullMs), question)
	if err != nil {
		return nil, err
	}
	parts, partials := incident.RelayParts(c, q.votes.table), incident.Partials(c, q.votes.table)
	status := q.votes.status(question, func(first *relayvote.Table) bool {
		sameNominees := reflect.DeepEqual(partials, incident.Partials(c, first)) && reflect.DeepEqual(incident.Unserved(c, q.votes.table), incident.Unserved(c, first))
		return !sameNominees || !slices.Equal(parts, incident.RelayParts(c, first))
	})
	q.rest(incident.Evidence{Subject: c.Subject, Span: clock.Span{From: q.votes.span.From, To: reads.To}}, status)
	for _, p := range partials {
		jury, err := q.episodesOf(ctx, p.Jury, c.Slice)
		if err != nil {
			return nil, err
		}
		parts = append(parts, p.Judged(jury))
	}
	parts.HeedGatherers(c, q.votes.table, q.votes.gathering)
	if err := q.heedControls(ctx, parts, clock.Span{From: reads.From, To: question.Until}); err != nil {
		return nil, err
	}
	chronic, err := q.chronicParts(ctx, c, len(parts) == 0 || parts.InTurnBeside(c, q.votes.table))
	if err != nil {
		return nil, err
	}
	unreachable, err := q.unreachableParts(ctx, c)
	if err != nil {
		return nil, err
	}
	parts = slices.Concat(parts, chronic, unreachable)
	for _, id := range incident.LoneRooms(c, q.votes.table) {
		room, named := q.votes.Names[id]
		if !named {
			continue // an export has only its counts
		}
		own, err := q.roomParts(ctx, incident.Case{Subject: incident.Subject{Room: room}, Slice: c.Slice}, func(i incident.Incident) bool {
			return i.Side == verdict.Relay && i.Culprit == c.Relay
		})
		if err != nil && !apierr.Is(err, apierr.UnknownRoom) {
			return nil, err
		}
		parts = append(parts, own...)
	}
	return parts, nil
}

// othersFor returns the other relays, for a judgement that may read a span.
func (q *inquest) othersFor(ctx context.Context, reads clock.Span) *others {
	return &others{ctx: ctx, relays: q.relays, cohorts: q.cohorts, reads: reads, closed: true, revised: true, passive: !q.mayClose, incident: true, read: map[relayvote.Want][]relayvote.Tally{}}
}

// heedControls turns those of a relay's parts into sequels in whose seconds people on other relays were hit in the same way.
func (q *inquest) heedControls(ctx context.Context, parts incident.Parts, reads clock.Span) error {
	o := q.othersFor(ctx, reads)
	for i := range parts {
		p := &parts[i]
		if p.Rooms == 0 || q.votes.table.FailedOutright(relayvote.SecondsOver(p.Span())) {
			continue
		}
		controls, err := o.Compare(relayvote.Question{Relay: p.Culprit, Episode: p.Span(), Gathering: q.votes.gathering})
		err = cmp.Or(err, o.gap)
		if err != nil {
			return err
		}
		if controls[0].OthersHit() {
			*p = p.AsSequel()
		}
	}
	q.restOnOthers(o, o.status())
	return nil
}

// episodesOf returns the shared episodes of some of the relay's rooms in a slice. An export has only their counts, and so none.
func (q *inquest) episodesOf(ctx context.Context, rooms []relayvote.RoomID, slice int64) (all [][]verdict.Shared, _ error) {
	for _, id := range rooms {
		room, named := q.votes.Names[id]
		if !named {
			continue
		}
		episodes, _, _, err := q.sharedIn(ctx, incident.Case{Subject: incident.Subject{Room: room}, Slice: slice})
		if err != nil && !apierr.Is(err, apierr.UnknownRoom) {
			return nil, err
		}
		all = append(all, episodes)
	}
	return all, nil
}
