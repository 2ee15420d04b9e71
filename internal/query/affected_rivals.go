package query

import (
	"context"
	"slices"

	"example.com/freezeframe/internal/diagnosis/fault"
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
)

// withRivals returns an incident's fault, and then those of a room's that compete with it. The room's others are the incident itself, and say whom it reached there.
func (l *listing) withRivals(ctx context.Context, room string, found *rules.Faults) ([]fault.Fault, error) {
	i, faults := l.of, []fault.Fault{l.blamed}
	for _, t := range slices.Concat(found.Shared, found.Private) {
		own := &faults[0]
		blame, is := suspectOf(&t, i)
		if is && t.Side == verdict.Inconclusive && i.Tag == "" {
			is = mostlyTogether(clock.Span{From: t.Start, To: t.End}, l.blamed.Span)
		}
		if is && i.Tag != "" && t.Side == verdict.Sender {
			apart, err := l.hasOwnIncident(ctx, room, &t)
			if err != nil {
				return nil, err
			}
			is = !apart
		}
		switch {
		case !is && t.Side == verdict.Inconclusive && i.Tag != "":
			// A room alone often cannot tell a cohort's fault, and a member's verdict then names the cohort.
		case !is:
			faults = append(faults, t.Fault)
		case blame.Side == verdict.Viewer:
			// What a member lost says nothing of their neighbours.
			for _, claim := range t.Fault.Claims {
				if claim.Alone && t.Tags[claim.Participant].Get(i.Tag) == i.Value {
					own.Claims = append(own.Claims, claim)
				}
			}
		default:
			own.Senders, own.Feeds = slices.Concat(own.Senders, t.Fault.Senders), slices.Concat(own.Feeds, t.Fault.Feeds)
			own.Claims = slices.Concat(own.Claims, t.Fault.Claims)
		}
	}
	return faults, nil
}

// mostlyTogether reports whether half of the shorter span lies in the other. A doubt that only follows a fault is another fault, whomever it suspects.
func mostlyTogether(a, b clock.Span) bool {
	return 2*a.Intersect(b).Length() >= min(a.Length(), b.Length())
}

// hasOwnIncident reports whether a sender's fault is no part of their cohort's. Their viewers' verdicts then name that incident, and not the cohort's.
func (l *listing) hasOwnIncident(ctx context.Context, room string, t *rules.Testimony) (bool, error) {
	if l.incidents == nil || t.Affected < incident.LeastHit {
		return false, nil
	}
	found, err := l.incidents.IncidentsAt(ctx, incident.Subject{Room: room}, clock.Span{From: t.Start, To: t.End})
	return incident.Behind(&verdict.Verdict{Blame: t.Blame, Start: t.Start, End: t.End}, found) != "", err
}

// suspectOf returns the culprit or suspect by which a testimony is about an incident: the incident's own, or the part of a member that a cohort's fault hits.
func suspectOf(t *rules.Testimony, i *incident.Incident) (_ verdict.Blame, is bool) {
	for _, b := range append([]verdict.Blame{t.Blame}, t.Suspects...) {
		if i.Tag == "" {
			is = b.Side == i.Side && b.Culprit == i.Culprit
		} else {
			ofItsKind := b.Cause == i.Cause || i.Cause == "" && b.Cause != verdict.Device || b.Side == verdict.Viewer && t.Side == verdict.Inconclusive
			is = b.Side != verdict.Relay && ofItsKind && t.Tags[b.Culprit].Get(i.Tag) == i.Value
		}
		if is {
			return b, true
		}
	}
	return verdict.Blame{}, false
}
