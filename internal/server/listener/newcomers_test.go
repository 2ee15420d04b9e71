package listener

import (
	"context"
	"errors"
	"testing"
	"time"

	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/report"
	"example.com/freezeframe/wire"
)

var cutOffEdge = Config{Edge: true, CutOff: func() bool { return true }, Allowance: func() time.Duration { return 2 * time.Minute }}

// stalled returns the first report of a straggler that has used 110 s of its allowance.
func stalled() []report.Report {
	backlog := reports("a", 0, 1)
	backlog[0].T = serverTime - 110_000
	return backlog
}

func TestAShortCutKeepsAClientThatHasDeliveredNothingYet(t *testing.T) {
	everyWay(t, cutOffEdge, defaults, func(r *rig) {
		c := r.join("1")
		r.shards.Before(func(context.Context, uint32) error { return errors.New("no route") })
		c.send(rows(reports("a", 0, 2)))
		c.wantRefusal(apierr.Unavailable, wire.Retry)
	})
}

func TestAShortCutKeepsAStragglerThatHadOnlyConnected(t *testing.T) {
	limits := defaults
	limits.Gateway = 7
	everyWay(t, cutOffEdge, limits, func(r *rig) {
		straggler := r.join("1")
		// This one is on the same shard, so its ack shows that all before it has been applied.
		neighbour := r.join("5")
		neighbour.send(rows(reports("a", 0, 1)), message(flush))
		neighbour.wantAck(1)
		r.shards.Before(func(context.Context, uint32) error { return errors.New("no route") })
		straggler.send(rows(stalled()))
		straggler.wantRefusal(apierr.Unavailable, wire.Retry)
	})
}

// Its shard has not heard that it is here, so to keep it could make it late. The edge cannot tell a short cut from a long one.
// The two tests above are the bound: one that has allowance left, or that its shard has heard, is kept.
func TestACutSendsElsewhereAStragglerThatConnectsAsItBegins(t *testing.T) {
	everyWay(t, cutOffEdge, defaults, func(r *rig) {
		r.shards.Before(func(context.Context, uint32) error { return errors.New("no route") })
		straggler := r.join("1")
		straggler.send(rows(stalled()))
		straggler.wantRefusal(apierr.Unavailable, wire.Elsewhere)
	})
}
