package query

import (
	"cmp"
	"context"
	"slices"

	"example.com/freezeframe/internal/diagnosis/cohort"
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
)

// Cohorts is the marks of all sessions that have tags. A Rooms that is not also a Cohorts finds no cohort's fault.
type Cohorts interface {
	// FindCohorts searches all the marks, or gives an error. The caller must not change the finding.
	FindCohorts(ctx context.Context, q CohortsQuestion) (*cohort.Finding, error)
}

// CohortsQuestion asks for the cohorts' faults in a scope. Unless it is Shared, the search reads all that was acknowledged before the call.
type CohortsQuestion struct {
	cohort.Scope
	// Shared lets the tickets of a storm have one search between them.
	Shared bool
	// Settled is 0 unless the relays' watermarks have passed the scope. It then changes whenever the votes in the scope do,
	// so that no ticket shares a search from before a late report or an erasure.
	Settled uint64
}

// cohortParts returns the cohorts' faults in a slice.
func (q *inquest) cohortParts(ctx context.Context, c incident.Case) (incident.Parts, error) {
	return q.readCohorts(ctx, c, false)
}

// settledCohortParts is cohortParts for a case that has no sign of a cohort's fault, of which the peak has many.
// They share one search, which is made once the slice is final, and finds nothing until then.
func (q *inquest) settledCohortParts(ctx context.Context, c incident.Case) (incident.Parts, error) {
	return q.readCohorts(ctx, c, true)
}

func (q *inquest) readCohorts(ctx context.Context, c incident.Case, onlySettled bool) (incident.Parts, error) {
	if q.cohorts == nil {
		return nil, nil
	}
	now := &cohortReading{inquest: q, onlySettled: onlySettled, status: verdict.Final}
	parts, err := now.parts(ctx, c)
	if err != nil {
		return nil, err
	}
	if now.status == verdict.Final && len(parts) > 0 && now.changed {
		first, err := (&cohortReading{inquest: q, onlySettled: onlySettled, asFirstClosed: true}).parts(ctx, c)
		if err != nil {
			return nil, err
		}
		if !slices.Equal(parts, first) {
			now.status = verdict.Revised
		}
	}
	q.rest(incident.Evidence{Subject: incident.Totals, Span: now.read}, now.status)
	q.rest(incident.Evidence{Subject: incident.Cohorts, Span: now.read}, now.status)
	return parts, nil
}

// cohortReading is the searches for one slice's parts.
type cohortReading struct {
	inquest *inquest
	// asFirstClosed is as in a cohort.Scope.
	asFirstClosed bool
	// onlySettled is set by settledCohortParts.
	onlySettled bool
	// read covers what the searches have read, and changed says that some of it came late or was erased.
	read    clock.Span
	changed bool
	status  verdict.Status
}

// parts searches a slice. Another fault at the same time can hide a cohort's from one slice and not from the next,
// which sees more of the rest of it. So an unproven run that crosses into a neighbour gets that neighbour's conviction.
func (r *cohortReading) parts(ctx context.Context, c incident.Case) (incident.Parts, error) {
	own, err := r.search(ctx, c)
	if err != nil {
		return nil, err
	}
	faults := slices.Clone(own.Faults)
	for _, neighbour := range [...]incident.Case{c.Step(-1), c.Step(1)} {
		crossing := slices.DeleteFunc(slices.Clone(own.Unproven), func(t cohort.Trial) bool {
			return !t.Run.Span().Overlaps(c.Span()) || !t.Run.Span().Overlaps(neighbour.Span())
		})
		if len(crossing) == 0 {
			continue
		}
		beside, err := r.search(ctx, neighbour)
		if apierr.Is(err, apierr.Expired) {
			continue
		}
		if err != nil {
			return nil, err
		}
		faults = append(faults, beside.Proves(incident.CohortScope(neighbour), crossing)...)
	}
	return incident.CohortParts(c, faults), nil
}

func (r *cohortReading) search(ctx context.Context, c incident.Case) (*cohort.Finding, error) {
	scope := incident.CohortScope(c)
	scope.AsFirstClosed = r.asFirstClosed
	reads := scope.Reads().Span()
	// Any relay may have members, so the watermark is that of them all. It is read first, so that the marks have all that it has passed.
	question := VotesQuestion{Wants: []relayvote.Want{{Relay: relayvote.AllRelays}}, Until: reads.To + relayvote.GuardMs, Passive: !r.inquest.mayClose, Incident: true}
	votes, err := r.inquest.wholeVotes(ctx, &question)
	// The totals add up every room on every relay, so they are read only once they are known to be of use.
	if err == nil && r.onlySettled && votes.Evidence[0].Watermark >= question.Until {
		question.Wants, question.Pooled = []relayvote.Want{{Relay: relayvote.AllRelays, Seconds: scope.Reads(), Pooled: true}}, true
		votes, err = r.inquest.wholeVotes(ctx, &question)
	}
	if err != nil {
		return nil, err
	}
	if err := checkExpiry(votes.Expired, reads); err != nil {
		return nil, err
	}
	open, asked := votes.Evidence[0].Watermark < question.Until, CohortsQuestion{Scope: scope}
	r.read = r.read.Cover(reads)
	if open {
		r.status = verdict.Provisional
	}
	if r.onlySettled && open {
		return new(cohort.Finding), nil
	}
	if r.onlySettled {
		asked.Shared, asked.Settled = true, hashOf(votes.Evidence[0].Tallies)
	}
	found, err := r.inquest.cohorts.FindCohorts(ctx, asked)
	if err != nil {
		return nil, err
	}
	r.changed = r.changed || found.Late+found.Erased > 0
	return found, nil
}

// RoomsHit returns, sorted, the rooms in which members were hit by a cohort's incident.
func (d *Service) RoomsHit(ctx context.Context, i *incident.Incident) (rooms []string, _ error) {
	span := clock.Span{From: i.Start, To: cmp.Or(i.End, min(d.now().UnixMilli(), i.Start+incident.LongestMs))}
	for c := (incident.Case{Slice: span.From / incident.SliceMs}); d.cohorts != nil && c.Span().From < span.To; c = c.Step(1) {
		found, err := d.cohorts.FindCohorts(ctx, CohortsQuestion{Scope: incident.CohortScope(c)})
		if err != nil {
			return nil, err
		}
		for _, f := range found.Faults {
			if f.Tag == i.Tag && f.Value == i.Value && f.Run.Span().Overlaps(span) {
				rooms = append(rooms, f.Rooms...)
			}
		}
		slices.Sort(rooms)
		rooms = slices.Compact(rooms)
	}
	return rooms, nil
}
