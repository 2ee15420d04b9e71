package query

import (
	"context"
	"math/bits"
	"slices"

	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query/ticketparse"
)

// findSessions returns the sessions that a reading's words fit. A room's id may have held many meetings, so it looks first among
// those who were there from the day before the ticket's time. If that gives the complainant by their whole name or their id, earlier namesakes do not count.
func findSessions(ctx context.Context, room Room, r *ticketparse.Split, times *ticketparse.Times) (*scan.Answer, error) {
	complainants := func(a *scan.Answer) []ticketparse.Person { return r.Complainant(gather(slices.Clone(a.Found))) }
	recent, err := room.Ask(ctx, recentFind(r, times))
	if err != nil || !recent.PassedOver {
		return recent, err
	}
	if slices.ContainsFunc(times.Present(complainants(recent)), func(p ticketparse.Person) bool { return p.Fit.Whole || p.Fit.ID }) {
		return recent, nil
	}
	ever, err := room.Ask(ctx, &scan.Question{Find: r.Mention, Focus: times.Focus()})
	if err != nil || ever.Narrowed == scan.NotNarrowed {
		return ever, err
	}
	return ever, checkNarrowed(r, ever.Narrowed, complainants(ever))
}

func recentFind(r *ticketparse.Split, times *ticketparse.Times) *scan.Question {
	return &scan.Question{Find: r.Mention, FindSince: max(0, times.Within(1).From), Focus: times.Focus()}
}

// checkNarrowed asks back unless a search that could not read every lane is sure to have found all who fit as well as these people.
func checkNarrowed(r *ticketparse.Split, narrowed scan.Narrowing, people []ticketparse.Person) error {
	sure := func(p ticketparse.Person) bool {
		return p.Fit.ID || narrowed == scan.ToFullNames && p.Fit.Whole && bits.OnesCount64(p.Fit.Words) > 1
	}
	switch {
	case slices.ContainsFunc(people, sure):
		return nil
	case len(people) > 0:
		return r.Ambiguous(people, true)
	}
	return apierr.New(apierr.Invalid, "Nobody in room %s at that time fits the ticket, and the room has had too many namesakes to search its other days. Give the day, the full name or the participant id.", r.Room)
}
