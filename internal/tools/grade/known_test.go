package grade

import (
	"testing"

	"example.com/freezeframe/internal/lib/knownbug"
)

// journal/timing.md says why the one that still fails is left so.

func TestARelayThatFailsOneOfATinyRoomIsNotTakenForTheirDownlink(t *testing.T) {
	holdOneRoom(t, "shared-partial", 9940013, 12)
}

// In a fleet of 18 rooms, so few are hit that each looks like a fault of its own.
func TestTicketsOnARelayThatFailsInPartNameOneCulprit(t *testing.T) {
	for _, kind := range []string{"shared-partial", "relay-hits-some", "two-relays-hit-some", "provider-and-relay"} {
		if flaws, _ := oneFaultHasOneCulprit(holdTrial(t, kindsOf(t, kind)[0], 1)); len(flaws) > 0 {
			t.Errorf("%s has two culprits: %v", kind, flaws)
		}
	}
}

func TestASmallestLayerBlamesNoRelayInReportsWithoutPackets(t *testing.T) {
	holdWithout(t, "packets", "lowest-layer", 9950000)
}

// The viewer is alone on a relay that fails, which reports with no relay cannot show.
func TestALoneViewersRelayIsNotTakenForTheirDownlinkInReportsWithoutRelays(t *testing.T) {
	if !knownbug.Expect(t, "no-relay-others-spared") {
		holdWithout(t, "relay", "relay-blackout", 9961004)
	}
}

// The viewers have other senders too, and conceal nothing, so no report shows any harm.
func TestASendersCrashInAPauseHasAnIncident(t *testing.T) {
	if held := holdTrial(t, kindsOf(t, "sender-crash")[0], 1010); len(held.incidents) == 0 {
		t.Error("no incident")
	}
}
