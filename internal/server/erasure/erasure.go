// Package erasure keeps what an operator has erased from coming back with a backup.
//
// An erasure is made first, in the shards. Then it gets the next number in a list that shard 0 keeps, and every node
// copies that list into its audit log. The operator is told of success only once a majority of the nodes has the
// erasure on disk. Two majorities share a node, so the logs of any majority hold every erasure that succeeded.
//
// A backup notes the list's last number before it cuts the shards. Only what has been made gets a number, so the
// backup lacks no erasure up to that one. A restore repeats all the later ones before its cluster serves anything,
// and the numbers show whether one is missing. No new meeting can therefore be mixed up with an erased one.
//
// The nodes change, so the list also says who they are. Whenever a node has logged the whole list, it adds a mark
// with those members. A restore counts only logs that have a mark, against the members of the latest mark. That mark
// follows all the erasures that were numbered under earlier members, and a majority holds the rest. A node that is
// new, or has a new log, thus counts for nothing until it has caught up. Nodes that have missed a change of members
// could still pass for a majority of the earlier ones, so the first erasure after a change waits until they cannot.
package erasure

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/fanout"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/eraser"
	"example.com/freezeframe/internal/cluster/shard/tombstone"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/cborenc"
)

const (
	// roomsAtOnce lets one request erase a name in some thousand rooms.
	roomsAtOnce = 32
	// staysAtOnce is a page of the search for a person's rooms. Each page reads all their postings, so pages must be few.
	staysAtOnce = 10_000
	// stepWithin outlasts an election with room to spare.
	stepWithin = 5 * time.Second
)

// Rooms is the steps of an erasure in the shards. fanout.Erasures has them, and describes them.
type Rooms interface {
	EraseRoom(ctx context.Context, room string) error
	EraseRoomSince(ctx context.Context, room string, since int64) (erasedAt int64, err error)
	EraseName(ctx context.Context, room, participant string) error
	BarName(ctx context.Context, participant string, at int64) (quoted bool, err error)
	EraseBarredName(ctx context.Context, room, participant string, repeats int64) error
	HasErasedName(ctx context.Context, room, participant string) (bool, error)
	ErasedSessions(ctx context.Context, room, participant string) ([]command.ErasedSession, error)
	UnlistedSessions(ctx context.Context, room string, after *command.Listed) (tombstone.Page, error)
	NoteListed(ctx context.Context, room string, upTo *command.Listed) error
	FingerprintsIn(ctx context.Context, room eraser.Hash, by int64) ([]command.ErasedSession, error)
	Stays(ctx context.Context, q *scan.StaysQuestion) (scan.Stays, error)

	EraseAgain(ctx context.Context, room, participant string, at int64) error
	EraseUndoneRoom(ctx context.Context, room string, at int64, erased []command.ErasedSession) error
	Identify(ctx context.Context, hashes eraser.Hashes, at int64) (eraser.Identified, error)
	BarHashed(ctx context.Context, hashes eraser.Hashes, at int64) error
	LostFrom(ctx context.Context, shards []uint32) (int64, error)
	BuryAgain(ctx context.Context, sessions []command.ErasedSession, at int64) error
	EraseQuotesAgain(ctx context.Context, room string, participant eraser.Hash, at int64) error
}

// Request names a room, a participant's name in a room, or a participant's name in every room.
type Request struct {
	Room, Participant string
	// Since, if set, is when the caller first tried to erase the room. A room that has begun under the id since then is spared.
	Since int64
}

// Erasure is one that has been made.
type Erasure struct {
	_ struct{} `cbor:",toarray"`
	// Number is 0 until it is in the list.
	Number uint64
	// At, in Unix ms, parts what it took from what it spared.
	At     int64
	Hashes eraser.Hashes
	// The ids are empty if it found nothing, as one of them may then be a mistyped name. The list never has them.
	Room, Participant string
	// Sessions are those that it took, or whose name it took. A backup may lack them, and their next registration need not show their age.
	Sessions []command.ErasedSession
}

// UnmarshalCBOR also reads one that was stored before it had Sessions.
func (e *Erasure) UnmarshalCBOR(stored []byte) error {
	type plain Erasure
	return cborenc.UnmarshalGrown(stored, 6, (*plain)(e))
}

