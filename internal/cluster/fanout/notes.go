package fanout

import (
	"context"

	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
)

// Note is a small replicated record of a room, such as an issued verdict.
type Note = shard.Note

// PutNote stores a note. The first value of a key stands.
func (r *Router) PutNote(ctx context.Context, room, key string, value []byte) error {
	_, err := r.propose(ctx, r.shardOf(room, 0), command.KindNote, &command.Note{Room: room, Key: key, Value: value})
	return err
}

// Notes returns a room's notes whose keys start with prefix, in order of key.
func (r *Router) Notes(ctx context.Context, room, prefix string) ([]Note, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	home := r.shardOf(room, 0)
	poll := r.poll(ctx, []uint32{home})
	order := poll.order()[home]
	var from func(attempt int) func(context.Context) (*[]Note, error)
	from = func(attempt int) func(context.Context) (*[]Note, error) {
		return func(ctx context.Context) (*[]Note, error) {
			return hedge(ctx, &r.hedges, attempt, func(ctx context.Context) (*[]Note, error) {
				request := notesRequest{Shard: home, After: poll.index(home), Room: room, Prefix: prefix}
				return rpc.Ask[[]Note](ctx, r.peers, r.copyToTry(home, order, attempt), notesMethod, r.address(request))
			}, from(attempt+1))
		}
	}
	notes, err := from(0)(ctx)
	if err != nil {
		return nil, outOfReach(err, home)
	}
	return *notes, nil
}
