package node_test

import (
	"context"
	"strings"

	"example.com/freezeframe/internal/cluster/fanout"
	"example.com/freezeframe/internal/query"
)

// patientVotes asks again for the votes that were not read in time. A verdict that is not final yet does without those,
// so its digest would depend on the machine's speed. Any other gap is passed on.
type patientVotes struct{ *fanout.Router }

func (p patientVotes) Votes(ctx context.Context, q *query.VotesQuestion) (votes *query.Votes, err error) {
	within(patience, func() bool {
		votes, err = p.Router.Votes(ctx, q)
		return err != nil || ctx.Err() != nil || votes.Gap == nil || !strings.HasSuffix(votes.Gap.Error(), " in time")
	})
	return votes, err
}
