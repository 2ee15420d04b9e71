package erasure

import (
	"context"
	"slices"
	"time"

	"example.com/freezeframe/internal/lib/sleep"
)

// recheckEvery is how soon a node notices a copy that was set aside, and tries again after a failure.
const recheckEvery = time.Second

// recheck repeats the erasures that a mistaken vouch has undone while this node was away. No other node may know of that loss.
// So a node holds its audit log against the list as it starts, and whenever it has had to set a copy aside, until ctx ends.
func (m *Mender) recheck(ctx context.Context) {
	var checked bool
	var known []string
	for sleep.For(ctx, recheckEvery) {
		aside := m.SetAside()
		lostData := slices.ContainsFunc(aside, func(dir string) bool { return !slices.Contains(known, dir) })
		if checked && !lostData || m.Serves() != nil {
			continue
		}
		if paths, err := m.Logs(); err == nil && m.Eraser.Redo(ctx, readOwnLog(paths), lostData) == nil {
			checked, known = true, aside
		}
	}
}
