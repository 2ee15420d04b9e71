package node

import (
	"context"

	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/server/erasure"
)

const methodLogErasures = "log-erasures.v1"

// newEraser needs the process's Router and Route.
func (n *Node) newEraser(config *Config) *erasure.Eraser {
	tell := func(ctx context.Context, node string, news *erasure.News) error {
		_, err := rpc.Ask[struct{}](ctx, n.Peers, node, methodLogErasures, news)
		return err
	}
	return &erasure.Eraser{Rooms: n.Router, List: &erasure.List{Numbers: n.Router, Map: n.Route.Map, Tell: tell}, Now: config.Now}
}

// logErasures keeps the node's audit log up with the cluster's erasures, and after a vouch the cluster with the log's, until ctx ends.
// It must not start before a restore has ended, as the list lacks the erasures that are still to be repeated.
func (n *Node) logErasures(ctx context.Context, config *Config) {
	book := erasure.NewLogbook(n.Eraser.List, config.Audit, n.server.Addr(), config.Now)
	n.server.Handle(methodLogErasures, rpc.Answer(func(ctx context.Context, news *erasure.News) (struct{}, error) {
		return struct{}{}, book.Take(ctx, news)
	}))
	n.running.Go(func() { book.Run(ctx) })
	n.running.Go(func() {
		n.vouched.run(ctx, n.host.Load().Ready, func(ctx context.Context, lostData bool) error {
			logs, err := config.Audit.Files()
			if err != nil {
				return err
			}
			return n.Eraser.Redo(ctx, logs, lostData)
		})
	})
}
