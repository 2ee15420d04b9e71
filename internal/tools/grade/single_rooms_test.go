package grade

import (
	"fmt"
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/tools/sim/scenario"
	"example.com/freezeframe/internal/tools/sim/world"
)

func holdRightOrInconclusive(t *testing.T, room *scenario.Scenario, plan *Plan) {
	t.Helper()
	var sheet Sheet
	if err := sheet.room(t.Context(), room, plan); err != nil {
		t.Fatal(err)
	}
	for _, m := range sheet.Misses {
		if m.Flaw == WrongBlame || m.Flaw == Innocent || m.Flaw == Misled || m.Flaw == NotRight && m.Verdict.Side != verdict.Inconclusive {
			t.Error(m.String())
		}
	}
}

func TestRoomsThatAreEasilyMisjudged(t *testing.T) {
	for _, c := range []struct {
		situation, kind string
		seed            uint64
	}{
		{"a stutter in browsers with no freeze counter", "camera-stutters", 500022},
		{"a viewer's own cap during a stutter that all saw", "camera-stutters", 500144},
		{"a slow decoder just after a change of layer", "even-decoder", 500133},
		{"a viewer who joins while a camera is dead", "hidden-camera", 500096},
		{"a viewer who joins while the top layer is off", "top-layer-stops", 500086},
		{"few viewers take the top layer", "top-layer-stops", 500052},
		{"the top layer stops with a short queue", "top-layer-stops", 500108},
		{"the top layer stops, and its sender has not reported", "top-layer-stops", 500076},
		{"a slide show whose sender has not reported", "deep-cap", 500149},
		{"freezes that are each too brief to count", "wifi-scan", 1005},
		{"a call with one end's packets held up", "wifi-scan", 500072},
		{"held packets that graze the viewers of another relay", "wifi-scan", 500014},
		{"a sender who hides loss and sends it again", "hides-loss", 500097},
		{"a brief cap of which the relay counts little", "short-shared", 500051},
		{"the last of several brief caps", "flapping", 500017},
		{"a cap that half the witnesses hardly notice", "fault-in-disguise", 500018},
		{"mild loss that hurts speech a little in each second", "moderate-loss", 500035},
		{"a sender's outage between two of the viewer's own faults", "audio-only", 500043},
		{"a screen that rests between its sender's reports", "still-screen", 500043},
		{"a call whose other end gets no answer from its relay", "sender-ticket", 500002},
		{"a relay that fails its only client and all that it sends on", "sender-ticket", 600002},
		{"a brief cap of which the relay counts nothing", "short-shared", 600032},
		{"a deep cap whose sender is answered all along", "uplink-throughout", 600037},
		{"a viewer's own cap within a sender's slide show", "even-encoder", 600091},
		{"held packets that the viewer's neighbours hardly book", "wifi-scan", 600004},
		{"held packets in a room of three", "wifi-scan", 600022},
		{"a deep cap, before its sender reports", "deep-cap", 600083},
		{"a sender who loses a tenth of their speech", "audio-only", 600003},
		{"a clock that steps a minute ahead in an outage", "clock-step", 600045},
		{"brief caps, one soon after another", "flapping", 700087},
		{"a cap whose only frozen viewers have queues of their own", "deep-cap", 700090},
		{"a viewer's blackout that a relay's mild loss overtakes", "relay-link", 700073},
		{"a viewer's cap around a relay's brief loss", "two-faults", 700007},
		{"a relay's blip that spares one viewer one sender", "relay-blip", 700034},
		{"an overloaded relay of which two viewers are sampled", "own-relay-overload", 700044},
		{"an outage that leaves no report empty, with no freeze counter", "false-alignment", 700052},
		{"a tab that comes back as a track gets stuck", "stuck-producer", 700014},
		{"the first second of a cap, before its sender reports", "tiny-room", 700038},
		{"a sender who halves its frames as its relay stops answering", "sparse-fields", 800058},
		{"the same, seen from another relay", "unforwarded-silence", 800085},
		{"a slide show that ends just after a viewer joins", "deep-cap", 500002},
		{"a sender whose relay fails its only viewer", "moderate-loss", 500006},
		{"a cap while the sender's relay fails its own viewers", "two-faults", 900056},
		{"an uplink's loss while another relay fails its viewers", "two-faults", 900074},
		{"an outage of an uplink within one of its relay's viewers", "two-faults", 1100199},
		{"brief loss in a browser with no freeze counter", "short-shared", 1100006},
		{"a relay's loss that takes all the packets of a pause in speech", "own-relay", 1100004},
		{"two of three viewers whose own outages touch", "false-alignment", 1100012},
		{"two viewers' outages in turn, on their sender's ticket", "false-alignment", 1200035},
		{"mild loss of one sender at a relay's only viewer", "one-feed", 1200026},
		{"a relay's outage before the sender has backed off", "one-to-one", 1200033},
		{"a hidden tab that a garbled stream costs nothing", "undecodable", 1200005},
		{"a garbled stream that half of the audience can play", "undecodable", 1200030},
		{"the ticket of a sender who hides loss in a call", "hides-loss", 1200032},
		{"the first second of a relay's outage", "two-faults", 1200254},
		{"a blip that most viewers book of only some senders", "relay-blip", 1300011},
		{"a blip in which two senders on one relay lose as much", "relay-blip", 9900014},
		{"a viewer's outage within their relay's loss", "two-faults", 1100047},
	} {
		t.Run(c.situation, func(t *testing.T) {
			t.Parallel()
			holdRightOrInconclusive(t, kindsOf(t, c.kind)[0].Build(c.seed, scenario.Options{}), &Plan{})
		})
	}
}

func TestRoomsOfBrowsersThatLackCounters(t *testing.T) {
	lacks := []world.Fields{
		world.FreezeCounters, world.Concealment | world.SilentConcealment, world.FreezeCounters | world.FramesReceived | world.Limited, world.SenderLost | world.Jitter,
	}
	for _, kind := range []string{"uplink-cap", "relay-loss", "downlink-loss", "slow-encoder", "slow-decoder", "dead-source", "camera-stutters", "wifi-scan", "clean"} {
		for i, fields := range lacks {
			t.Run(fmt.Sprint(kind, "-", i), func(t *testing.T) {
				t.Parallel()
				room := kindsOf(t, kind)[0].Build(uint64(i)+1, scenario.Options{}) //nolint:gosec // not negative
				for _, p := range room.People {
					p.Lacks |= fields
				}
				holdRightOrInconclusive(t, room, &Plan{FinalOnly: true})
			})
		}
	}
}

func TestRoomsThatAreEasilyMisjudgedUnderABacklog(t *testing.T) {
	for kind, seed := range map[string]uint64{"own-relay-overload": 810001, "changes-network": 810007, "camera-stutters": 710003, "own-relay": 710005, "sender-ticket": 710014, "bystander": 1100001, "sfu-stop": 1100001} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			options := scenario.Options{Backlog: true}
			holdRightOrInconclusive(t, kindsOf(t, kind)[0].Build(seed, options), &Plan{Options: options})
		})
	}
}
