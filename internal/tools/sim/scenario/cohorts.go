package scenario

import (
	"slices"

	"example.com/freezeframe/internal/tools/sim/dice"
	"example.com/freezeframe/internal/tools/sim/world"
)

const cohortGroup = SharedGroup + "-cohorts"

// cohortKinds are faults that hit some of the people in many rooms. In most the relays are well, and the people share
// something else. In the rest a relay does fail some of its clients, so that never blaming a relay scores badly too.
var cohortKinds = append([]Kind{
	fleetKind("provider", meetingShape, func(f *fleet, _ string) { f.provider(world.Downlink, "") }).in(cohortGroup),
	fleetKind("provider-both-ways", meetingShape, func(f *fleet, _ string) { f.provider(world.Access, "") }).in(cohortGroup),
	fleetKind("provider-fills-relay", meetingShape, func(f *fleet, relay string) { f.provider(f.anyDirection(), relay) }).in(cohortGroup),
	fleetKind("turn-stalls", meetingShape, (*fleet).turnStalls).in(cohortGroup),
	fleetKind("release-no-picture", meetingShape, (*fleet).brokenRelease).in(cohortGroup),
	fleetKind("relay-hits-some", meetingShape, func(f *fleet, relay string) { f.hitSome(relay, false) }).in(cohortGroup),
	fleetKind("two-relays-hit-some", meetingShape, (*fleet).twoHitSome).in(cohortGroup),
	fleetKind("provider-and-relay", meetingShape, (*fleet).providerAndRelay).in(cohortGroup),
	fleetKind("provider-in-keynote", []Shape{Hundreds}, func(f *fleet, _ string) { f.provider(f.anyDirection(), "") }).in(cohortGroup),
	fleetKind("country", meetingShape, (*fleet).country).in(cohortGroup),
	fleetKind("countrys-relays", meetingShape, (*fleet).countrysRelays).in(cohortGroup),
	fleetKind("audience-loses-host", []Shape{Hundreds}, (*fleet).audienceLosesHost).in(cohortGroup),
	{Name: "provider-in-one-room", Group: "cohorts", Shapes: []Shape{Hundreds}, play: func(s *script) {
		alone := &fleet{Dice: s.Dice, relays: s.relays, rooms: []*script{s}}
		alone.provider(world.Downlink, dice.Pick(s.Dice, "", s.relays[0], s.relays[1]))
	}},
}, slices.Concat(providerKinds, fewControlsKinds, busyRelayKinds)...)

var meetingShape = []Shape{Panel, Panel, Host, Host, Webinar}

func (f *fleet) anyDirection() world.Site { return dice.Pick(f.Dice, world.Downlink, world.Access) }

// provider fails all or some of one network's people. If a relay is named, most of its people are on that network.
func (f *fleet) provider(site world.Site, filled string) {
	network, usual := f.anyNetwork(), f.Between(120, 600)
	shares := map[string]int64{}
	for _, relay := range f.relays {
		shares[relay] = usual * f.Between(70, 130) / 100
		if filled != "" {
			shares[relay] = f.Between(120, 300)
		}
	}
	if filled != "" {
		shares[filled] = f.Between(600, 850)
	}
	f.failNetwork(network, site, func(p *world.Person) int64 { return shares[p.Relay] })
}

func (f *fleet) anyNetwork() uint8 {
	return uint8(f.Int(0, world.Networks-1)) //nolint:gosec // a dozen at most
}

func cohortOf(network uint8) string {
	return "network " + world.Traits{Network: network}.Tags().Get("network")
}

// failNetwork puts each person on a network with some chance, in permille, and fails all or some of those.
func (f *fleet) failNetwork(network uint8, site world.Site, chance func(*world.Person) int64) {
	effect := dice.Pick(f.Dice, world.Loss, world.Loss, world.Cap, world.Blackout)
	fault := world.AnyFault(f.Dice, site, effect, f.rooms[0].lasting(4000, dice.Pick[int64](f.Dice, 16_000, 45_000)))
	if effect == world.Loss {
		fault.Permille = f.Between(180, 550)
	}
	fault.Cohort = cohortOf(network)
	hit := dice.Pick(f.Dice, 1000, 600, f.Between(500, 1000))
	f.strikeCohort(fault, func(p *world.Person) bool {
		if !f.Chance(chance(p)) {
			if p.Traits.Network == network {
				p.Traits.Connect((network+1)%world.Networks, p.Key)
			}
			return false
		}
		p.Traits.Connect(network, p.Key)
		return f.Chance(hit)
	})
}

// settle makes some relays a country's. Most of their people are on one of its networks, and few people elsewhere are in it.
func (f *fleet) settle(relays ...string) {
	network := f.anyNetwork()
	for _, s := range f.rooms {
		for _, p := range s.People {
			switch local := slices.Contains(relays, p.Relay); {
			case local && f.Chance(700):
				p.Traits.Connect(network, p.Key)
			case local && f.Chance(700):
				p.Traits.Connect(network/3*3+p.Traits.Network%3, p.Key)
			case !local && p.Traits.Country == network/3 && f.Chance(700):
				p.Traits.Connect((network+3)%world.Networks, p.Key)
			}
		}
	}
}

