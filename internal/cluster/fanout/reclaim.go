package fanout

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
)

const (
	holdingsMethod, sessionHashesMethod, eraMethod = "holdings.v1", "session-hashes.v1", "era.v1"
	// lostMargin, in ms, is far more than a further lane's date of a registration can lie before the home's tick that preceded it.
	lostMargin = 60_000
	// reclaimStep bounds each call, and so how long a shard that is down delays one that was vouched for.
	reclaimStep    = 5 * time.Second
	reclaimsAtOnce = 32
)

// Reclaim gives a shard, at the start of an era, what the others hold for it: its rooms' further lanes, and the sign-outs.
// While a shard is unheard, it lists and disowns no lane, and only has the rooms wait that are seen to lack some. It is safe to repeat.
func (r *Router) Reclaim(ctx context.Context, id uint32, era shard.Era) error {
	holdings := make([]shard.Holdings, r.cluster.Shards())
	unheard := forEachShard(len(holdings), func(other uint32) (err error) {
		holdings[other], err = readInTime[shard.Holdings](ctx, r, other, holdingsMethod, shard.HoldingsQuestion{For: id, Since: era.LostFrom - lostMargin, Until: era.LostUntil})
		return err
	})
	var work errgroup.Group
	work.SetLimit(reclaimsAtOnce)
	rooms, signedOut := map[string][]command.FurtherLane{}, map[string]bool{}
	for _, own := range holdings[id].SignOuts {
		signedOut[own.ID] = true
	}
	for _, held := range holdings {
		for _, lane := range held.Lanes {
			rooms[lane.Name.Room] = append(rooms[lane.Name.Room], lane)
		}
		for _, signOut := range held.SignOuts {
			if int(id) < r.cluster.FoundingShards() && !signedOut[signOut.ID] {
				signedOut[signOut.ID] = true
				work.Go(func() error { return r.tellInTime(ctx, id, command.KindSignOut, &signOut) })
			}
		}
	}
	for _, lanes := range rooms {
		work.Go(func() error { return r.reclaimRoom(ctx, id, lanes, unheard != nil) })
	}
	return errors.Join(unheard, work.Wait())
}

// reclaimRoom takes the lanes of all the rooms that have had one id. early is as in a command.Reclaim.
func (r *Router) reclaimRoom(ctx context.Context, home uint32, lanes []command.FurtherLane, early bool) error {
	// The rooms come in the order in which their home made them, so each replaces the one before.
	slices.SortFunc(lanes, func(a, b command.FurtherLane) int {
		return cmp.Or(cmp.Compare(a.Name.Home, b.Name.Home), cmp.Compare(a.Name.Number, b.Name.Number))
	})
	for _, lane := range lanes {
		outdated, err := r.reclaimLane(ctx, home, &command.Reclaim{FurtherLane: lane, Early: early})
		if outdated && !early && err == nil {
			slog.Warn("a room has gone on without a lane that a vouch made its home forget, so the lane's reports are given up", "shard", lane.Shard, "lane", lane.Name.Number)
			err = r.tellInTime(ctx, lane.Shard, command.KindDisown, &lane.Name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *Router) reclaimLane(ctx context.Context, home uint32, c *command.Reclaim) (outdated bool, err error) {
	c.Sessions, err = readInTime[[]uint64](ctx, r, c.Shard, sessionHashesMethod, c.Name)
	if err != nil || len(c.Sessions) == 0 {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, reclaimStep)
	defer cancel()
	result, err := r.propose(ctx, home, command.KindReclaim, c)
	return result.Outdated, err
}

// Mended tells a shard that a step of that work is done.
func (r *Router) Mended(ctx context.Context, id uint32, c *command.Mended) error {
	c.Now = r.cluster.TrustedNow()
	return r.tellInTime(ctx, id, command.KindMended, c)
}

// ExpectReclaimed fails unless some shards are running, and have heard from all the others since their last vouch.
func (r *Router) ExpectReclaimed(ctx context.Context, shards []uint32) error {
	if !r.knowsEras() {
		return nil
	}
	for _, id := range shards {
		era, err := readInTime[shard.Era](ctx, r, id, eraMethod, struct{}{})
		if err != nil {
			return err
		}
		if era.Reclaiming {
			return apierr.New(apierr.Unavailable, "shard %d has yet to hear from every other what they hold for it", id)
		}
	}
	return nil
}

// LostFrom returns the earliest time after which the last vouch for any of some shards may have lost entries. With no shards it asks all.
// It returns the greatest time if none has had a vouch.
func (x *Erasures) LostFrom(ctx context.Context, shards []uint32) (int64, error) {
	earliest := int64(math.MaxInt64)
	if !x.router.knowsEras() {
		return earliest, nil
	}
	if len(shards) == 0 {
		shards = firstShards(x.router.cluster.Shards())
	}
	for _, id := range shards {
		era, err := readInTime[shard.Era](ctx, x.router, id, eraMethod, struct{}{})
		if err != nil {
			return 0, err
		}
		if era.Latest > 0 {
			earliest = min(earliest, era.LostFrom-lostMargin)
		}
	}
	return earliest, nil
}

// LacksShard reports whether a shard is certain not to run, as when the cluster that gave out a token had grown since the backup.
// This process's map may be behind. But every shard's log tells of an added shard before that takes a session.
func (r *Router) LacksShard(ctx context.Context, id uint32) bool {
	if int(id) < r.cluster.Shards() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, reclaimStep)
	defer cancel()
	first := <-scatter[shard.Votes](ctx, r, 1, votesMethod, shard.VotesQuestion{})
	return first.err == nil && first.reply.Shards > 0 && int(id) >= first.reply.Shards
}

func (r *Router) knowsEras() bool {
	m, _ := r.cluster.Map()
	return m.ClusterVersion() >= placement.VersionOfRelease6
}

func eraOf(replica *shard.Shard, _ struct{}) (shard.Era, error) { return replica.Era(), nil }

func readInTime[Reply, Q any](ctx context.Context, r *Router, id uint32, method string, question Q) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, reclaimStep)
	defer cancel()
	return readShard[Reply](ctx, r, id, method, question)
}

func (r *Router) tellInTime(ctx context.Context, id uint32, kind command.Kind, body any) error {
	ctx, cancel := context.WithTimeout(ctx, reclaimStep)
	defer cancel()
	_, err := r.propose(ctx, id, kind, body)
	return err
}
