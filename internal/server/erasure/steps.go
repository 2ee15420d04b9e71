package erasure

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"example.com/freezeframe/internal/cluster/fanout"
	"example.com/freezeframe/internal/cluster/shard/eraser"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/sleep"
)

// repeatWithin bounds one try at a step. The longest are a large room's and a name's in thousands of rooms, which go on where the last try stopped.
const repeatWithin = time.Minute

// identity tells an erasure from all others, whatever its number.
type identity struct {
	at     int64
	hashes eraser.Hashes
}

func (e *Erasure) identity() identity { return identity{e.At, e.Hashes} }

// piece is a hash of some of an erasure's sessions. With none, it stands for the erasure itself.
type piece struct {
	identity
	sessions eraser.Hash
}

func pieceOf(x *Erasure) piece {
	return piece{x.identity(), eraser.HashOf(string(encodeSessions(x.Sessions)))}
}

// steps is the finished pieces of a repeat, so that a try which runs out of time is not in vain.
type steps struct{ done sync.Map }

// once does a step, unless that has been done.
func (s *steps) once(ctx context.Context, step piece, do func(context.Context) error) error {
	if _, done := s.done.Load(step); done {
		return nil
	}
	if err := insist(ctx, do); err != nil {
		return err
	}
	s.done.Store(step, true)
	fanout.NoteErasureGain(ctx)
	return nil
}

// insist tries a step again while the cluster is busy or partly away.
func insist(ctx context.Context, step func(context.Context) error) error {
	for tries := 1; ctx.Err() == nil; tries++ {
		attempt, cancel := context.WithTimeout(ctx, repeatWithin)
		err := step(attempt)
		cancel()
		if err == nil || foundNothing(err) {
			return nil
		}
		if tries%quietTries == 0 {
			slog.Warn("cannot repeat an erasure yet", "error", err)
		}
		if !passing(err) || !sleep.For(ctx, retryAfter) {
			return err
		}
	}
	return apierr.New(apierr.Unavailable, "the erasures were not all repeated in time")
}

// passing reports whether another try may succeed.
func passing(err error) bool {
	outOfTime := errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled)
	return outOfTime || apierr.Is(err, apierr.Unavailable) || apierr.Is(err, apierr.Overloaded)
}

// unfinished tells the caller of a try that broke off if it has done something which the next need not do again.
func unfinished(err error, gains *fanout.ErasureGains) error {
	if !passing(err) || !gains.Any() {
		return err
	}
	refusal := apierr.New(apierr.Unavailable, "a part is done; ask again, which goes on from there (last: %v)", err)
	refusal.Unfinished = true
	return refusal
}
