package scenario

import (
	"example.com/freezeframe/internal/tools/sim/dice"
	"example.com/freezeframe/internal/tools/sim/world"
)

// backgroundKinds are faults of people who listen in a background tab. It plays sound, and may report only once a minute.
var backgroundKinds = []Kind{
	{"background-own-fault", "background", largeShape, func(s *script) { s.ownFaultsInTabs() }},
	{"background-beside-a-relay", "background", largeShape, func(s *script) {
		spared := s.ownFaultsInTabs()
		s.strikeRelay(world.RelayOut, s.relayEffect(), s.anyTime(3000, 16_000), s.otherRelay(spared))
	}},
	{"background-shared-fault", "background", severalRelay, func(s *script) {
		for _, p := range s.some(askingTabs, s.reached(s.sharedFault(s.usual()))) {
			if len(p.Tracks) == 0 {
				s.throttle(s.subject(p))
			}
		}
		s.unsettle()
	}},
	{"background-reconnects", "background", severalRelay, func(s *script) {
		p := s.viewer()
		s.cast(p, world.Hidden, world.Span{From: s.Event - s.Between(0, 20_000), To: s.Event + s.Between(10_000, 70_000)}, nil)
		s.reconnect(p, drainPlan{gap: s.Between(3000, 40_000)})
	}},
	{"background-join-fails", "background", severalRelay, func(s *script) {
		p := s.viewer()
		s.cast(p, world.Hidden, p.Stay(), nil)
		s.shutOut(p, "")
	}},
}

// askingTabs is how many people in background tabs get tickets.
const askingTabs = 6

// throttle has p report once a minute, from before the main event until the room closes.
func (s *script) throttle(p *world.Person) {
	s.cast(p, world.Throttled, world.Span{From: s.Event - s.Between(2000, 22_000), To: s.Open.To}, nil)
}

// ownFaultsInTabs fails the downlinks of a few people in background tabs, each at a time of their own. It returns the relay that they are on.
func (s *script) ownFaultsInTabs() (relay string) {
	relay = dice.Pick(s.Dice, s.viewers()...).Relay
	here := s.where(func(p *world.Person) bool { return p.Relay == relay && len(p.Tracks) == 0 })
	for _, p := range s.some(min(askingTabs, 1+len(here)/10), here) {
		s.throttle(s.subject(p))
		shift := s.Between(0, 25_000)
		s.strike(world.Downlink, s.anyEffect(), s.lasting(2000, 12_000).Widen(-shift, shift), p)
	}
	s.unsettle()
	return relay
}

// unsettle puts more tabs in the background, and gives up to half of the others a few seconds of trouble of their own at some time.
func (s *script) unsettle() {
	tabs, troubled := s.Between(0, 400), s.Between(0, 500)
	for _, p := range s.where(func(p *world.Person) bool { return len(p.Tracks)+len(p.Faults)+len(p.Spells) == 0 }) {
		if s.Chance(tabs) {
			s.throttle(p)
		}
		if s.Chance(troubled) {
			fault := world.AnyFault(s.Dice, world.Downlink, s.anyEffect(), s.anyTime(1500, 8000))
			fault.Who = []*world.Person{p}
			s.Room.Inject(fault)
		}
	}
}
