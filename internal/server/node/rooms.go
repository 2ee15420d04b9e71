package node

import (
	"context"
	"time"

	"example.com/freezeframe/internal/cluster/fanout"
)

// Rooms is the cluster's data as the API needs it, with the sign-outs that the cluster has yet to record.
type Rooms struct {
	*fanout.Router
	*fanout.Registrar
	*fanout.Backups
	member *Node
}

// Rooms returns the cluster's data, as this process reaches it.
func (n *Node) Rooms() Rooms {
	return Rooms{Router: n.Router, Registrar: n.Router.Registrar, Backups: n.Router.Backups, member: n}
}

// SignOut is Node.SignOut.
func (r Rooms) SignOut(ctx context.Context, id string, until time.Time) error {
	return r.member.SignOut(ctx, id, until)
}

// SignedOut is Node.SignedOut.
func (r Rooms) SignedOut(ctx context.Context, id string) (bool, error) {
	return r.member.SignedOut(ctx, id)
}
