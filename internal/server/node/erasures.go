package node

import (
	"context"
	"path/filepath"
	"slices"

	"example.com/freezeframe/internal/cluster/fanout"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/server/erasure"
)

const (
	methodLogErasures = "log-erasures.v1"
	methodHearVouch   = "hear-vouch.v1"
)

// newEraser needs the process's Router and Route.
func (n *Node) newEraser(config *Config) *erasure.Eraser {
	tell := func(ctx context.Context, node string, news *erasure.News) error {
		_, err := rpc.Ask[struct{}](ctx, n.Peers, node, methodLogErasures, news)
		return err
	}
	return &erasure.Eraser{Rooms: n.Router.Erasures, List: &erasure.List{Numbers: n.Router.Erasures, Map: n.Route.Map, Tell: tell}, Vouches: n.vouches, Unfinished: new(erasure.LastRun), Now: config.Now}
}

// logErasures keeps the node's audit log up with the cluster's erasures, and after a vouch the cluster with the log's, until ctx ends.
// It must not start before a restore has ended, as the list lacks the erasures that are still to be repeated.
func (n *Node) logErasures(ctx context.Context, config *Config) {
	book := erasure.NewLogbook(n.Eraser.List, config.Audit, n.server.Addr(), config.Now)
	receipts := erasure.Receipts(filepath.Join(config.Dir, "erasures"))
	n.server.Handle(methodLogErasures, rpc.Answer(func(ctx context.Context, news *erasure.News) (struct{}, error) {
		if err := book.Take(ctx, news); err != nil {
			return struct{}{}, err
		}
		return struct{}{}, receipts.Keep(news)
	}))
	n.running.Go(func() { book.Run(ctx) })
	tell := func(ctx context.Context, node string, v *erasure.Vouch) (*erasure.Progress, error) {
		return rpc.Ask[erasure.Progress](ctx, n.Peers, node, methodHearVouch, v)
	}
	host := n.host.Load()
	mender := &erasure.Mender{Eraser: n.Eraser, Logs: config.Audit.Files, Receipts: receipts, Serves: host.Ready, Spared: host.Spared, SetAside: host.SetAside, Tell: tell}
	mender.Reclaimed = n.Router.ExpectReclaimed
	mender.LeadsList = func() bool { return slices.Contains(host.Leading(), fanout.ListShard) }
	n.running.Go(func() { n.vouches.Run(ctx, mender) })
}

// beforeVouch returns what the node does before a vouch gives up the data of some groups.
func (n *Node) beforeVouch(config *Config) func(context.Context, []uint32) error {
	return func(ctx context.Context, lossy []uint32) error {
		shards := slices.DeleteFunc(slices.Clone(lossy), func(group uint32) bool { return group == placement.Directory })
		return n.vouches.Begin(ctx, config.Now(), shards)
	}
}

// holdRegistrations keeps them from a shard that may have erased rooms again. A later meeting could not be parted from such a room.
func (n *Node) holdRegistrations(group uint32, entry []byte) error {
	if len(entry) < 2 {
		return nil
	}
	if kind := command.Kind(entry[1]); kind != command.KindAssign && kind != command.KindAssigns {
		return nil
	}
	return n.vouches.Withheld(group)
}
