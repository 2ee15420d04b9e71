package scenario

import (
	"example.com/freezeframe/internal/tools/sim/dice"
	"example.com/freezeframe/internal/tools/sim/world"
)

// lookalikeKinds are faults that one room can decide, though at first sight they look like another side's.
var lookalikeKinds = []Kind{
	{"own-relay-overload", "lookalikes", severalRelay, func(s *script) {
		s.strikeRelay(world.RelayDown, world.Cap, s.lasting(4000, 20_000), s.sender().Relay)
	}},
	{"relay-blip", "lookalikes", severalRelay, func(s *script) {
		site := dice.Pick(s.Dice, world.RelayDown, world.RelayDown, world.RelayForward)
		s.strikeRelay(site, world.Blackout, s.lasting(1000, 3000), s.sender().Relay)
	}},
	{"few-viewers", "lookalikes", []Shape{Call, Tiny}, func(s *script) {
		s.strike(world.Uplink, s.anyEffect(), s.lasting(1500, 16_000), s.sender())
	}},
	{"uplink-throughout", "lookalikes", anyShape, uplinkThroughout},
	{"service-outage", "lookalikes", anyShape, serviceOutage},
}

// uplinkThroughout asks about a span that an uplink's fault outlasts on both sides.
// In half of the rooms, which open earlier, it has begun before the first report that a verdict may read.
func uplinkThroughout(s *script) {
	earlier := dice.Pick[int64](s.Dice, 0, 140_000)
	s.openEarlier(earlier)
	span := world.Span{From: s.Event - earlier - s.Between(0, 20_000), To: s.Open.To + s.Between(-8000, 8000)}
	s.strike(world.Uplink, s.anyEffect(), span, s.sender())
	s.asked = world.Span{From: s.Event + s.Between(5000, 15_000), To: s.Event + s.Between(22_000, 35_000)}
}

// serviceOutage has a fault while the service takes no reports. Clients then come back one by one, and tickets come meanwhile.
func serviceOutage(s *script) {
	const comeBack = 12_000
	s.basicFault(s.usual())
	outage := world.Span{From: s.Event + s.Between(-10_000, 3000), To: s.Event + s.Between(18_000, 35_000)}
	for _, p := range s.People {
		s.cast(p, world.Offline, outage.Widen(0, s.Between(0, comeBack)), nil)
	}
	for t := outage.To + 1000; t < outage.To+comeBack; t += 2000 {
		s.AskAt = append(s.AskAt, t)
	}
}
