package fanout

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/eraser"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/caller"
	"example.com/freezeframe/internal/lib/sleep"
)

const (
	standingMethod = "standing.v1"
	// attemptLife is the longest that a command of an erasure may take to reach its log. A proposer that still waits then looks again.
	attemptLife = 5 * time.Second
	lookAgain   = 20 * time.Millisecond
)

var (
	errOutdated = apierr.New(apierr.Unavailable, "the room changed meanwhile; try again")
	// An erasure that has lain in a paused process's socket may have been made elsewhere since, and would now take what came after.
	// So each reads its time, or the room that it means, and then makes sure that its caller still waits.
	errAbandoned = apierr.New(apierr.Unavailable, "the erasure was not made in time; try again")
	errNoTick    = apierr.New(apierr.Unavailable, "the room's shard has no time yet by which to date the erasure; try again")
)

// Erasures takes rooms and names out of every shard that has them, and keeps the list of what it took.
// Each step is safe to repeat, and all that it must remember is in the shards.
type Erasures struct{ router *Router }

// EraseRoom removes a room's sessions, reports and notes. If it fails, the room may stay hidden, and a repeat finishes the job.
func (x *Erasures) EraseRoom(ctx context.Context, room string) error {
	return x.eraseAndSweep(ctx, room, "", 0, nil)
}

// EraseRoomSince is EraseRoom for a caller that has been trying since a time. It spares a room that has begun under the id meanwhile.
// If an earlier try has erased the room, it returns when.
func (x *Erasures) EraseRoomSince(ctx context.Context, room string, since int64) (erasedAt int64, err error) {
	err = x.eraseAndSweep(ctx, room, "", 0, func(standing *eraser.Standing) (bool, error) {
		switch {
		case standing.Erasing:
		case standing.ErasedAt >= since:
			erasedAt = standing.ErasedAt
			return true, nil
		case standing.Created > since:
			return true, apierr.New(apierr.Conflict, "room %q began after its erasure was first tried, so it was left alone; erase it again if it must go too", room)
		}
		return false, nil
	})
	return erasedAt, err
}

// EraseName removes a participant's name from a room, and the room's notes that may quote it.
func (x *Erasures) EraseName(ctx context.Context, room, participant string) error {
	return x.eraseAndSweep(ctx, room, participant, 0, nil)
}

// EraseAgain repeats an erasure that was made at a time: of a participant's name, or else of the room.
// It spares a room that was made since. That of a name spares the sessions that have been registered and have joined since.
func (x *Erasures) EraseAgain(ctx context.Context, room, participant string, at int64) error {
	return x.eraseAndSweep(ctx, room, participant, at, nil)
}

// EraseBarredName is EraseName or, with a time, EraseAgain, for one of the many rooms of a name that BarName has swept the shards for.
func (x *Erasures) EraseBarredName(ctx context.Context, room, participant string, repeats int64) error {
	return x.erase(ctx, room, participant, repeats, nil)
}

// HasErasedName reports whether the last erasure of a participant's name in a room has run to its end. It is false if there was none.
func (x *Erasures) HasErasedName(ctx context.Context, room, participant string) (bool, error) {
	standing, err := x.newErasure(room, participant, 0).look(ctx)
	return standing.NameErased, err
}

// sparing reports whether an erasure must leave a room as it stands, and what its outcome is then.
type sparing func(*eraser.Standing) (bool, error)

func (x *Erasures) eraseAndSweep(ctx context.Context, room, participant string, repeats int64, spares sparing) error {
	err := x.erase(ctx, room, participant, repeats, spares)
	unknown := apierr.Is(err, apierr.UnknownRoom) || apierr.Is(err, apierr.UnknownParticipant)
	if err != nil && !unknown && !apierr.Is(err, apierr.Conflict) {
		return err
	}
	noteProgress(ctx)
	found, failed := x.sweep(ctx, room, participant, repeats)
	noteProgress(ctx)
	if failed == nil && participant == "" {
		failed = x.announceErasure(ctx)
	}
	if failed != nil || found && unknown {
		return failed
	}
	return err
}

