package grade

import (
	"testing"

	"example.com/freezeframe/internal/tools/sim/scenario"
)

// The host's uplink fails four times, and the viewer's own link loses half of the packets all through.
func TestTheLesserOfTwoFaultsInTheSameSecondsIsNotBlamed(t *testing.T) {
	holdOneRoom(t, "flapping", 9900031, 0)
}

// Seven others on the relay were spared, which does not settle it.
func TestARelayThatFailsOnlyOneOfARoomsViewersIsNotTakenForTheirDownlink(t *testing.T) {
	holdOneRoom(t, "shared-partial", 1200016, 49)
}

func TestASenderIsNotToldOfHealthWhenTheirRelayFailsOneOfTwoViewers(t *testing.T) {
	holdOneRoom(t, "shared-partial", 1100007, 3)
}

// The relay is out for 1.1 s, most of it in a pause in speech, and the browser counts no freezes.
func TestASecondsOutageInAPauseIsNoHealth(t *testing.T) {
	holdOneRoom(t, "short-shared", 9900041, 0)
}

func TestAStoppedTopLayerBlamesNoRelayInARoomWithoutExchanges(t *testing.T) {
	holdWithout(t, "clock", "top-layer-stops", 9910003)
}

// The relay is out for 8.8 s, and the viewer's own link from 0.7 s later for 15 s, in a call of two.
func TestAViewersOutageThatBeginsWithTheirRelaysIsNotBlamedOnIt(t *testing.T) {
	holdRightOrInconclusive(t, oneRoomOf(t, "shared-partial", 2300011, 0, scenario.Options{Backlog: true}), &Plan{FinalOnly: true})
}

func TestViewersOutagesInTurnBlameNoRelayWhileReportsAreComing(t *testing.T) {
	holdRightOrInconclusive(t, oneRoomOf(t, "false-alignment", 9920019, 0, scenario.Options{}), &Plan{})
}

// These are asked early too, while reports are still coming.
func TestNobodyIsBlamedOnEvidenceThatFitsAnother(t *testing.T) {
	old, backlog := scenario.Options{OldClients: true}, scenario.Options{Backlog: true}
	for _, c := range []struct {
		situation, kind string
		seed            uint64
		room            int
		options         scenario.Options
	}{
		{"a viewer's outage while a crowd on their relay only loses packets", "flapping", 2000426, 0, backlog},
		{"a viewer's outage that begins in their relay's loss", "shared-loss", 2000612, 66, backlog},
		{"an overloaded relay whose other sender is only grazed", "own-relay-overload", 2000004, 0, old},
		{"a relay's blip, of which its viewers miss no packet", "relay-blip", 2000249, 0, scenario.Options{}},
		{"a relay's blip that only some of its viewers book", "short-shared", 2100403, 0, backlog},
		{"a relay that fails five of its nine viewers", "most-of-a-relay", 2100000, 0, old},
		{"two viewers' own outages on the sender's relay", "false-alignment", 2000051, 0, old},
		{"a cap that grazes the viewers of other relays", "sparse-fields", 2100223, 0, scenario.Options{}},
		{"a link's outage, while the viewer's round trip stands still by chance", "shared-mixed", 2000614, 60, backlog},
		{"an uplink's brief loss, in a call with no freeze counter", "clock-drift", 2000003, 0, old},
		{"a relay's loss of speech between the sender's pauses", "clock-drift", 2100059, 0, old},
		{"a feed's loss, whose sender was behind already", "one-feed", 2100418, 0, backlog},
		{"a pause of an unheard sender, beside a viewer's own loss", "unforwarded-silence", 2100420, 0, backlog},
		{"an unheard sender's loss, taken for an office's", "unforwarded-silence", 2000238, 0, scenario.Options{}},
		{"an unheard sender on a relay that fails half of its rooms", "shared-partial", 2000607, 10, backlog},
		{"an outage that the sender has yet to book", "shared-partial", 2000607, 82, backlog},
		{"an unheard sender's loss while the viewer's relay fails others", "shared-partial", 2100616, 24, backlog},
		{"a link's loss, from a sender whose relay is not known yet", "shared-link", 2100606, 56, backlog},
		{"the first second after an unheard sender's relay dies", "relay-dies", 2000401, 0, backlog},
		{"witnesses whose reports stop in an unheard sender's outage", "uplink-blackout", 2000402, 0, backlog},
		{"a sender's own ticket before their reports, on a relay that fails others", "shared-partial", 2200614, 62, backlog},
		{"a sender's queue while the first other room on their relay is hit too", "shared-overload", 2200604, 10, backlog},
		{"a relay's blip, which shows in the rooms of another", "shared-blip", 2200611, 18, backlog},
		{"a viewer's outage while the sender is cut off from the same relay", "relay-blackout", 2200400, 0, backlog},
		{"a viewer's blip that misses one sender", "false-alignment", 2200229, 0, scenario.Options{}},
		{"an uplink's outage while the others' round trips stand still by chance", "uplink-blackout", 2200053, 0, old},
		{"speech that is stuck between two pauses", "stuck-producer", 2200413, 0, backlog},
		{"a relay's loss, while most of the rooms that it hit have yet to report", "shared-mixed", 2300013, 17, backlog},
		{"a feed's loss to many, whose sender was behind already", "one-feed", 9920004, 0, backlog},
		{"the last moment of an unheard sender's outage", "sparse-fields", 2400111, 0, scenario.Options{}},
		{"a viewer's cap among an uplink's outages", "flapping", 2400122, 0, scenario.Options{}},
		{"a sender's cap that begins in their relay's blip", "shared-mixed", 2400201, 42, scenario.Options{}},
		{"a relay's outage that so far took two of its three senders", "shared-partial", 2400200, 51, scenario.Options{}},
		{"a viewer's outage just before a relay's, which spares their sender", "shared-partial", 2400203, 84, scenario.Options{}},
		{"a relay's loss that neither of its two viewers counts", "sparse-fields", 9940044, 0, scenario.Options{}},
		{"a sender's outage, in a room that some leave early", "uplink-throughout", 2000271, 0, scenario.Options{}},
	} {
		t.Run(c.situation, func(t *testing.T) {
			t.Parallel()
			holdRightOrInconclusive(t, oneRoomOf(t, c.kind, c.seed, c.room, c.options), &Plan{Options: c.options})
		})
	}
}
