package fanout

import (
	"context"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
)

const pulseMethod = "pulse.v1"

// Pulse returns each shard's answer, or nil for one that gave none before ctx ended.
func (r *Router) Pulse(ctx context.Context, q *shard.PulseQuestion) []*shard.Pulse {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	all := make([]*shard.Pulse, r.cluster.Shards())
	replies := scatter[shard.Pulse](ctx, r, len(all), pulseMethod, q)
	for range all {
		got := <-replies
		all[got.shard] = got.reply
	}
	return all
}

// Review gives a shard the monitor's findings.
func (r *Router) Review(ctx context.Context, id uint32, review *command.Review) error {
	_, err := r.propose(ctx, id, command.KindReview, review)
	return err
}

var pulseOf = (*shard.Shard).Pulse
