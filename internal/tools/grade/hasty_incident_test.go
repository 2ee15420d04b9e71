package grade

import (
	"testing"

	"example.com/freezeframe/internal/lib/knownbug"
	"example.com/freezeframe/internal/tools/sim/scenario"
)

// The host stops their video under the relay's loss, and starts it again only a second or more after the relay has recovered.
func TestASenderWhoIsSlowToRecoverFromARelaysLossGetsNoIncident(t *testing.T) {
	t.Parallel()
	if knownbug.Expect(t, "incidents are false") {
		return
	}
	if wrong := sheetOf(t, "hasty-lossy-relay", 91000, scenario.Options{}).Total().FalseIncidents; wrong.Count > 0 {
		t.Errorf("%d of %d incidents are false", wrong.Count, wrong.Of)
	}
}
