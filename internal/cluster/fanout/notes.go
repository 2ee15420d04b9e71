package fanout

import (
	"context"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
)

// Note is a small replicated record of a room, such as an issued verdict.
type Note = shard.Note

// PutNote stores a note. The first value of a key stands.
func (r *Router) PutNote(ctx context.Context, room, key string, value []byte) error {
	_, err := atHome(ctx, r, room, func(home uint32) (command.Result, error) {
		return r.propose(ctx, home, command.KindNote, &command.Note{Room: room, Key: key, Value: value})
	})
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
