package fanout

import (
	"context"
	"slices"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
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

// RelaysNow counts the rooms on each relay in the last few seconds.
func (r *Router) RelaysNow(ctx context.Context) (*query.RelayList, error) {
	const recentSeconds = 3
	seconds := query.RecentSeconds(r.now(), recentSeconds)
	pulses := r.Pulse(ctx, &shard.PulseQuestion{Seconds: seconds, Packed: true})
	if silent := slices.Index(pulses, nil); silent >= 0 {
		return nil, apierr.New(apierr.Unavailable, "some rooms are out of reach: no copy of shard %d answered in time", silent)
	}
	if err := r.checkAllAsked(ctx, len(pulses)); err != nil {
		return nil, err
	}
	return query.ListRelays(seconds, shard.SumRelays(pulses)), nil
}
