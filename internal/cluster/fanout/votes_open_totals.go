package fanout

import (
	"context"
	"slices"
	"time"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/query"
)

// An incident is judged every few seconds while it is open, and its control reads minutes of totals, which add up every room
// in the cluster. Only the last seconds of those must be the very latest. The rest comes from the pages that their owner keeps.

// onlyStragglersAfter so long, even the reports that clients gather have come, so that a few seconds more change little.
const onlyStragglersAfter = 15 * time.Second

// splitTotals returns a question without the seconds of totals that only stragglers change, and the wants of those with their places.
func splitTotals(q *query.VotesQuestion) (recent *query.VotesQuestion, past []relayvote.Want, places []int) {
	recent = new(*q)
	recent.Wants = slices.Clone(q.Wants)
	border := time.Now().Add(-onlyStragglersAfter).Unix()
	for i, want := range q.Wants {
		if !q.Pooled { // A pool is compared over minutes, so its last seconds matter no more than the others.
			want.Seconds.Next = min(want.Seconds.Next, border)
		}
		if want.Relay == relayvote.AllRelays && !want.Named && want.Seconds.Len() > 0 {
			past, places = append(past, want), append(places, i)
			recent.Wants[i].Seconds.First = want.Seconds.Next
		}
	}
	return recent, past, places
}

// votesWhileOpen answers an incident's question, if it has past totals and its watermarks show that it cannot be final yet.
// Otherwise it returns nil.
func (r *Router) votesWhileOpen(ctx context.Context, q *query.VotesQuestion) *query.Votes {
	recent, past, places := splitTotals(q)
	if len(past) == 0 {
		return nil
	}
	votes, err := r.votesOfAllShards(ctx, recent)
	if err != nil || votes.Gap != nil || havePassed(votes.Evidence, q.Until) {
		return nil
	}
	paged, err := r.Votes(ctx, &query.VotesQuestion{Wants: past, Incident: true, Pooled: q.Pooled})
	if err != nil || paged.Gap != nil {
		return nil
	}
	for j, i := range places {
		evidence := &votes.Evidence[i]
		paged.Evidence[j].Watermark = min(evidence.Watermark, q.Until-1) // The pages may be from before it passed.
		evidence.Merge(&paged.Evidence[j])
	}
	votes.Expired = max(votes.Expired, paged.Expired)
	return votes
}
