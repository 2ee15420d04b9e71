package gateway

import (
	"context"
	"time"

	"example.com/freezeframe/internal/cluster/fanout"
	"example.com/freezeframe/internal/server/node"
)

// rooms is the cluster's data, with the sign-outs that it has yet to record.
type rooms struct {
	*fanout.Router
	member *node.Node
}

func (r rooms) SignOut(ctx context.Context, id string, until time.Time) error {
	return r.member.SignOut(ctx, id, until)
}

func (r rooms) SignedOut(ctx context.Context, id string) (bool, error) {
	return r.member.SignedOut(ctx, id)
}
