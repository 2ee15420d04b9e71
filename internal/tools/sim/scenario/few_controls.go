package scenario

import (
	"example.com/freezeframe/internal/tools/sim/dice"
	"example.com/freezeframe/internal/tools/sim/world"
)

const fewControlsGroup = SharedGroup + "-few-controls"

// fewControlsKinds are mirror images in a fleet that has most of its rooms on one relay. Most of that relay's people are hit,
// and only a few rooms elsewhere can tell why.
var fewControlsKinds = []Kind{
	fleetKind("busy-relay-hits-most", meetingShape, (*fleet).hitMost).in(fewControlsGroup),
	fleetKind("provider-fills-busy-relay", meetingShape, (*fleet).localProvider).in(fewControlsGroup),
}

func drawFewControlsLayout(d *dice.Dice) layout {
	onFirst, elsewhere := d.Int(8, 16), d.Int(3, 9)
	shapes := dice.Pick(d, smallShape, []Shape{Tiny, Panel, Panel, Host}, []Shape{Panel, Host})
	return layout{rooms: onFirst + elsewhere, relays: d.Int(2, 3), shapes: shapes, onlyOnFirst: onFirst}
}

// hitMost has a relay fail from 60 to 90% of its clients.
func (f *fleet) hitMost(relay string) {
	effect := dice.Pick(f.Dice, world.Loss, world.Loss, world.Cap, world.Blackout)
	f.strike(f.anySite(), effect, 4000, 25_000, relay, f.on(relay), func(fault *world.Fault) { fault.Spares = f.Between(100, 400) })
}
