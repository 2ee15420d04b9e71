package grade

import (
	"testing"

	"example.com/freezeframe/internal/tools/sim/scenario"
)

func TestFaultsThatMeetInAFleetBlameNobodyElse(t *testing.T) {
	tagged, untagged := scenario.Options{}, scenario.Options{NoTags: true}
	for i, c := range []struct {
		situation, kind string
		seed            uint64
		room            int
		options         scenario.Options
	}{
		{"a sender's frames collapse while their viewers' lines fail", "country", 5200008, 11, tagged},
		{"a relay cuts off half of a sender's viewers", "two-relays-hit-some", 3100063, 8, tagged},
		{"a sender's brief stalls reach all their viewers", "turn-stalls", 5500001, 43, untagged},
		{"a sender's relay fails outright within a provider's fault", "provider-and-relay", 5200011, 40, tagged},
		{"an uplink is out for far longer than its downlink", "provider-in-keynote", 5600018, 14, tagged},
		{"a viewer's blip falls in their sender's stall", "turn-stalls", 5600005, 25, tagged},
		{"an encoder stalls only after the span", "release-no-picture", 5600006, 10, tagged},
		{"a release shows no picture for longer than an encoder stalls", "release-no-picture", 5100002, 62, untagged},
		{"a release shows no picture for longer than an uplink fails", "release-no-picture", 5100058, 55, untagged},
		{"a host halves the frames as their downlink is out", "provider", 5100000, 20, untagged},
		{"a viewer's cap outlasts the loss that made the sender back off", "provider-both-ways", 5200038, 24, tagged},
		{"two relays fail half of their people, and end apart", "two-relays-hit-some", 8123022, 0, tagged},
		{"a viewer's blip borders on a relay's fault", "two-relays-hit-some", 5100037, 25, untagged},
		{"one of three streams misses the rooms that were in step", "relay-hits-some", 5100042, 4, untagged},
		{"the audience's counts miss the rooms that were in step", "two-relays-hit-some", 5200022, 4, tagged},
		{"the audience's counts acquit a relay that the sender's reports accuse", "provider-and-relay", 5600007, 8, tagged},
		{"a viewer's brief queue runs into the sender's outage", "provider-fills-relay", 5200008, 1, tagged},
		{"a TURN server stalls a host and a viewer on a healthy relay", "turn-stalls", 5100043, 33, untagged},
		{"a line stalls several times, each too briefly to go deaf", "shared-tcp", 5300009, 18, tagged},
		{"a TURN server stalls two senders for a second", "turn-stalls", 5600026, 7, tagged},
		{"a provider has both viewers on a relay with two other rooms", "provider", 5100043, 9, untagged},
		{"a provider singles out a few in a fleet of twelve rooms", "provider", 5100029, 1, untagged},
		{"a provider fills a relay and has a few on each other one", "provider-fills-relay", 5100005, 18, untagged},
		{"a relay fails outright for a quarter of a provider's fault", "provider-and-relay", 5100068, 24, untagged},
		{"a sender's outage costs far more than their relay's loss", "provider-and-relay", 5100014, 65, untagged},
		{"the relays of both ends each fail their own viewers", "countrys-relays", 5100012, 12, untagged},
		{"a few viewers' downlinks lose a little speech", "country", 5200028, 0, tagged},
		{"a viewer's cap begins during the sender's loss", "provider", 5200031, 7, tagged},
		{"a viewer's outage runs through the sender's cap", "provider-fills-relay", 5200018, 12, tagged},
		{"both downlinks of a call are out while an encoder is slow", "provider", 5200043, 2, tagged},
		{"a deaf host's stream reaches many whole", "provider-and-relay", 5500031, 11, untagged},
		{"two relays fail in part for the very same seconds", "two-relays-hit-some", 5600037, 0, tagged},
		{"a link fails as a third relay's fault ends", "shared-mixed", 5500016, 14, tagged},
	} {
		t.Run(c.situation, func(t *testing.T) {
			if testing.Short() && i%8 != 0 {
				t.Skip("each fleet takes seconds under the race detector")
			}
			t.Parallel()
			holdRightOrInconclusive(t, oneRoomOf(t, c.kind, c.seed, c.room, c.options), &Plan{FinalOnly: true})
		})
	}
}
