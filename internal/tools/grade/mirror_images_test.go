package grade

import (
	"testing"

	"example.com/freezeframe/internal/tools/sim/scenario"
)

// These rooms are from a second model of getStats(). Each label says what happened, and journal/bugs/mirror-images.md how they were found.

// All who are ever hit share a tag, and nobody else on the relay has it.
func TestAProviderWhosePeopleAreHitInTurnIsNotTakenForTheirRelay(t *testing.T) {
	t.Parallel()
	holdCase(t, "testdata/misjudged/provider-in-bouts")
}

// The viewer's loss begins 7 s before the provider's, and ends 22 s before it.
func TestARelayThatFailsJustBeforeAProviderIsNotTakenForIt(t *testing.T) {
	t.Parallel()
	holdCase(t, "testdata/misjudged/relay-before-provider")
}

// It has most hosts too, so it spares hardly anybody in their rooms.
func TestAProviderThatTakesWholeSmallRoomsIsNotTakenForTheirRelay(t *testing.T) {
	t.Parallel()
	holdCase(t, "testdata/misjudged/provider-has-small-rooms")
}

// These rooms are the simulator's. A third relay fails outright during the provider's fault, and could pass for the source of the trouble elsewhere.
func TestARelayIsNotBlamedWhileTheOthersFareAlike(t *testing.T) {
	t.Parallel()
	for seed, room := range map[uint64]int{11400025: 28, 11500005: 0, 11500011: 2} {
		holdRightOrInconclusive(t, oneRoomOf(t, "provider-and-relay", seed, room, scenario.Options{NoTags: true}), &Plan{FinalOnly: true})
	}
}

func TestAnOfficeThatIsAllButOneViewerIsNotTakenForItsRelay(t *testing.T) {
	t.Parallel()
	holdCase(t, "testdata/misjudged/office-spares-one")
}

func TestALossyUplinkBesideALossyViewerIsNotTakenForTheirRelay(t *testing.T) {
	t.Parallel()
	holdCase(t, "testdata/misjudged/uplink-and-lossy-viewer")
}

func TestAnOnlyViewersBriefLossIsNotTakenForTheSendersUplink(t *testing.T) {
	t.Parallel()
	holdCase(t, "testdata/misjudged/brief-mirrored-loss")
}

func TestAViewerNoticesAHostWhoIsBrieflyThrownOut(t *testing.T) {
	t.Parallel()
	holdCase(t, "testdata/misjudged/briefly-thrown-out")
}

func TestABriefFailedHandshakeIsNotTakenForADownlink(t *testing.T) {
	t.Parallel()
	holdCase(t, "testdata/misjudged/brief-failed-handshake")
}
