package fanout

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/freezeframe/internal/cluster/multiraft"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/notes"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
)

// Note is a small replicated record of a room, such as an issued verdict.
type Note = notes.Note

// ErrErasedSince refuses a note that may quote what has been erased since it was read.
var ErrErasedSince = apierr.New(apierr.Unavailable, "something in the room was erased meanwhile; try again")

type sourcesKey struct{}

// sources is what has been read under a context, by room.
type sources struct {
	mu    sync.Mutex
	rooms map[string]*source
}

type source struct {
	// basis is that of the room's first answer.
	basis command.Basis
	// named has the participants whose names were read.
	named map[string]bool
}

// WithSources returns a context that remembers how each room stood when it was first asked under it.
// A note that is put under it is refused if an erasure has come between.
func WithSources(ctx context.Context) context.Context {
	return context.WithValue(ctx, sourcesKey{}, &sources{rooms: map[string]*source{}})
}

func noteSource(ctx context.Context, room string, info *command.Room) {
	editSource(ctx, room, func(s *source) {
		if s.basis.Home == 0 {
			s.basis = info.Basis()
		}
	})
}

// Quote says that the notes which are put under ctx may have a participant's name, which did not come from the room's lanes.
func Quote(ctx context.Context, room, participant string) {
	editSource(ctx, room, func(s *source) { s.named[participant] = true })
}

// noteNames does that for the names in an answer. Everyone is asked for to count them, and no note quotes such a list.
func noteNames(ctx context.Context, room string, q *scan.Question, a *scan.Answer) {
	editSource(ctx, room, func(s *source) {
		members := slices.Concat(a.Found, a.Coverage.Named)
		if !q.Everyone {
			members = append(members, a.People...)
		}
		for _, m := range members {
			if m.Name != "" {
				s.named[m.Participant] = true
			}
		}
		for i := range a.Accounts {
			if session := &a.Accounts[i].Session; session.Name != "" {
				s.named[session.Participant] = true
			}
		}
	})
}

func editSource(ctx context.Context, room string, edit func(*source)) {
	known, wanted := ctx.Value(sourcesKey{}).(*sources)
	if !wanted {
		return
	}
	known.mu.Lock()
	defer known.mu.Unlock()
	if known.rooms[room] == nil {
		known.rooms[room] = &source{named: map[string]bool{}}
	}
	edit(known.rooms[room])
}

// sourced returns a note that says what it was made from.
func sourced(ctx context.Context, room, key string, value []byte) *command.Note {
	note := &command.Note{Room: room, Key: key, Value: value}
	editSource(ctx, room, func(s *source) {
		switch {
		case s.basis.Home == 0: // nothing was read of the room
		case strings.HasSuffix(key, command.Nameless):
			note.Basis = s.basis.AnyNames()
		default:
			note.Basis, note.Quotes = new(s.basis), slices.Sorted(maps.Keys(s.named))
		}
	})
	return note
}

// PutNote stores a note. The first value of a key stands. Whatever the value quotes must have been read under WithSources.
func (r *Router) PutNote(ctx context.Context, room, key string, value []byte) error {
	note := sourced(ctx, room, key, value)
	err := done(atHome(ctx, r, room, func(home uint32) (command.Result, error) {
		return r.propose(ctx, home, command.KindNote, note)
	}))
	if errors.Is(err, errOutdated) {
		return ErrErasedSince
	}
	return err
}

// KeepNote stores a note and, beside it, its gist: what it says without any name, which stays when a name is erased.
// It returns the Notes that then stand under the key. Those may be earlier ones, and lack any that an erasure has overtaken.
func (r *Router) KeepNote(ctx context.Context, room, key string, value, gist []byte) ([]Note, error) {
	return atHome(ctx, r, room, func(home uint32) ([]Note, error) {
		mark, err := r.noteBatches.put(ctx, home, sourced(ctx, room, key, value), sourced(ctx, room, key+command.Nameless, gist))
		if err != nil {
			return nil, err
		}
		return r.notesFrom(ctx, home, mark, room, key)
	})
}

// commitNotes outlasts the tickets that wait for it.
func (r *Router) commitNotes(shard uint32, entry []byte) (uint64, error) {
	const wait, electionAndWrite = 2 * time.Second, 8
	ctx, cancel := context.WithTimeout(context.Background(), wait+r.trips(electionAndWrite))
	defer cancel()
	return r.cluster.Commit(ctx, shard, entry)
}

// Notes is shard.Shard's, for any room.
func (r *Router) Notes(ctx context.Context, room, prefix string) ([]Note, error) {
	return atHome(ctx, r, room, func(home uint32) ([]Note, error) { return r.notesFrom(ctx, home, 0, room, prefix) })
}

func (r *Router) notesFrom(ctx context.Context, home uint32, floor uint64, room, prefix string) ([]Note, error) {
	return readCopies[[]Note](ctx, r, home, notesMethod, (*quorumRead).ownFirst, func(after uint64) any {
		return notesRequest{Shard: home, After: multiraft.AtLeast(after, floor), Room: room, Prefix: prefix}
	})
}