func made(room, participant string, at int64) Erasure {
	return Erasure{At: at, Hashes: eraser.Hashes{Room: eraser.HashOf(room), Participant: eraser.HashOf(participant)}, Room: room, Participant: participant}
}

// HasIDs reports whether more than the hashes is known.
func (e *Erasure) HasIDs() bool { return e.Room != "" || e.Participant != "" }

func (e *Erasure) listed() command.ListedErasure {
	return command.ListedErasure{At: e.At, Room: e.Hashes.Room.String(), Participant: e.Hashes.Participant.String(), Sessions: e.Sessions}
}

// Eraser makes erasures.
type Eraser struct {
	Rooms Rooms
	List  *List
	// Vouches is nil in an edge.
	Vouches    *Vouches
	Unfinished *LastRun
	Now        func() time.Time
}

// Erase succeeds once a restore can no longer undo the erasure.
// One that finds nothing is numbered too, and returned with its error, since an older backup may have what it names.
func (e *Eraser) Erase(ctx context.Context, r Request) (Erasure, error) {
	ctx, gains := fanout.WithErasureGains(ctx)
	whole, err := e.eraseAndList(ctx, r)
	return whole, unfinished(err, gains)
}

func (e *Eraser) eraseAndList(ctx context.Context, r Request) (Erasure, error) {
	var parts []Erasure
	var at int64
	var met sessions
	var outcome error
	if r.Room == "" {
		at, parts, outcome = e.erasePerson(ctx, r.Participant, &met)
	} else {
		at, outcome = e.eraseInRoom(ctx, r, &met)
	}
	whole := made(r.Room, r.Participant, cmp.Or(at, e.Now().UnixMilli()))
	if foundNothing(outcome) {
		whole.Room, whole.Participant = "", ""
	} else if outcome != nil {
		return Erasure{}, outcome
	}
	whole.Sessions = met.list
	number, err := e.secure(ctx, append(parts, whole))
	if err != nil {
		return Erasure{}, err
	}
	whole.Number = number
	return whole, outcome
}

func (e *Eraser) secure(ctx context.Context, erasures []Erasure) (number uint64, _ error) {
	number, err := e.List.secure(ctx, inPieces(erasures))
	if err != nil {
		return 0, apierr.New(apierr.Unavailable, "the cluster no longer has this, but a restore could bring it back, so erase it again: %v", err)
	}
	return number, nil
}

// listSessions has the nodes log an erased room's sessions, page by page, and returns the time under which they did.
// It leaves those of a small room in met, for the erasure's own entry.
func (e *Eraser) listSessions(ctx context.Context, room string, at int64, met *sessions) (int64, error) {
	for after := (*command.Listed)(nil); after == nil || !after.IsLast(); {
		page, err := e.Rooms.UnlistedSessions(ctx, room, after)
		if page.UpTo == nil || err != nil {
			met.list = page.Sessions
			return at, err
		}
		// Every try lists them under the time of the room's removal, so that a restore joins the pages.
		some := made(room, "", cmp.Or(page.UpTo.ErasedAt, at))
		some.Sessions, after, at = page.Sessions, page.UpTo, max(at, some.At)
		if len(some.Sessions) > 0 {
			_, err = e.secure(ctx, []Erasure{some})
		}
		if err == nil {
			err = e.Rooms.NoteListed(ctx, room, after)
		}
		if err != nil {
			return 0, err
		}
	}
	return at, nil
}

func foundNothing(err error) bool {
	return apierr.Is(err, apierr.UnknownRoom) || apierr.Is(err, apierr.UnknownParticipant)
}

func (e *Eraser) eraseInRoom(ctx context.Context, r Request, met *sessions) (at int64, err error) {
	ctx, cancel := fanout.WhileErasureAdvances(ctx, stepWithin)
	defer cancel()
	ctx, erased := fanout.WithErasureTime(ctx)
	switch {
	case r.Participant != "":
		err = e.Rooms.EraseName(ctx, r.Room, r.Participant)
	case r.Since != 0:
		at, err = e.Rooms.EraseRoomSince(ctx, r.Room, r.Since)
	default:
		err = e.Rooms.EraseRoom(ctx, r.Room)
	}
	at = cmp.Or(at, erased.At())
	switch {
	case err != nil:
	case r.Participant != "":
		err = met.addFrom(ctx, e.Rooms, r.Room, r.Participant)
	default:
		at, err = e.listSessions(ctx, r.Room, at, met)
	}
	if errors.Is(err, context.Canceled) {
		err = apierr.New(apierr.Unavailable, "a shard did not take its part of the erasure in time; try again")
	}
	return at, err
}

