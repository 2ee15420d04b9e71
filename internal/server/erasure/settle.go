package erasure

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/freezeframe/internal/cluster/fanout"
	"example.com/freezeframe/internal/cluster/skew"
	"example.com/freezeframe/internal/lib/apierr"
)

// Run tells the requests of one "erase repeat" from those of another.
type Run struct {
	ID string `json:"id,omitzero"`
	// BeganMsAgo is set if earlier parts of the logs have been sent.
	BeganMsAgo int64 `json:"began_ms_ago,omitzero"`
}

// SettleVouches repeats the erasures in the logs that an operator has collected. With none, it takes their word that those are lost.
// Only a node can do that. If its time runs out, the next call goes on from there.
func (e *Eraser) SettleVouches(ctx context.Context, logs *Statements) error {
	open := e.Vouches.where((*duty).open)
	if logs != nil {
		if err := e.repeatLogs(ctx, logs, open, true); err != nil {
			return err
		}
	}
	return e.Vouches.update(open, func(d *duty) { d.Settled = true })
}

// RepeatPart is for logs that are too long for one request. It repeats the erasures in one of their Parts but the last, and settles nothing.
func (e *Eraser) RepeatPart(ctx context.Context, part *Statements) error {
	return e.repeatLogs(ctx, part, e.Vouches.where((*duty).open), false)
}

func (e *Eraser) repeatLogs(ctx context.Context, logs *Statements, open []duty, last bool) error {
	members, _ := e.List.Map()
	now := e.Now()
	earliest, latest := now.UnixMilli(), int64(0)
	for _, d := range open {
		earliest, latest = min(earliest, d.At), max(latest, d.At)
	}
	if err := checkMajority(logs.marksBefore(members.Cluster, earliest)); err != nil {
		return apierr.New(apierr.Conflict, "%v. A log counts only if it reaches back to before the vouch. If they are lost for good, give --no-erasures", err)
	}
	if began := now.UnixMilli() - logs.Run.BeganMsAgo; logs.Run.BeganMsAgo > 0 && latest > began+2*skew.Tolerance.Milliseconds() {
		return apierr.New(apierr.Conflict, "another vouch has come since the first part of these logs, and may have undone it; run this again")
	}
	// With no vouch open, the operator is mending a mistaken one, which may have rolled back any shard.
	scope := onlyLost
	if owesList := len(open) == 0 || slices.ContainsFunc(open, func(d duty) bool { return !d.Repeated }); owesList && last {
		scope = allRecent
	} else if owesList {
		scope = recentInLogs
	}
	ctx, gains := fanout.WithErasureGains(ctx)
	run := fmt.Sprint(logs.Run.ID, latest)
	err := e.redo(ctx, logs, scope, e.Unfinished.stepsOf(run, now))
	if err == nil && last {
		e.Unfinished.forget(run)
	}
	return unfinished(err, gains)
}

// runIdleFor is how long after the start of a run's last request a node still takes its steps for done.
const runIdleFor = 2 * time.Minute

// LastRun remembers the finished steps of the operator's latest run, from one of its requests to the next.
type LastRun struct {
	mu    sync.Mutex
	id    string
	asked time.Time
	steps *steps
}

func (r *LastRun) stepsOf(id string, now time.Time) *steps {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.steps == nil || r.id != id || now.Sub(r.asked) > runIdleFor {
		r.id, r.steps = id, new(steps)
	}
	r.asked = now
	return r.steps
}

func (r *LastRun) forget(id string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.id == id {
		r.steps = nil
	}
}