// BarName keeps a participant's name out of what any room is yet to be told of their sessions up to a time, which is now if it is 0.
// It also removes the notes that had it by then, and reports whether any has had it.
func (x *Erasures) BarName(ctx context.Context, participant string, at int64) (bool, error) {
	repeats := at
	if at == 0 {
		at = x.router.awaitClock(ctx)
		if at == 0 {
			return false, apierr.New(apierr.Unavailable, "this node's clock is not confirmed by the others; ask another node")
		}
	}
	hashes := eraser.Hashes{Participant: eraser.HashOf(participant)}
	barred, err := x.bar(ctx, hashes, at)
	if err == nil && repeats == 0 && barred.ErasedAt >= at {
		// A clock that is ahead of this one has dated a tick or an earlier erasure, and this one must be later.
		at = barred.ErasedAt + 1
		_, err = x.bar(ctx, hashes, at)
	}
	noteErasureTime(ctx, at)
	if err == nil {
		err = x.eraseInFurtherLanes(ctx, participant, at)
	}
	if err != nil {
		return false, err
	}
	swept, err := x.sweep(ctx, "", participant, repeats)
	return barred.Quoted || swept, err
}

// bar leaves a tombstone on every shard, and returns the greatest of their results.
func (x *Erasures) bar(ctx context.Context, hashes eraser.Hashes, at int64) (all command.Result, _ error) {
	var mu sync.Mutex
	if !caller.Waits(ctx) {
		return all, errAbandoned
	}
	c := hashes.ForEveryShard(at)
	for {
		shards := x.router.cluster.Shards()
		err := forEachShard(shards, func(shard uint32) error {
			result, err := x.router.propose(ctx, shard, command.KindErasePerson, c)
			mu.Lock()
			defer mu.Unlock()
			all.Quoted, all.ErasedAt, all.Shards = all.Quoted || result.Quoted, max(all.ErasedAt, result.ErasedAt), max(all.Shards, result.Shards)
			return done(result, err)
		})
		// A shard that this process has not heard of may have inherited the others' tombstones already.
		if err != nil || all.Shards <= shards {
			return all, err
		}
		if !sleep.For(ctx, lookAgain) {
			return all, errShardsAdded
		}
	}
}

// done gives errOutdated if a command did nothing because its proposer knew too little.
func done(result command.Result, err error) error {
	if err == nil && (result.Outdated || result.Later) {
		return errOutdated
	}
	return err
}

func unknownParticipant(room, participant string) error {
	return apierr.New(apierr.UnknownParticipant, "room %q has no participant with the id %q, so nothing was erased; give the id, not the name", room, participant)
}

// concernsAny reports whether the room has a session or a note with a name that is to be erased.
func (e *erasure) concernsAny(ctx context.Context) (bool, error) {
	c := &e.first
	if e.buried && c.Repeats == 0 || e.quotedFrom != 0 && (c.Repeats == 0 || e.quotedFrom <= c.Repeats) {
		return true, nil
	}
	found, err := e.router.openToErase(e.room).Ask(ctx, &scan.Question{People: []string{c.Participant}})
	return err == nil && slices.ContainsFunc(found.People, func(m scan.Member) bool {
		// A repeat may just have taken the name of a session that was registered ahead. The home knows which notes that concerns.
		return c.Repeats == 0 || m.From <= c.Repeats || m.Name == ""
	}), err
}

// erasure is one attempt at erasing a room or names in it.
type erasure struct {
	*Erasures
	room string
	home uint32
	// first is the command for the home lane.
	first command.Erase
	// quotedFrom and buried are as in eraser.Standing.
	quotedFrom int64
	buried     bool
}

func (x *Erasures) newErasure(room, participant string, repeats int64) *erasure {
	return &erasure{Erasures: x, room: room, first: command.Erase{Lane: command.LaneName{Room: room}, Participant: participant, Repeats: repeats}}
}

// erase starts again for as long as the room changes under it, but never erases another room of the same id.
func (x *Erasures) erase(ctx context.Context, room, participant string, repeats int64, spares sparing) error {
	for meant := uint64(0); ; {
		e := x.newErasure(room, participant, repeats)
		standing, err := e.look(ctx)
		if err != nil {
			return err
		}
		if !caller.Waits(ctx) {
			return errAbandoned
		}
		if standing.Room.Lanes == 0 && standing.Now == 0 {
			if !sleep.For(ctx, lookAgain) {
				return errNoTick
			}
			continue
		}
		noteErasureTime(ctx, x.timeIfNothingFound(&standing))
		if spares != nil {
			if spared, outcome := spares(&standing); spared {
				return outcome
			}
		}
		if participant == "" && meant != 0 && standing.Room.Home != meant {
			return nil // another erasure has removed it
		}
		meant = standing.Room.Home
		if participant != "" {
			err = e.eraseName(ctx)
		} else {
			err = e.eraseRoom(ctx)
		}
		if !errors.Is(err, errOutdated) || !sleep.For(ctx, lookAgain) {
			return err
		}
	}
}

