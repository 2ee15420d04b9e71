package erasure

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"time"

	"example.com/freezeframe/internal/cluster/shard/eraser"
	"example.com/freezeframe/internal/server/audit"
)

// If the shard that a vouch leaves behind has the list, only the audit logs show the erasures that it has missed.
// If it is another shard, the list still has them, and nothing says which they are.

// missedFor is how far behind such another shard is taken to have been, unless its era says that it was further.
// A vouch before cluster version 8 leaves no word of that, and a later one replaces the word of the last.
const missedFor = 24 * time.Hour

// scope says which of the erasures that the list still has are repeated too.
type scope int

const (
	onlyLost scope = iota
	// recentInLogs is for a part of some logs. Their last part takes the rest.
	recentInLogs
	allRecent
)

// Redo makes the erasures again that a vouch may have undone: those that some audit logs have and the list lacks, and
// all recent ones if the node is known to have lost data. The cluster serves meanwhile, so a later meeting is spared.
func (e *Eraser) Redo(ctx context.Context, logs *Statements, lostData bool) error {
	return e.redo(ctx, logs, scopeAfter(lostData), new(steps))
}

func scopeAfter(lostData bool) scope {
	if lostData {
		return allRecent
	}
	return onlyLost
}

func (e *Eraser) redo(ctx context.Context, logs *Statements, wanted scope, done *steps) error {
	m, _ := e.List.Map()
	// The logs have been read first, so the list cannot merely be behind them.
	logged := ofCluster(logs.Erased, m.Cluster)
	if len(logged) == 0 && wanted != allRecent {
		return nil
	}
	listed, err := e.List.all(ctx)
	if err != nil {
		return err
	}
	if len(listed) > 0 {
		logged = slices.DeleteFunc(logged, func(x audit.Entry) bool { return x.Erasure < listed[0].Erasure })
	}
	since := e.Now().Add(-missedFor).UnixMilli()
	if wanted != onlyLost {
		lostFrom, err := e.Rooms.LostFrom(ctx, e.Vouches.withheldShards())
		if err != nil {
			return err
		}
		since = min(since, lostFrom)
	}
	lost := lacking(listed, logged)
	isLost, isLogged := identitiesOf(lost), identitiesOf(distinct(logged))
	owed := slices.DeleteFunc(distinct(slices.Concat(listed, logged)), func(x Erasure) bool {
		foundNoRoom := !x.HasIDs() && len(x.Sessions) == 0 && x.Hashes.Participant == eraser.Hash{}
		inScope := x.At >= since && (wanted == allRecent || wanted == recentInLogs && isLogged[x.identity()])
		return foundNoRoom || !isLost[x.identity()] && !inScope
	})
	if err := e.repeatAll(ctx, &Owed{Erasures: owed, UndoneBefore: math.MaxInt64, afterVouch: true}, done); err != nil {
		return err
	}
	if len(lost) > 0 {
		slog.Warn("repeated the erasures that were lost in a vouch", "erasures", len(isLost))
	}
	return e.relist(ctx, lost)
}

// lacking returns the logged entries that the list does not have. It may have lost only some of a large erasure's.
func lacking(listed, logged []audit.Entry) (lost []Erasure) {
	have := map[piece]bool{}
	note := func(entry *audit.Entry) (isNew bool) {
		x := erasureIn(entry)
		some := piece{x.identity(), eraser.HashOf(string(entry.Sessions))}
		isNew = !have[some]
		have[some], have[piece{identity: x.identity()}] = true, true
		return isNew
	}
	for i := range listed {
		note(&listed[i])
	}
	for _, entry := range logged {
		if note(&entry) {
			x := erasureIn(&entry)
			x.Sessions, _ = decodeSessions(entry.Sessions) // which reading the log has checked
			lost = append(lost, x)
		}
	}
	return lost
}

func identitiesOf(erasures []Erasure) map[identity]bool {
	all := map[identity]bool{}
	for i := range erasures {
		all[erasures[i].identity()] = true
	}
	return all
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
