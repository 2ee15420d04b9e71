package fanout

import (
	"context"
	"errors"
	"strings"
	"sync"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
)

// Note is a small replicated record of a room, such as an issued verdict.
type Note = shard.Note

// ErrErasedSince refuses a note that may quote what has been erased since it was read.
var ErrErasedSince = apierr.New(apierr.Unavailable, "something in the room was erased meanwhile; try again")

type sourcesKey struct{}

// sources has the command.Basis of each room's first answer, by the room's id.
type sources struct{ sync.Map }

// WithSources returns a context that remembers how each room stood when it was first asked under it.
// A note that is put under it is refused if an erasure has come between.
func WithSources(ctx context.Context) context.Context {
	return context.WithValue(ctx, sourcesKey{}, new(sources))
}

func noteSource(ctx context.Context, room string, info *command.Room) {
	if known, wanted := ctx.Value(sourcesKey{}).(*sources); wanted {
		known.LoadOrStore(room, info.Basis())
	}
}

// basisOfNote returns nil if nothing was read of the room.
func basisOfNote(ctx context.Context, room, key string) *command.Basis {
	known, wanted := ctx.Value(sourcesKey{}).(*sources)
	if !wanted {
		return nil
	}
	found, read := known.Load(room)
	if !read {
		return nil
	}
	basis := found.(command.Basis)
	if strings.HasSuffix(key, command.Nameless) {
		return basis.AnyNames()
	}
	return &basis
}

// PutNote stores a note. The first value of a key stands. Whatever the value quotes must have been read under WithSources.
func (r *Router) PutNote(ctx context.Context, room, key string, value []byte) error {
	note := &command.Note{Room: room, Key: key, Value: value, Basis: basisOfNote(ctx, room, key)}
	err := done(atHome(ctx, r, room, func(home uint32) (command.Result, error) {
		return r.propose(ctx, home, command.KindNote, note)
	}))
	if errors.Is(err, errOutdated) {
		return ErrErasedSince
	}
	return err
}

// Notes returns a room's notes whose keys start with prefix, in order of key.
func (r *Router) Notes(ctx context.Context, room, prefix string) ([]Note, error) {
	return atHome(ctx, r, room, func(home uint32) ([]Note, error) {
		return readCopies[[]Note](ctx, r, home, notesMethod, func(after uint64) any {
			return notesRequest{Shard: home, After: after, Room: room, Prefix: prefix}
		})
	})
}
