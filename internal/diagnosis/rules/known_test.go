package rules_test

import (
	"testing"

	"example.com/freezeframe/internal/lib/knownbug"
)

// In Chromium, the host's line dies, and 1.4 s of silence later they stop their tracks and leave. All three viewers lost 1.2 s.
func TestAHostWhoLeavesSoonAfterTheirLineDiesIsNotToldOfHealth(t *testing.T) {
	if !knownbug.Expect(t, "No episode: host's reports") {
		expectRightOrInconclusive(t, "testdata/misjudged/host-stops-early")
	}
}
