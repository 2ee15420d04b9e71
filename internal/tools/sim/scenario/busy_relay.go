package scenario

import (
	"example.com/freezeframe/internal/tools/sim/dice"
)

const busyRelayGroup = SharedGroup + "-busy-relay"

// busyRelayKinds are mirror images on a relay that has far more rooms than any other. Most of its people are hit, and the rest spared.
// The seed draws what the other relays can show of the cause: how many rooms they have, how large those are, and how many span two relays.
var busyRelayKinds = []Kind{
	fleetKind("provider-fills-large-relay", smallShape, (*fleet).localProvider).in(busyRelayGroup),
	fleetKind("large-relay-hits-most", smallShape, (*fleet).hitMost).in(busyRelayGroup),
	fleetKind("large-relay-fails-in-part", smallShape, (*fleet).partial).in(busyRelayGroup),
}

func drawBusyRelayLayout(d *dice.Dice) layout {
	onFirst, elsewhere := d.Int(12, 60), d.Int(10, 60)
	shapes := dice.Pick(d, []Shape{Call, Call, Call, Tiny}, []Shape{Call, Call, Call, Tiny, Tiny, Panel}, smallShape, []Shape{Tiny, Tiny, Panel, Host})
	return layout{
		rooms: onFirst + elsewhere, relays: 1 + d.Int(2, min(16, elsewhere/2)), shapes: shapes,
		onlyOnFirst: onFirst, spreadPermille: dice.Pick(d, 0, d.Between(30, 150), d.Between(150, 400)),
	}
}
