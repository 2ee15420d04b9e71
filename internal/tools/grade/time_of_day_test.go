package grade

import (
	"testing"

	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/tools/sim/scenario"
)

// The manual has its readers play this room at whatever time it is. Its sender's loss is too thin for most single reports to show.
func TestTheManualsRoomIsJudgedRightWheneverItOpens(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const first, starts = 1_799_564_479_800, 250
	for start := int64(first); start < first+starts; start++ {
		var sheet Sheet
		room := kindsOf(t, "uplink-cap")[0].Build(1, scenario.Options{Start: start})
		if err := newReplay(room, offline.Options{}).each(t.Context(), casesOf(room), sheet.Mark); err != nil {
			t.Fatal(err)
		}
		for _, miss := range sheet.Misses {
			t.Errorf("opened at %d: %s", start, miss.String())
		}
	}
}
