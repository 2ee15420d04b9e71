package fanout

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
)

// An owner that has a majority and answers late is mostly waiting for busy shards. If each of its tickets then had all those add up
// their rooms once more, they would never catch up. So a process does that for one question now and then, and the rest name their gap.

const ownGatheringEvery = 3 * time.Second

var errOwnerBusy = apierr.New(apierr.Unavailable, "the rooms on other relays were not read in time")

// ownGatherings spaces a process's gatherings of open totals.
type ownGatherings struct{ *rate.Limiter }

func newOwnGatherings() ownGatherings {
	return ownGatherings{rate.NewLimiter(rate.Every(ownGatheringEvery), 1)}
}

func (r *Router) votesBesideABusyOwner(ctx context.Context, q *query.VotesQuestion) (*query.Votes, error) {
	return r.ownGatherings.sparingly(q, func(q *query.VotesQuestion) (*query.Votes, error) { return r.votesOfAllShards(ctx, q) })
}

// sparingly leaves out the totals of a question that can be answered with a gap, unless it is time for another gathering.
func (g ownGatherings) sparingly(q *query.VotesQuestion, gather func(*query.VotesQuestion) (*query.Votes, error)) (*query.Votes, error) {
	if q.Whole || !slices.ContainsFunc(q.Wants, addsUpAllRooms) || g.Allow() {
		return gather(q)
	}
	rest := *q
	rest.Wants = slices.Clone(q.Wants)
	for i, want := range rest.Wants {
		if addsUpAllRooms(want) {
			rest.Wants[i].Seconds = relayvote.Seconds{}
		}
	}
	votes, err := gather(&rest)
	switch {
	case err != nil || votes.Gap != nil:
		return votes, err
	case q.Until != 0 && havePassed(votes.Evidence, q.Until):
		return gather(q) // It may be final. Such old seconds are sealed, and cost the shards little.
	}
	votes.Gap = errOwnerBusy
	return votes, nil
}
