package grade

import (
	"testing"

	"example.com/freezeframe/internal/lib/knownbug"
	"example.com/freezeframe/internal/tools/sim/scenario"
)

// journal/misjudged.md says what was tried for each.

// The relay is out for 8.8 s, and the viewer's own link from 0.7 s later for 15 s, in a call of two.
func TestAViewersOutageThatBeginsWithTheirRelaysIsNotBlamedOnIt(t *testing.T) {
	if !knownbug.Expect(t, "true viewer downlink u-1001; said relay") {
		holdRightOrInconclusive(t, oneRoomOf(t, "shared-partial", 2300011, 0, scenario.Options{Backlog: true}), &Plan{FinalOnly: true})
	}
}

func TestViewersOutagesInTurnBlameNoRelayWhileReportsAreComing(t *testing.T) {
	if !knownbug.Expect(t, "innocent false-alignment") {
		holdRightOrInconclusive(t, oneRoomOf(t, "false-alignment", 9920019, 0, scenario.Options{}), &Plan{})
	}
}
