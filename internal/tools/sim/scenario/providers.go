package scenario

import (
	"slices"

	"example.com/freezeframe/internal/tools/sim/dice"
	"example.com/freezeframe/internal/tools/sim/world"
)

const providerGroup = SharedGroup + "-providers"

// providerKinds are the faults of providers that look most like a relay's, and those of relays that look most like a provider's.
// Their fleets have from 2 to 14 relays, as what the other relays can show depends on how many and how full they are.
var providerKinds = []Kind{
	fleetKind("provider-local", meetingShape, (*fleet).localProvider).in(providerGroup),
	fleetKind("provider-staggered", meetingShape, (*fleet).staggeredProvider).in(providerGroup),
	fleetKind("provider-uploads", meetingShape, func(f *fleet, _ string) { f.provider(world.Uplink, "") }).in(providerGroup),
	fleetKind("provider-has-hosts", meetingShape, (*fleet).hostsProvider).in(providerGroup),
	fleetKind("office-fills-room", []Shape{Host, Webinar}, (*fleet).officeFillsRoom).in(providerGroup),
	fleetKind("relay-hits-some-of-many", meetingShape, func(f *fleet, relay string) { f.hitSome(relay, false) }).in(providerGroup),
	fleetKind("relay-beside-uplinks", meetingShape, (*fleet).relayBesideUplinks).in(providerGroup),
	fleetKind("site-fails", meetingShape, (*fleet).siteFails).in(providerGroup),
}

func drawProviderLayout(d *dice.Dice) layout {
	relays := dice.Pick(d, 2, 3, 5, 8, 14)
	rooms := min(relays*d.Int(4, 14), d.Int(60, 90))
	return layout{rooms: rooms, relays: relays, shapes: dice.Pick(d, smallShape, smallShape, []Shape{Tiny, Panel, Panel, Host})}
}

// localProvider has most of one relay's people, and few of any other's.
func (f *fleet) localProvider(filled string) {
	shares, elsewhere := map[string]int64{}, f.Between(40, 150)
	for _, relay := range f.relays {
		shares[relay] = elsewhere
	}
	shares[filled] = f.Between(600, 850)
	f.failNetwork(f.anyNetwork(), f.anyDirection(), func(p *world.Person) int64 { return shares[p.Relay] })
}

// staggeredProvider reaches each relay by another route, so its fault begins and ends up to 4 s apart on them.
func (f *fleet) staggeredProvider(relay string) {
	f.routes = map[string]world.Span{}
	for _, each := range f.relays {
		f.routes[each] = world.Span{From: -f.Between(0, 4000), To: f.Between(0, 4000)}
	}
	f.provider(f.anyDirection(), dice.Pick(f.Dice, "", relay))
}

// hostsProvider has most of the rooms' hosts and few other people, as a school's or a studio's does.
func (f *fleet) hostsProvider(string) {
	var hosts []*world.Person
	for _, s := range f.rooms {
		hosts = append(hosts, s.host())
	}
	share := dice.Pick(f.Dice, 1000, f.Between(600, 1000))
	f.failNetwork(f.anyNetwork(), dice.Pick(f.Dice, world.Uplink, world.Access), func(p *world.Person) int64 {
		if slices.Contains(hosts, p) {
			return share
		}
		return 50
	})
}

// officeFillsRoom puts most of one room's viewers on a relay behind one bad link, on a network that nobody else in the room is on.
func (f *fleet) officeFillsRoom(relay string) {
	s, network := f.rooms[0], f.anyNetwork()
	viewers := s.where(func(p *world.Person) bool { return p.Relay == relay && len(p.Tracks) == 0 })
	office := s.some(len(viewers)*f.Int(60, 88)/100, viewers)
	for _, p := range s.People {
		if slices.Contains(office, p) {
			p.Traits.Connect(network, p.Key)
		} else if p.Traits.Network == network {
			p.Traits.Connect((network+1)%world.Networks, p.Key)
		}
	}
	if len(office) > 0 {
		s.strike(world.Downlink, s.anyEffect(), s.usual(), office...).Unprovable = true
		s.subject(office[0])
	}
}

// relayBesideUplinks fails a relay outright, and in about the same seconds the hosts of up to three rooms that are not on it.
func (f *fleet) relayBesideUplinks(relay string) {
	f.strike(f.anySite(), dice.Pick(f.Dice, world.Loss, world.Blackout), 3000, 12_000, relay, f.on(relay))
	elsewhere := slices.DeleteFunc(slices.Clone(f.rooms), func(s *script) bool { return slices.Contains(s.relays, relay) })
	for _, s := range elsewhere[:min(len(elsewhere), f.Int(1, 3))] {
		s.strike(world.Uplink, s.anyEffect(), s.lasting(3000, 12_000), s.subject(s.host()))
	}
}

// siteFails takes two relays or more at once, and at times all that there are.
func (f *fleet) siteFails(string) {
	site, effect := f.anySite(), dice.Pick(f.Dice, world.Loss, world.Blackout)
	span := f.rooms[0].lasting(4000, 16_000)
	for _, relay := range f.relays[:f.Int(2, min(len(f.relays), 4))] {
		f.strike(site, effect, 0, 0, relay, f.on(relay), func(fault *world.Fault) { fault.Span = span })
	}
}