// erasePerson bars a name on every shard at one time, and then erases it in each of the person's rooms at a later one.
// They may join a room meanwhile. The erasure then takes more in that room, which is listed as a part with its own time.
func (e *Eraser) erasePerson(ctx context.Context, participant string, met *sessions) (at int64, parts []Erasure, _ error) {
	// Barring reaches what the search cannot find: a registration on its way, or a note on a session that has expired.
	barring, barred := fanout.WithErasureTime(ctx)
	quoted, err := e.Rooms.BarName(barring, participant, 0)
	if err != nil {
		return 0, nil, err
	}
	at = barred.At()
	erasedAt, err := e.eraseInEachRoom(ctx, participant, 0, met)
	if err != nil {
		return 0, nil, err
	}
	if len(erasedAt) == 0 && !quoted {
		return at, nil, apierr.New(apierr.UnknownParticipant, "No room has a participant %q.", participant)
	}
	joinedSince, err := e.roomsOf(ctx, participant, at)
	for room := range joinedSince {
		if erasedAt[room] > at {
			parts = append(parts, made(room, participant, erasedAt[room]))
		}
	}
	return at, parts, err
}

// eraseInEachRoom returns the time of each room's erasure.
func (e *Eraser) eraseInEachRoom(ctx context.Context, participant string, repeats int64, met *sessions) (map[string]int64, error) {
	rooms, err := e.roomsOf(ctx, participant, clock.Always.From)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	times := map[string]int64{}
	var group errgroup.Group
	group.SetLimit(roomsAtOnce)
	for room := range rooms {
		group.Go(func() error {
			ctx, erased := fanout.WithErasureTime(ctx)
			err := e.eraseUnlessDone(ctx, room, participant, repeats, rooms[room])
			if err == nil {
				err = met.addFrom(ctx, e.Rooms, room, participant)
			}
			mu.Lock()
			defer mu.Unlock()
			// A room in which nothing is found has expired or been erased meanwhile.
			if err != nil && !foundNothing(err) {
				return err
			}
			times[room] = erased.At()
			return nil
		})
	}
	err = group.Wait()
	if err != nil && ctx.Err() != nil {
		err = apierr.New(apierr.Unavailable, "the request ran out of time with %d of %d rooms done; erase again, which goes on from there (last: %v)", len(times), len(rooms), err)
	}
	return times, err
}

// eraseUnlessDone passes over a room that an earlier try has finished, so that each try gets further than the last.
func (e *Eraser) eraseUnlessDone(ctx context.Context, room, participant string, repeats int64, named bool) error {
	if !named {
		if done, err := e.Rooms.HasErasedName(ctx, room, participant); done || err != nil {
			return err
		}
	}
	err := e.Rooms.EraseBarredName(ctx, room, participant, repeats)
	if err == nil && named && repeats == 0 {
		fanout.NoteErasureGain(ctx)
	}
	return err
}

// roomsOf returns the rooms of a participant's sessions that joined after a time, and whether any of those has a name or a left_reason.
func (e *Eraser) roomsOf(ctx context.Context, participant string, joinedAfter int64) (map[string]bool, error) {
	rooms := map[string]bool{}
	q := scan.StaysQuestion{Participant: participant, Span: clock.Span{From: joinedAfter, To: clock.Always.To}, Expired: true, Limit: staysAtOnce}
	for {
		stays, err := e.Rooms.Stays(ctx, new(q)) // a copy, as a call that was hedged may still read it
		for _, stay := range stays.List {
			q.After = new(stay.Key())
			if stay.Member.From > joinedAfter {
				rooms[stay.Room] = rooms[stay.Room] || stay.Member.Name != "" || stay.Remark.LeftReason != ""
			}
		}
		if err != nil || !stays.More {
			return rooms, err
		}
	}
}
