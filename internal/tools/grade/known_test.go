package grade

import (
	"testing"

	"example.com/freezeframe/internal/lib/knownbug"
)

// journal/misjudged.md says what was tried for each.

// The host's uplink fails four times, and the viewer's own link loses half of the packets all through.
func TestTheWorseOfTwoFaultsInTheSameSecondsIsBlamed(t *testing.T) {
	if !knownbug.Expect(t, "true viewer downlink u-1025; said sender") {
		holdOneRoom(t, "flapping", 9900031, 0)
	}
}

// Seven others on the relay were spared, so its other rooms are not read.
func TestARelayThatFailsOnlyOneOfARoomsViewersIsBlamed(t *testing.T) {
	if !knownbug.Expect(t, "said viewer downlink") {
		holdOneRoom(t, "shared-partial", 1200016, 49)
	}
}

func TestASenderIsNotToldOfHealthWhenTheirRelayFailsOneOfTwoViewers(t *testing.T) {
	if !knownbug.Expect(t, "said none") {
		holdOneRoom(t, "shared-partial", 1100007, 3)
	}
}

// The relay is out for 1.1 s, most of it in a pause in speech, and the browser counts no freezes.
func TestASecondsOutageInAPauseIsNoHealth(t *testing.T) {
	if !knownbug.Expect(t, "said none") {
		holdOneRoom(t, "short-shared", 9900041, 0)
	}
}

func TestAStoppedTopLayerBlamesNoRelayInARoomWithoutExchanges(t *testing.T) {
	if !knownbug.Expect(t, "[senders-relay-got-it]") {
		holdWithout(t, "clock", "top-layer-stops", 9910003)
	}
}