// countrysRelays fails one of a country's two relays, or both at once, in whole or in part. Nearly all who are hit share two tags.
func (f *fleet) countrysRelays(relay string) {
	relays := []string{relay, f.otherRelay(relay)}
	f.settle(relays...)
	spared := dice.Pick(f.Dice, 0, 0, f.Between(200, 400))
	for _, failing := range relays[:f.Int(1, 2)] {
		f.strike(f.anySite(), dice.Pick(f.Dice, world.Loss, world.Blackout), 4000, 20_000, failing, f.on(failing), func(fault *world.Fault) {
			fault.Spares, fault.Unprovable = spared, spared > 0
		})
	}
}

// country fails the people in one country, whichever network they are on.
func (f *fleet) country(string) {
	country := uint8(f.Int(0, 1)) //nolint:gosec // one of the two largest
	fault := world.AnyFault(f.Dice, f.anyDirection(), dice.Pick(f.Dice, world.Loss, world.Cap), f.rooms[0].lasting(4000, 30_000))
	fault.Cohort = "country " + world.Traits{Country: country}.Tags().Get("country")
	f.strikeCohort(fault, func(p *world.Person) bool { return p.Traits.Country == country })
}

// audienceLosesHost cuts off the host of a keynote whose audience has a network and a release that few others have.
func (f *fleet) audienceLosesHost(relay string) {
	for _, p := range f.rooms[0].People {
		if f.Chance(850) {
			p.Traits.App = world.Apps - 1
			p.Traits.Connect(world.Networks-1, p.Key)
		}
	}
	f.hostLost(relay)
}

// turnStalls jams the TCP connections of all who reach their relays through one TURN server. No trait gives them away.
func (f *fleet) turnStalls(string) {
	fault, share := world.AnyFault(f.Dice, world.Access, world.Jam, f.rooms[0].lasting(8000, 45_000)), f.Between(120, 450)
	fault.Cohort = "a TURN server"
	sendersToo := f.Chance(500)
	f.strikeCohort(fault, func(p *world.Person) bool { return (sendersToo || len(p.Tracks) == 0) && f.Chance(share) })
}

// brokenRelease gives some people an app whose packets form no frame, or whose frames are not decoded.
func (f *fleet) brokenRelease(string) {
	const app = 0
	first, share := f.rooms[0], f.Between(120, 550)
	span := world.Span{From: first.Event, To: dice.Pick(f.Dice, first.Open.To, first.Event+f.Between(8000, 40_000))}
	fault := world.AnyFault(f.Dice, world.Decoder, dice.Pick(f.Dice, world.Undecodable, world.Garbled), span)
	fault.Cohort = "app " + world.Traits{App: app}.Tags().Get("app")
	if f.Chance(500) {
		// The picture stops a few seconds after joining.
		fault.From = first.Open.From + f.Between(6000, 10_000)
	}
	f.strikeCohort(fault, func(p *world.Person) bool {
		if p.Traits.App = max(p.Traits.App, app+1); f.Chance(share) {
			p.Traits.App = app
		}
		return p.Traits.App == app
	})
}

// strikeCohort gives each member a copy of the fault. They meet it at the same moment, or within a second or two.
// One of them asks in each room, and so does the host.
func (f *fleet) strikeCohort(common *world.Fault, member func(*world.Person) bool) {
	spread, heldBack := dice.Pick(f.Dice, 0, 0, f.Between(200, 2000)), f.Between(0, 600)
	for _, s := range f.rooms {
		members := s.where(member)
		for _, p := range members {
			own := *common
			own.Who, own.Unprovable = []*world.Person{p}, true
			own.Span = common.Widen(-f.Between(0, spread), f.Between(0, spread))
			own.From, own.To = own.From+f.routes[p.Relay].From, own.To+f.routes[p.Relay].To
			if own.Effect != world.Jam { // the key times the jams, which all share
				own.Key = f.Key()
			}
			if own.Site <= world.Access && f.Chance(heldBack) {
				s.holdBack(p, own.Span)
			}
			s.inject(&own)
		}
		if len(members) > 0 {
			s.subject(dice.Pick(s.Dice, members...))
			s.subject(s.host())
		}
	}
}

// hitSome has a relay fail from a fifth to three quarters of its clients.
func (f *fleet) hitSome(relay string, unprovable bool) {
	effect := dice.Pick(f.Dice, world.Loss, world.Loss, world.Cap, world.Blackout)
	f.strike(f.anySite(), effect, 4000, 25_000, relay, f.on(relay), func(fault *world.Fault) {
		fault.Spares, fault.Unprovable = f.Between(250, 800), unprovable
	})
}

// twoHitSome fails two relays in part. If both begin together, a provider that only those two serve would look the same.
func (f *fleet) twoHitSome(relay string) {
	delay := dice.Pick(f.Dice, 0, f.Between(0, 3000), f.Between(3000, 10_000))
	together := delay < 3000
	f.hitSome(relay, together)
	f.delay = delay
	f.hitSome(f.otherRelay(relay), together)
}

// providerAndRelay has a relay fail all its clients during a provider's fault, or soon after it.
func (f *fleet) providerAndRelay(relay string) {
	f.provider(f.anyDirection(), "")
	f.delay = f.Between(0, 20_000)
	f.strike(f.anySite(), dice.Pick(f.Dice, world.Loss, world.Blackout), 4000, 20_000, relay, f.on(relay))
}
