package fanout

import (
	"context"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/shard/command"
)

// Every request of the console asks whether its sign-in has ended, so the answer must not depend on any one shard.
// A sign-out therefore counts as recorded only once every founding shard has it, and then any of them can answer.

const (
	signedOutMethod = "signed-out.v1"
	// signedOutWait is how long a sign-in's own shard is asked alone, and then how long the others have to contradict one another.
	signedOutWait = 250 * time.Millisecond
)

// SignOut ends a sign-in to the console, for every process. If it fails, the shards in reach have still recorded it.
func (r *Router) SignOut(ctx context.Context, id string, until time.Time) error {
	var group errgroup.Group
	for shard := range uint32(r.cluster.FoundingShards()) {
		group.Go(func() error {
			// A sign-out is sent again and again while one shard is down, which must not fill the logs of the others.
			if ended, _ := readShard[bool](ctx, r, shard, signedOutMethod, id); ended {
				return nil
			}
			_, err := r.propose(ctx, shard, command.KindSignOut, &command.SignOut{ID: id, Until: until.UnixMilli()})
			return err
		})
	}
	return group.Wait()
}

// SignedOut reports whether a sign-in was ended. It asks the sign-in's own shard, and all the others if that one does not answer.
func (r *Router) SignedOut(ctx context.Context, id string) (bool, error) {
	own, shards := r.keyShard(id), uint32(r.cluster.FoundingShards())
	if !strings.HasPrefix(id, command.SignInMark) {
		return readShard[bool](ctx, r, own, signedOutMethod, id)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		shard uint32
		ended bool
		err   error
	}
	answers, asked := make(chan answer, shards), uint32(0)
	askUpTo := func(count uint32) {
		for ; asked < count; asked++ {
			shard := (own + asked) % shards
			go func() {
				ended, err := readShard[bool](ctx, r, shard, signedOutMethod, id)
				answers <- answer{shard, ended, err}
			}()
		}
	}
	askUpTo(1)
	waited := time.NewTicker(signedOutWait)
	defer waited.Stop()
	var failure error
	holds := false
	for left := shards; left > 0; {
		select {
		case a := <-answers:
			left--
			switch {
			case a.err != nil:
				failure = a.err
				askUpTo(shards)
			case a.ended || a.shard == own:
				return a.ended, nil
			default:
				// This shard may have missed a sign-out that is still owed, and that a slower one has.
				holds = true
			}
		case <-waited.C:
			if holds {
				return false, nil
			}
			askUpTo(shards)
		}
	}
	if holds {
		return false, nil
	}
	return false, failure
}
