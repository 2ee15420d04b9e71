package fanout

import (
	"cmp"
	"context"
	"sync"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/eraser"
	"example.com/freezeframe/internal/cluster/shard/tombstone"
)

const (
	identifyMethod       = "identify.v1"
	erasedSessionsMethod = "erased-sessions.v1"
)

// Identify finds the ids of an erasure of which only their hashes were kept. It leaves out one that no shard has,
// and the room of a name if that was made after the erasure's time, which left no tombstone.
func (x *Erasures) Identify(ctx context.Context, hashes eraser.Hashes, at int64) (all eraser.Identified, err error) {
	var mu sync.Mutex
	err = forEachShard(x.router.cluster.Shards(), func(id uint32) error {
		found, err := readShard[eraser.Identified](ctx, x.router, id, identifyMethod, hashes)
		mu.Lock()
		defer mu.Unlock()
		all.Room, all.Participant = cmp.Or(all.Room, found.Room), cmp.Or(all.Participant, found.Participant)
		all.Quoting = append(all.Quoting, found.Quoting...)
		return err
	})
	// The repeat of a room's erasure spares a later room by itself, and must still look for the lanes of the earlier one.
	if ofName := hashes.Participant != (eraser.Hash{}); err != nil || all.Room == "" || !ofName {
		return all, err
	}
	home, err := x.router.locate(ctx, all.Room)
	if err != nil {
		return all, err
	}
	standing, err := readShard[eraser.Standing](ctx, x.router, home, standingMethod, eraser.StandingQuestion{Room: all.Room})
	if standing.Created >= at {
		all.Room, all.MadeSince = "", true
	}
	return all, err
}

// BarHashed leaves the tombstone of an erasure whose ids are not to be had. No home can be found by a hash, so every shard gets it.
// For a name in every room, it also removes the notes that had it by then.
func (x *Erasures) BarHashed(ctx context.Context, hashes eraser.Hashes, at int64) error {
	_, err := x.bar(ctx, hashes, at)
	return err
}

// ErasedSessions returns the sessions in a room that an erasure has met: those of a participant, or else all.
func (x *Erasures) ErasedSessions(ctx context.Context, room, participant string) ([]command.ErasedSession, error) {
	home, err := x.router.locate(ctx, room)
	if err != nil {
		return nil, err
	}
	noteProgress(ctx)
	return readShard[[]command.ErasedSession](ctx, x.router, home, erasedSessionsMethod, eraser.StandingQuestion{Room: room, Participant: participant})
}

// FingerprintsIn is ErasedSessions for those that existed by a time, in a room that only a hash names. No home can be found by that, so every shard is asked.
func (x *Erasures) FingerprintsIn(ctx context.Context, room eraser.Hash, by int64) ([]command.ErasedSession, error) {
	var mu sync.Mutex
	var all []command.ErasedSession
	q := eraser.StandingQuestion{Hashed: &eraser.HashedRoom{Room: room, By: by}}
	err := forEachShard(x.router.cluster.Shards(), func(id uint32) error {
		found, err := readShard[[]command.ErasedSession](ctx, x.router, id, erasedSessionsMethod, q)
		mu.Lock()
		defer mu.Unlock()
		all = append(all, found...)
		return err
	})
	return tombstone.FingerprintsOf(all).Entries(), err
}

// BuryAgain gives every shard of a restored cluster what ErasedSessions had returned after an erasure.
func (x *Erasures) BuryAgain(ctx context.Context, sessions []command.ErasedSession, at int64) error {
	return forEachShard(x.router.cluster.Shards(), func(shard uint32) error { return x.buryHomeless(ctx, shard, sessions, at) })
}

// BuriedAtOnce, in bytes, keeps a command under 1 MB.
const BuriedAtOnce = 440_000

func (x *Erasures) buryHomeless(ctx context.Context, shard uint32, sessions []command.ErasedSession, at int64) error {
	for some := range tombstone.InParts(sessions, BuriedAtOnce) {
		if err := done(x.router.propose(ctx, shard, command.KindErasePerson, &command.ErasePerson{Sessions: some, At: at})); err != nil {
			return err
		}
	}
	return nil
}

// EraseQuotesAgain removes such notes in one room.
// The erasure of any name takes all of a room's notes, so the hash serves as the id.
func (x *Erasures) EraseQuotesAgain(ctx context.Context, room string, participant eraser.Hash, at int64) error {
	home, err := x.router.locate(ctx, room)
	if err != nil {
		return err
	}
	c := &command.Erase{Lane: command.LaneName{Room: room}, Participant: participant.String(), Repeats: at, Now: x.router.cluster.TrustedNow()}
	return done(x.router.proposeThawed(ctx, home, command.KindErase, c))
}
