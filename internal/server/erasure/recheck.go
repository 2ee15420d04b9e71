package erasure

import (
	"context"
	"slices"
	"time"

	"example.com/freezeframe/internal/lib/sleep"
)

const (
	// recheckEvery is how soon a node notices a copy that was set aside, and tries again after a failure.
	recheckEvery = time.Second
	// dropEvery is how often it deletes old receipts.
	dropEvery = time.Hour
)

// recheck repeats the erasures that a mistaken vouch has undone while this node was away. No other node may know of that loss.
// So a node holds its own records against the list as it starts, and whenever it has had to set a copy aside, until ctx ends.
func (m *Mender) recheck(ctx context.Context) {
	var checked bool
	var known []string
	var dropped time.Time
	for sleep.For(ctx, recheckEvery) {
		aside := m.SetAside()
		lostData := slices.ContainsFunc(aside, func(dir string) bool { return !slices.Contains(known, dir) })
		switch owed := !checked || lostData; {
		case owed && m.Serves() == nil:
			if own, err := m.ownRecords(); err == nil && m.Eraser.Redo(ctx, own, lostData) == nil {
				checked, known = true, aside
			}
		case !owed && time.Since(dropped) >= dropEvery:
			m.Receipts.dropBefore(m.Eraser.Now().Add(-receiptsKeptFor))
			dropped = time.Now()
		}
	}
}
