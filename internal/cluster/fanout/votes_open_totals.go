package fanout

import (
	"context"
	"slices"
	"time"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/query"
)

// onlyStragglersAfter so long, even the reports that clients gather have come, so that a few seconds more change little.
const onlyStragglersAfter = 20 * time.Second

// readsPastTotals reports whether an incident asks for totals that have nearly all their reports.
func readsPastTotals(q *query.VotesQuestion) bool {
	recent := time.Now().Add(-onlyStragglersAfter).Unix()
	hasTotals := slices.ContainsFunc(q.Wants, func(w relayvote.Want) bool { return w.Relay == relayvote.AllRelays && w.Seconds.Len() > 0 })
	needsShards := slices.ContainsFunc(q.Wants, func(w relayvote.Want) bool { return w.Named || w.Seconds.Next > recent })
	return q.Incident && hasTotals && !needsShards
}

// votesWhileOpen answers an incident's question from the owners' pages, if its watermarks show that it cannot be final yet.
// Otherwise it returns nil. A case is judged many times while stragglers hold those back, and totals add up every room in the cluster.
func (r *Router) votesWhileOpen(ctx context.Context, q *query.VotesQuestion) *query.Votes {
	probe := *q
	probe.Wants = nil
	for _, want := range q.Wants {
		probe.Wants = append(probe.Wants, relayvote.Want{Relay: want.Relay})
	}
	marks, err := r.votesOfAllShards(ctx, &probe)
	if err != nil || marks.Gap != nil || havePassed(marks.Evidence, q.Until) {
		return nil
	}
	votes, err := r.Votes(ctx, &query.VotesQuestion{Wants: q.Wants, Incident: true})
	if err != nil || votes.Gap != nil {
		return nil
	}
	// They may have passed since, but the pages are older than that.
	for i := range votes.Evidence {
		votes.Evidence[i].Watermark = min(marks.Evidence[i].Watermark, q.Until-1)
	}
	return votes
}
