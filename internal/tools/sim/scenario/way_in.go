package scenario

import (
	"example.com/freezeframe/internal/tools/sim/dice"
	"example.com/freezeframe/internal/tools/sim/world"
)

const wayInGroup = SharedGroup + "-way-in"

// wayInKinds are faults between people and their relay while it goes on serving others. Each of a relay's has one of people's own lines beside it.
var wayInKinds = []Kind{
	fleetKind("relay-drops-senders-in-turn", meetingShape, (*fleet).chronicWayIn).in(wayInGroup),
	fleetKind("uplinks-chronic", meetingShape, func(f *fleet, _ string) { f.chronicUplinks(f.Between(100, 1000)) }).in(wayInGroup),
	fleetKind("relay-drops-a-room", []Shape{Call, Call, Tiny, Panel}, (*fleet).dropRoom).in(wayInGroup),
	fleetKind("joins-time-out", meetingShape, (*fleet).refuseJoins).in(wayInGroup),
	fleetKind("firewalls-time-out", meetingShape, (*fleet).blockJoins).in(wayInGroup),
	fleetKind("school-cannot-connect", meetingShape, (*fleet).blockSchool).in(wayInGroup),
}

// chronicWayIn has a relay lose what each of its senders sends, again and again. A few senders elsewhere have uplinks that do the same.
func (f *fleet) chronicWayIn(relay string) {
	b := f.anyBouts()
	for _, s := range f.rooms {
		for _, p := range s.Room.Stage {
			if p.Relay == relay {
				s.strikeInBouts(p, world.RelayDown, b)
			} else if f.Chance(30) {
				s.strikeInBouts(s.subject(p), world.Uplink, b)
			}
		}
	}
}

// chronicUplinks does that to the uplinks of a permille of the senders on all relays.
func (f *fleet) chronicUplinks(permille int64) {
	b := f.anyBouts()
	for _, s := range f.rooms {
		for _, p := range s.Room.Stage {
			if f.Chance(permille) {
				s.strikeInBouts(p, world.Uplink, b)
			}
		}
	}
}

// dropRoom has a relay stop serving one room, for a while or for good. One line that all in the room share would leave the same reports.
func (f *fleet) dropRoom(relay string) {
	s := f.rooms[0]
	for _, p := range s.People {
		p.Relay = relay
	}
	span := s.lasting(6000, 40_000)
	if f.Chance(500) {
		span.To = s.Open.To
	}
	s.strikeRelay(world.RelayDown, world.Blackout, span, relay).Unprovable = true
	s.subject(s.host())
	s.viewer()
}

// retries is how long an app tries to connect before it gives up, and how long its user then waits before they come again, in ms.
type retries struct{ patience, pause int64 }

func (f *fleet) anyRetries() retries {
	return retries{patience: f.Between(8000, 30_000), pause: f.Between(1000, 15_000)}
}

// keepOut shuts p out, and each session in which they try again.
func (s *script) keepOut(p *world.Person, relay string, r retries) {
	for stays := p.Leaves; ; p = s.rejoin(p, p.Leaves+s.Between(500, r.pause)) {
		p.Leaves = min(stays, p.JoinedAt+r.patience)
		s.shutOut(p, relay)
		if p.Leaves+r.pause+r.patience > stays || s.Chance(150) {
			return
		}
	}
}

// comeLate has a permille of each room's viewers join within some ms of the main event, and yields them.
func (f *fleet) comeLate(permille, within int64, each func(*script, *world.Person)) {
	for _, s := range f.rooms {
		for _, p := range s.where(func(p *world.Person) bool { return len(p.Tracks) == 0 && f.Chance(permille) }) {
			p.JoinedAt = s.Event + f.Between(0, within)
			each(s, p)
		}
	}
}

// refuseJoins has a relay let nobody new in.
func (f *fleet) refuseJoins(relay string) {
	r := f.anyRetries()
	f.comeLate(f.Between(150, 700), f.Between(10_000, 40_000), func(s *script, p *world.Person) {
		if p.Relay == relay {
			s.keepOut(s.subject(p), relay, r)
		}
	})
}

// blockJoins has their own firewalls keep some of the latecomers out, on all relays.
func (f *fleet) blockJoins(string) {
	r, blocked := f.anyRetries(), f.Between(30, 300)
	f.comeLate(f.Between(150, 700), f.Between(10_000, 40_000), func(s *script, p *world.Person) {
		if f.Chance(blocked) {
			s.keepOut(s.subject(p), "", r)
		}
	})
}

// blockSchool has one firewall keep out all who come to a relay at the bell. They are on one network, and nobody else is.
func (f *fleet) blockSchool(relay string) {
	network, r := f.anyNetwork(), dice.Pick(f.Dice, retries{patience: Length}, f.anyRetries())
	for _, s := range f.rooms {
		for _, p := range s.where(func(p *world.Person) bool { return p.Traits.Network == network }) {
			p.Traits.Connect((network+1)%world.Networks, p.Key)
		}
	}
	f.comeLate(f.Between(300, 950), f.Between(3000, 25_000), func(s *script, p *world.Person) {
		if p.Relay != relay {
			return
		}
		s.keepOut(s.subject(p), "", r)
		for _, session := range s.SessionsOf(p.Participant) {
			session.Traits.Connect(network, p.Key)
			session.Faults[0].Cohort = cohortOf(network)
		}
	})
}
