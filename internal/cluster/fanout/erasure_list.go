package fanout

import (
	"context"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/erasurelist"
)

const (
	erasuresMethod = "erasures.v1"
	// ListShard keeps the numbered list of erasures. Every cluster has it, and so has every backup.
	ListShard = 0
)

// ListErasures numbers some erasures, and returns the number of the last.
func (x *Erasures) ListErasures(ctx context.Context, c *command.ListErasures) (uint64, error) {
	result, err := x.router.propose(ctx, ListShard, command.KindListErasures, c)
	return result.Listed, err
}

// ErasuresAfter reads the list as it is once all that was acknowledged before the call is in it.
func (x *Erasures) ErasuresAfter(ctx context.Context, number uint64) (erasurelist.Page, error) {
	return readShard[erasurelist.Page](ctx, x.router, ListShard, erasuresMethod, number)
}
