package erasure

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/fanout"
	"example.com/freezeframe/internal/cluster/shard/eraser"
	"example.com/freezeframe/internal/cluster/shard/tombstone"
	"example.com/freezeframe/internal/lib/cborenc"
)

const (
	// repeatsAtOnce lets the repeats share the shards' fsyncs.
	repeatsAtOnce = 64
	// listedAtOnce keeps a command of the list under 1 MB.
	listedAtOnce = 200
)

// Encode returns the form in which a founding cluster is given what it owes. It is nil if that is nothing.
func (o *Owed) Encode() []byte {
	if len(o.Erasures)+len(o.Nodes) == 0 {
		return nil
	}
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, _ = w.Write(cborenc.Marshal(o)) // a buffer takes everything
	_ = w.Close()
	return packed.Bytes()
}

// DecodeOwed undoes Encode.
func DecodeOwed(encoded []byte) (owed Owed, _ error) {
	if len(encoded) == 0 {
		return owed, nil
	}
	r, err := gzip.NewReader(bytes.NewReader(encoded))
	if err != nil {
		return owed, err
	}
	plain, err := io.ReadAll(r)
	return owed, errors.Join(err, cborenc.Unmarshal(plain, &owed))
}

// Repeat makes the erasures that a restored cluster owes, and adds them to its list. The cluster must serve nothing until it has succeeded.
// Each spares what came after its time, so Repeat is safe to run twice, and on a backup that has some of them already.
func (e *Eraser) Repeat(ctx context.Context, encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	owed, err := DecodeOwed(encoded)
	if err != nil {
		return fmt.Errorf("the erasures to repeat are damaged: %w", err)
	}
	if err := e.repeatAll(ctx, &owed, new(steps)); err != nil {
		return err
	}
	if err := e.relist(ctx, owed.Erasures); err != nil {
		return err
	}
	slog.Info("repeated the erasures since the backup", "erasures", len(owed.Erasures))
	return nil
}

func (e *Eraser) repeatAll(ctx context.Context, owed *Owed, done *steps) error {
	var group errgroup.Group
	group.SetLimit(repeatsAtOnce)
	for _, inOrder := range bySubject(owed.Erasures) {
		group.Go(func() error {
			for _, erasure := range inOrder {
				if err := e.repeat(ctx, erasure, owed, done); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (e *Eraser) relist(ctx context.Context, erasures []Erasure) error {
	for some := range slices.Chunk(inPieces(erasures), listedAtOnce) {
		if err := insist(ctx, func(ctx context.Context) error { return e.List.add(ctx, some) }); err != nil {
			return err
		}
		fanout.NoteErasureGain(ctx)
	}
	return nil
}

// bySubject puts together the erasures in one room, and those of one person, as they would only get in each other's way.
func bySubject(erasures []Erasure) map[eraser.Hash][]Erasure {
	subjects := map[eraser.Hash][]Erasure{}
	for _, e := range erasures {
		subject := cmp.Or(e.Hashes.Room, e.Hashes.Participant)
		subjects[subject] = append(subjects[subject], e)
	}
	return subjects
}

// repeat buries an erasure's sessions, a command at a time, and then makes it again.
func (e *Eraser) repeat(ctx context.Context, x Erasure, owed *Owed, done *steps) error {
	some := x
	for some.Sessions = range tombstone.InParts(tombstone.InBuryingOrder(x.Sessions), fanout.BuriedAtOnce) {
		if err := done.once(ctx, pieceOf(&some), func(ctx context.Context) error { return e.Rooms.BuryAgain(ctx, some.Sessions, x.At) }); err != nil {
			return err
		}
	}
	return done.once(ctx, piece{identity: x.identity()}, func(ctx context.Context) error {
		// One with neither ids nor sessions may have found nothing. It then left no tombstone, and a whole repeat would take what was registered after it.
		if owed.afterVouch && !x.HasIDs() && len(x.Sessions) == 0 {
			return e.repeatInNotes(ctx, &x)
		}
		return e.eraseAgain(ctx, x, owed.UndoneBefore)
	})
}

func (e *Eraser) eraseAgain(ctx context.Context, x Erasure, undoneBefore int64) error {
	inRoom, ofName := x.Hashes.Room != eraser.Hash{}, x.Hashes.Participant != eraser.Hash{}
	if !x.HasIDs() {
		found, err := e.Rooms.Identify(ctx, x.Hashes, x.At)
		// A later room may be one whose home a vouch has lost, tombstones and all. So only an erasure that met nothing ends here.
		if err != nil || found.MadeSince && len(x.Sessions) == 0 {
			return err
		}
		if inRoom && found.Room == "" || ofName && found.Participant == "" {
			return e.repeatByHashes(ctx, &x, &found)
		}
		x.Room, x.Participant = found.Room, found.Participant
	}
	switch {
	case inRoom && !ofName && x.At < undoneBefore:
		return e.Rooms.EraseUndoneRoom(ctx, x.Room, x.At, x.Sessions)
	case inRoom:
		return e.Rooms.EraseAgain(ctx, x.Room, x.Participant, x.At)
	}
	if _, err := e.Rooms.BarName(ctx, x.Participant, x.At); err != nil {
		return err
	}
	_, err := e.eraseInEachRoom(ctx, x.Participant, x.At, new(sessions))
	return err
}

// repeatInNotes is for the erasure of a name that has neither ids nor sessions. If it found anything, that was notes on expired sessions.
func (e *Eraser) repeatInNotes(ctx context.Context, x *Erasure) error {
	found, err := e.Rooms.Identify(ctx, eraser.Hashes{Participant: x.Hashes.Participant}, x.At)
	for _, q := range found.Quoting {
		meant := x.Hashes.Room == eraser.Hash{} || x.Hashes.Room == eraser.HashOf(q.Room)
		if err == nil && meant && q.From <= x.At {
			err = e.Rooms.EraseQuotesAgain(ctx, q.Room, x.Hashes.Participant, x.At)
		}
	}
	return err
}

// repeatByHashes is for an erasure of which the backup has no session. The backend may still send those that the backup
// lacks, and notes can outlast every session of a participant.
func (e *Eraser) repeatByHashes(ctx context.Context, x *Erasure, found *eraser.Identified) error {
	if err := e.Rooms.BarHashed(ctx, x.Hashes, x.At); err != nil {
		return err
	}
	if !slices.ContainsFunc(found.Quoting, func(q eraser.Quoting) bool { return q.Room == found.Room && q.From <= x.At }) {
		return nil
	}
	return e.Rooms.EraseQuotesAgain(ctx, found.Room, x.Hashes.Participant, x.At)
}
