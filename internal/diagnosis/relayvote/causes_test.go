package relayvote

import (
	"testing"

	"example.com/freezeframe/internal/lane/clock"
)

// On one relay in twenty, a room has a fault of its own within seconds of the accused relay's. That is as common in a fleet of any size.
func TestMoreRelaysWithUsualTroubleAcquitNobody(t *testing.T) {
	question, reads := Question{Relay: "r0", Episode: clock.Span{From: 30_000, To: 40_000}}, Seconds{Next: 45}
	for _, relays := range []int{20, 300, 2500} {
		fleets := []fleet{{1, 12, 12, 4, 30, 40}, {relays / 20, 12, 1, 10, 27, 42}, {relays: relays - relays/20, rooms: 12}}
		if got := Compare(question, reads, piecesOf(fleets)); got != Confined {
			t.Errorf("beside %d relays, the control of one that failed is %d", relays, got)
		}
		// A provider still shows, though it serves only three of them.
		fleets = append(fleets, fleet{3, 12, 12, 3, 30, 40})
		if got := Compare(question, reads, piecesOf(fleets)); !got.OthersHit() {
			t.Errorf("beside %d relays, the control of a provider's relay is %d", relays, got)
		}
	}
}
