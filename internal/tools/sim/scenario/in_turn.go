package scenario

import (
	"example.com/freezeframe/internal/tools/sim/dice"
	"example.com/freezeframe/internal/tools/sim/world"
)

const inTurnGroup = SharedGroup + "-in-turn"

// inTurnKinds are faults that hit people one at a time, so that no second shows them. Beside each of a relay's is a fault of
// people's own lines that looks much like it.
var inTurnKinds = []Kind{
	fleetKind("relay-chronic", meetingShape, (*fleet).chronicRelay).in(inTurnGroup),
	fleetKind("lines-chronic", meetingShape, func(f *fleet, _ string) { f.chronicLines("") }).in(inTurnGroup),
	fleetKind("provider-chronic-fills-relay", meetingShape, (*fleet).chronicLines).in(inTurnGroup),
	fleetKind("one-bad-line-in-each-room", meetingShape, (*fleet).oneBadLineEach).in(inTurnGroup),
	{Name: "relay-chronic-in-one-room", Group: "in-turn", Shapes: []Shape{Hundreds}, play: func(s *script) {
		s.asFleet().chronicRelay(s.relays[0])
	}},
	{Name: "office-chronic", Group: "in-turn", Shapes: []Shape{Hundreds}, play: chronicOffice},
	fleetKind("newcomers-refused", meetingShape, func(f *fleet, relay string) { f.latecomers(relay, 1000) }).in(inTurnGroup),
	fleetKind("newcomers-behind-firewalls", meetingShape, func(f *fleet, _ string) { f.latecomers("", f.Between(50, 400)) }).in(inTurnGroup),
	fleetKind("relay-unreachable", meetingShape, (*fleet).unreachable).in(inTurnGroup),
	{Name: "handshake-fails", Group: "in-turn", Shapes: anyShape, play: func(s *script) {
		p := s.viewer()
		s.shutOut(p, p.Relay).AnswersChecks = true
	}},
}

// asFleet lets a room that has its relays to itself play what a fleet can.
func (s *script) asFleet() *fleet { return &fleet{Dice: s.Dice, relays: s.relays, rooms: []*script{s}} }

// chronicPast is how long before its usual opening a room opens for a chronic fault, in ms.
const chronicPast = 90_000

// bouts is how a chronic fault hits each of its people: for up to longest ms, about once in every so many.
type bouts struct {
	effect         world.Effect
	longest, every int64
	// unprovable says that a relay's fault could have left the same reports.
	unprovable bool
	// from is when the first may come.
	from int64
}

func (f *fleet) anyBouts() bouts {
	for _, s := range f.rooms {
		s.openEarlier(chronicPast)
	}
	return bouts{
		effect:  dice.Pick(f.Dice, world.Loss, world.Loss, world.Loss, world.Blackout),
		longest: f.Between(3000, 8000), every: f.Between(15_000, 60_000),
		from: f.rooms[0].Open.From + f.Between(6000, 60_000),
	}
}

// strikeInBouts gives p the bouts of a fault at a site, until the room closes. At a whole relay, they take only what p sends.
func (s *script) strikeInBouts(p *world.Person, site world.Site, b bouts) {
	for t := b.from + s.Between(0, b.every); t < s.Open.To-b.longest; t += s.Between(3000, 2*b.every) {
		fault := world.AnyFault(s.Dice, site, b.effect, world.Span{From: t, To: t + s.Between(1500, b.longest)})
		fault.MediaOnly, fault.Unprovable, t = true, b.unprovable, fault.To
		if site <= world.Access {
			fault.Who = []*world.Person{p}
		} else {
			fault.Relay, fault.Client, fault.Inward = p.Relay, p, site == world.RelayDown
		}
		s.inject(fault)
	}
}

// chronicRelay fails each of a relay's people again and again. A few people on the other relays have lines that do the same.
func (f *fleet) chronicRelay(relay string) {
	b := f.anyBouts()
	for _, s := range f.rooms {
		for _, p := range s.People {
			if p.Relay == relay {
				s.strikeInBouts(p, world.RelayOut, b)
			} else if f.Chance(30) {
				s.strikeInBouts(s.subject(p), world.Downlink, b)
			}
		}
	}
}

// chronicLines does that to the lines of many people on all relays. If one is named, it has far more of them than the others.
func (f *fleet) chronicLines(filled string) {
	b, usual, most := f.anyBouts(), f.Between(150, 1000), f.Between(600, 850)
	if filled != "" {
		usual = f.Between(120, 300)
	}
	for _, s := range f.rooms {
		for _, p := range s.People {
			if p.Relay == filled && f.Chance(most) || p.Relay != filled && f.Chance(usual) {
				b.unprovable = p.Relay == filled
				s.strikeInBouts(p, world.Downlink, b)
			}
		}
	}
}

// oneBadLineEach gives one viewer in each of a relay's larger rooms a line that fails very often. The votes are those of a chronic relay.
func (f *fleet) oneBadLineEach(relay string) {
	b := f.anyBouts()
	b.every = f.Between(6000, 12_000)
	for _, s := range f.on(relay) {
		if here := s.on(relay); len(here) > 3 {
			s.strikeInBouts(s.subject(dice.Pick(s.Dice, here...)), world.Downlink, b)
		}
	}
}

// chronicOffice gives up to a third of a keynote's viewers on one relay a crowded wireless network, which fails each of them often.
func chronicOffice(s *script) {
	b, share := s.asFleet().anyBouts(), s.Between(80, 330)
	b.every = s.Between(6000, 15_000)
	for _, p := range s.viewers() {
		if p.Relay == s.relays[0] && s.Chance(share) {
			s.strikeInBouts(p, world.Downlink, b)
		}
	}
}

// shutOut keeps p's connection from ever coming up. That is a relay's doing if one is named, and otherwise their firewall's.
func (s *script) shutOut(p *world.Person, relay string) *world.Fault {
	fault := &world.Fault{Site: world.Downlink, Effect: world.Blackout, Span: p.Stay(), Key: s.Key(), Who: []*world.Person{p}, MediaOnly: true}
	if relay != "" {
		fault.Site, fault.Relay, fault.Client, fault.Who = world.RelayDown, relay, p, nil
		p.Faults = append(p.Faults, fault) // it is by their first fault that a person never connects
	}
	return s.inject(fault)
}

// latecomers has some viewers of each room come late. A permille of them are shut out: by a relay if they come to it, or else by their firewalls.
func (f *fleet) latecomers(relay string, permille int64) {
	late := f.Between(100, 500)
	for _, s := range f.rooms {
		for _, p := range s.where(func(p *world.Person) bool { return len(p.Tracks) == 0 && f.Chance(late) }) {
			p.JoinedAt = s.Event + f.Between(0, 25_000)
			if (relay == "" || p.Relay == relay) && f.Chance(permille) {
				s.shutOut(s.subject(p), relay)
			}
		}
	}
}

// unreachable lets nobody connect to a relay. Its rooms are on no other.
func (f *fleet) unreachable(relay string) {
	for _, s := range f.on(relay) {
		for _, p := range s.People {
			p.Relay = relay
			s.shutOut(p, relay)
		}
	}
}