// timeIfNothingFound dates an erasure that may leave no tombstone. A room is dated by its home's last tick, so
// only by that time does a repeat know a room that is made next from the one that was meant.
func (x *Erasures) timeIfNothingFound(standing *eraser.Standing) int64 {
	if standing.Now == 0 || standing.Room.Lanes > 0 {
		return x.router.cluster.TrustedNow()
	}
	return max(standing.Now, standing.ErasedAt)
}

// look finds the room's home, and what the erasure is meant for.
func (e *erasure) look(ctx context.Context) (standing eraser.Standing, err error) {
	e.home, err = e.router.locate(ctx, e.room)
	if err != nil {
		return standing, err
	}
	standing, err = readShard[eraser.Standing](ctx, e.router, e.home, standingMethod, eraser.StandingQuestion{Room: e.room, Participant: e.first.Participant})
	noteProgress(ctx)
	e.quotedFrom, e.buried = standing.QuotedFrom, len(standing.Buried) > 0
	life := attemptLife
	if deadline, set := ctx.Deadline(); set {
		life = min(life, time.Until(deadline))
	}
	e.first.Basis = new(standing.Room.Basis())
	e.first.Basis.Until = max(standing.Now, e.router.cluster.TrustedNow()) + max(1, life.Milliseconds())
	return standing, err
}

func (e *erasure) eraseRoom(ctx context.Context) error {
	e.first.Begin = true
	found, err := e.eraseLanes(ctx)
	if err != nil || found.Room.Lanes == 0 {
		return err
	}
	return e.end(ctx, command.Erase{Now: e.router.cluster.TrustedNow()})
}

// eraseName fails unless the room is known to have had the participant, as their id may be a mistyped name.
// A repeat then leaves its tombstones, and spares the notes.
func (e *erasure) eraseName(ctx context.Context) error {
	var known bool
	var err error
	if e.first.Repeats == 0 {
		known, err = e.expectName(ctx)
		if err != nil {
			return err
		}
	}
	e.first.Begin = true
	begun, err := e.eraseLanes(ctx)
	if err == nil && e.first.Repeats != 0 {
		known, err = e.expectName(ctx)
	}
	if err == nil && begun.Room.Lanes > 0 {
		err = e.end(ctx, command.Erase{End: true, Now: begun.ErasedAt})
	}
	if err != nil || known || begun.Quoted || e.first.Repeats != 0 {
		return err
	}
	return apierr.New(apierr.UnknownParticipant, "room %q is gone, and is not known to have had a participant with the id %q; give the id, not the name", e.room, e.first.Participant)
}

// expectName fails if the room shows that it has no such participant. One that is hidden or gone shows nothing.
func (e *erasure) expectName(ctx context.Context) (known bool, _ error) {
	switch found, err := e.concernsAny(ctx); {
	case found, apierr.Is(err, apierr.UnknownRoom):
		// A room is hidden as soon as it expires, and its names stay on disk for a day more.
		return found, nil
	case err != nil:
		return false, err
	}
	return false, unknownParticipant(e.room, e.first.Participant)
}

// eraseLanes applies the first command to the home lane, and then its like to every other.
func (e *erasure) eraseLanes(ctx context.Context) (command.Result, error) {
	noteProgress(ctx)
	defer noteProgress(ctx)
	e.first.Now = e.router.cluster.TrustedNow()
	found, err := e.router.proposeThawed(ctx, e.home, command.KindErase, &e.first)
	if err := done(found, err); err != nil {
		return found, err
	}
	if found.Room.Lanes == 0 && !found.Repeated {
		return found, shard.UnknownRoom(e.room)
	}
	noteErasureTime(ctx, found.ErasedAt)
	noteProgress(ctx)
	further := e.first
	further.Begin, further.Now, further.HomeShard = false, max(further.Now, found.ErasedAt), e.home
	if !further.OfName() {
		further.Basis = nil // the room is hidden for good, so this cannot come too late
	}
	quoted, err := e.eraseFurther(ctx, &found, further)
	found.Quoted = found.Quoted || quoted
	return found, err
}

// end gives the home lane the erasure's last command.
func (e *erasure) end(ctx context.Context, last command.Erase) error {
	last.Lane, last.Participant, last.Repeats, last.Sifts = e.first.Lane, e.first.Participant, e.first.Repeats, e.first.Sifts
	last.Basis = e.first.Basis.AnyNames()
	return done(e.router.proposeThawed(ctx, e.home, command.KindErase, &last))
}

func (replicas Replicas) standing(ctx context.Context, request *shardRequest[eraser.StandingQuestion]) (eraser.Standing, error) {
	replica, err := replicas(ctx, request.Shard, request.After)
	if err != nil {
		return eraser.Standing{}, err
	}
	return replica.Standing(&request.Question)
}
