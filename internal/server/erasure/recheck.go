package erasure

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/freezeframe/internal/cluster/fanout"
	"example.com/freezeframe/internal/lib/sleep"
)

const (
	// recheckEvery is how soon a node notices a copy that was set aside, and tries again after a failure.
	recheckEvery = time.Second
	// quietFor is how long it may fail before status says so, as shards may still be electing their leaders.
	quietFor = 30 * time.Second
	// dropEvery is how often it deletes old receipts.
	dropEvery = time.Hour
)

// recheck repeats the erasures that a mistaken vouch has undone while this node was away. No other node may know of that loss.
// So a node holds its own records against the list as it starts, and whenever it has had to set a copy aside, until ctx ends.
func (m *Mender) recheck(ctx context.Context) {
	var checked bool
	var known []string
	var dropped time.Time
	done, gainedAt := new(steps), time.Now()
	var doneBeside []string
	for sleep.For(ctx, recheckEvery) {
		aside := m.SetAside()
		lostData := slices.ContainsFunc(aside, func(dir string) bool { return !slices.Contains(known, dir) })
		switch owed := !checked || lostData; {
		case owed && m.Serves() == nil:
			if !slices.Equal(aside, doneBeside) {
				done, doneBeside = new(steps), aside
			}
			gained, err := m.recheckOnce(ctx, lostData, done)
			if err == nil {
				checked, known, done = true, aside, new(steps)
			}
			if gained || err == nil {
				gainedAt, err = time.Now(), nil
			}
			if err == nil || time.Since(gainedAt) > quietFor {
				m.Eraser.Vouches.noteRecheck(err)
			}
			continue
		case !owed && time.Since(dropped) >= dropEvery:
			cluster, _ := m.Eraser.List.Map()
			m.Receipts.DropNeedless(m.Eraser.Now(), cluster.Settings.Retention)
			dropped = time.Now()
		}
		gainedAt = time.Now()
	}
}

// recheckOnce also reports whether it has got further than the last try.
func (m *Mender) recheckOnce(ctx context.Context, lostData bool, done *steps) (gained bool, _ error) {
	own, err := m.ownRecords()
	if err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, repeatWithin)
	defer cancel()
	ctx, gains := fanout.WithErasureGains(ctx)
	err = m.Eraser.redo(ctx, own, scopeAfter(lostData), done)
	return gains.Any(), err
}

// noteRecheck has status show a recheck that keeps failing, until one succeeds.
func (v *Vouches) noteRecheck(err error) {
	if err != nil {
		err = fmt.Errorf("cannot make sure that the cluster has every erasure in this node's records: %w", err)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.recheckFailure = err
}
