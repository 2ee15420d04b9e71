package grade

import (
	"testing"

	"example.com/freezeframe/internal/tools/sim/scenario"
)

func TestFleetsWhoseControlIsInDoubtBlameNobodyElse(t *testing.T) {
	for _, c := range []struct {
		situation, kind string
		seed            uint64
		room            int
	}{
		{"two relays of three fail most of their people together", "two-relays-hit-some", 9600022, 0},
		{"another relay's failure hides the end of a provider's", "provider-and-relay", 9600029, 2},
		{"a provider fails the uploads of both ends of a call", "provider-uploads", 100015, 8},
		{"a TURN server stalls again and again on every relay", "turn-stalls", 9600028, 28},
		{"a provider has two senders of a small room", "provider-fills-relay", 9600000, 5},
		{"an office is four fifths of a webinar's viewers on a relay", "office-fills-room", 100026, 0},
		{"bad lines on every relay have bouts that meet on one", "lines-chronic", 111, 2},
		{"a provider has a sender in each of a relay's rooms, and a few people elsewhere", "provider-fills-busy-relay", 200139, 1},
	} {
		t.Run(c.situation, func(t *testing.T) {
			t.Parallel()
			holdRightOrInconclusive(t, oneRoomOf(t, c.kind, c.seed, c.room, scenario.Options{NoTags: true}), &Plan{FinalOnly: true})
		})
	}
}

// No other room is read, and people are singled out on three of its relays.
func TestALargeRoomIsItsOwnControl(t *testing.T) {
	t.Parallel()
	var sheet Sheet
	if err := sheet.room(t.Context(), oneRoomOf(t, "provider-in-one-room", 100015, 0, scenario.Options{NoTags: true}), &Plan{FinalOnly: true}); err != nil {
		t.Fatal(err)
	}
	if right := sheet.Total().Right; right.Count < right.Of || right.Of == 0 {
		t.Errorf("%d of %d verdicts are right", right.Count, right.Of)
	}
}
