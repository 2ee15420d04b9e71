package erasure

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"time"

	"example.com/freezeframe/internal/server/audit"
)

// If the shard that a vouch leaves behind has the list, only the audit logs show the erasures that it has missed.
// If it is another shard, the list still has them, and nothing says which they are.

// missedFor bounds how far behind such another shard's copy is. A cluster in which the shards are on different nodes has
// one to spare, and so replaces an absent copy long before.
const missedFor = 24 * time.Hour

// Redo makes the erasures again that a vouch may have undone: those that some audit logs have and the list lacks, and
// all recent ones if the node is known to have lost data. The cluster serves meanwhile, so a later meeting is spared.
func (e *Eraser) Redo(ctx context.Context, logs *Statements, lostData bool) error {
	m, _ := e.List.Map()
	// The logs have been read first, so the list cannot merely be behind them.
	logged := ofCluster(logs.Erased, m.Cluster)
	if len(logged) == 0 && !lostData {
		return nil
	}
	listed, err := e.List.all(ctx)
	if err != nil {
		return err
	}
	if len(listed) > 0 {
		logged = slices.DeleteFunc(logged, func(x audit.Entry) bool { return x.Erasure < listed[0].Erasure })
	}
	// Each erasure keeps the place of its first entry, so those that only the logs have come last.
	kept, all := len(distinct(listed)), distinct(slices.Concat(listed, logged))
	lost, since := all[kept:], e.Now().Add(-missedFor).UnixMilli()
	recent := slices.DeleteFunc(all[:kept], func(x Erasure) bool { return !lostData || x.At < since })
	// One with neither ids nor sessions may have found nothing. It then left no tombstone, and a repeat would take what was registered after it.
	confirmed := slices.DeleteFunc(slices.Concat(lost, recent), func(x Erasure) bool { return !x.HasIDs() && len(x.Sessions) == 0 })
	if err := e.repeatAll(ctx, &Owed{Erasures: confirmed, UndoneBefore: math.MaxInt64}); err != nil {
		return err
	}
	if len(lost) > 0 {
		slog.Warn("repeated the erasures that were lost in a vouch", "erasures", len(lost))
	}
	return e.relist(ctx, lost)
}

// all returns the list as a node would log it.
func (l *List) all(ctx context.Context) (entries []audit.Entry, _ error) {
	for after := uint64(0); ; {
		page, err := l.Numbers.ErasuresAfter(ctx, after)
		if err != nil || len(page.Erasures) == 0 {
			return entries, err
		}
		entries = append(entries, erasedEntries(audit.Entry{}, withNews(&page, nil))...)
		after = entries[len(entries)-1].Erasure
	}
}
