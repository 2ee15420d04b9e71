package wayin

import (
	"slices"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
)

// The cluster's version shuts out every process of an earlier release, and the map does not list edges. Silence does not
// show that one has been replaced, as it may be paused or cut off. So the version waits for each edge that a node knows a
// port of, until it says goodbye, signals as this release, or has been away for as long as its clients would wait.

// restartAwaited is for an edge whose port refuses. It has crashed, and its supervisor may be about to start the same release.
const restartAwaited = 30 * time.Second

// fitFor lets a node hold up no version here, as the map has it waited for until it is upgraded or removed.
func (s *signal) fitFor() int {
	if !s.Edge {
		return placement.LatestClusterVersion
	}
	return s.Version
}

// OldEdges returns, in order, the gateways that may be edges of an earlier release, and may still serve.
func (w *Watch) OldEdges() (names []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for name, p := range w.ports {
		ended := p.found == Refuses && time.Since(p.missed) > restartAwaited
		if p.fitFor < placement.LatestClusterVersion && !ended {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
