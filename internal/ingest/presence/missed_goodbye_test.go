package presence

import (
	"testing"

	"example.com/freezeframe/internal/lib/knownbug"
)

func TestANodeThatWasCutOffLearnsThatAnEdgeHasRetired(t *testing.T) {
	if knownbug.Expect(t, `node 1 expects 3 edges, and pauses for "edge_missing"`) {
		return
	}
	f := newFleet(t, 0, 3)
	cutOff := f.nodes[1]
	f.nodes[1] = nil
	f.pass(5, 2)
	f.nodes[1] = cutOff
	f.pass(150) // longer than strandedTime
	for i, node := range f.nodes {
		if node.Paused(0) != "" || node.Edges() != 2 {
			t.Errorf("node %d expects %d edges, and pauses for %q", i, node.Edges(), node.Paused(0))
		}
	}
}
