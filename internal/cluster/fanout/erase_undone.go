package fanout

import (
	"context"
	"log/slog"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/tombstone"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/report"
)

// EraseUndoneRoom is EraseAgain for a room that may have served since the erasure was undone, by a false vouch or by a restore
// of a release before 4.0.0. A later meeting that has joined the erased one must not be lost, so the earlier one is then
// sifted out. It loses only its names if the erasure is from before 4.0.0, or an upgrade from 5.0.0 is not complete.
// The erased sessions, where they are known, keep one that was registered ahead from passing for a later meeting.
func (x *Erasures) EraseUndoneRoom(ctx context.Context, room string, at int64, erased []command.ErasedSession) error {
	e := x.newErasure(room, "", at)
	standing, err := e.look(ctx)
	if err != nil {
		return err
	}
	// Earlier releases noted neither an erasure's sessions nor a room's latest registration.
	unusedSince := len(erased) > 0 && standing.Registered < at
	if unusedSince || standing.Room.Lanes == 0 || standing.Erasing || max(standing.ErasedAt, standing.Created) >= at {
		return x.EraseAgain(ctx, room, "", at)
	}
	found, err := x.router.openToErase(room).Ask(ctx, &scan.Question{Everyone: true})
	if err != nil {
		return err
	}
	earlier, wentOn, latestJoin := map[string]bool{}, false, at
	for _, s := range erased {
		latestJoin = max(latestJoin, s.JoinedAt)
	}
	listed := tombstone.FingerprintsOf(erased).Index(room)
	for _, m := range found.People {
		wasAhead := m.From == latestJoin || listed(&report.Session{ID: m.Session, Participant: m.Participant, JoinedAt: m.From})
		wentOn = wentOn || m.From > at && !wasAhead
		// A crowd has only its latest joined_at. The erasure of a name spares a later meeting's sessions by itself.
		if m.Name != "" && m.From <= latestJoin {
			earlier[m.Participant] = true
		}
	}
	if !wentOn {
		return x.EraseAgain(ctx, room, "", at)
	}
	// A release that named no sessions spared those that were registered ahead, and sifting would take them.
	if len(erased) > 0 && x.router.knowsEras() {
		return e.sift(ctx)
	}
	for participant := range earlier {
		// One who has only the later meeting's sessions counts as unknown.
		if err := x.EraseAgain(ctx, room, participant, at); err != nil && !apierr.Is(err, apierr.UnknownParticipant) {
			return err
		}
	}
	if len(earlier) > 0 {
		slog.Warn("an erased meeting has come back into one room with a later one, so it has lost only its names; erase the room if both must go", "room", room)
	}
	return nil
}

// sift takes the erased meeting out of each lane, and ends at the home, whose tombstone then says that all is done.
func (e *erasure) sift(ctx context.Context) error {
	if _, err := e.look(ctx); err != nil {
		return err
	}
	e.first.Sifts = true
	if err := e.eraseRoom(ctx); err != nil {
		return err
	}
	if _, err := e.sweep(ctx, e.room, "", e.first.Repeats); err != nil {
		return err
	}
	return e.announceErasure(ctx)
}
