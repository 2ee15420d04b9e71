package scenario

import (
	"example.com/freezeframe/internal/tools/sim/dice"
	"example.com/freezeframe/internal/tools/sim/world"
)

func uplink(effect world.Effect) func(*script) {
	return func(s *script) { s.strike(world.Uplink, effect, s.usual(), s.sender()) }
}

func relay(effect world.Effect) func(*script) {
	return func(s *script) { s.strikeRelay(world.RelayOut, effect, s.usual(), s.viewer().Relay) }
}

func downlink(effect world.Effect) func(*script) {
	return func(s *script) { s.strike(world.Downlink, effect, s.usual(), s.viewer()) }
}

func oneFault(s *script) { s.basicFault(s.usual()) }

var basicKinds = []Kind{
	{"uplink-cap", "basic", anyShape, uplink(world.Cap)},
	{"uplink-loss", "basic", anyShape, uplink(world.Loss)},
	{"uplink-blackout", "basic", anyShape, uplink(world.Blackout)},
	{"relay-loss", "basic", severalRelay, relay(world.Loss)},
	{"relay-blackout", "basic", severalRelay, relay(world.Blackout)},
	{"downlink-loss", "basic", anyShape, downlink(world.Loss)},
	{"downlink-cap", "basic", anyShape, downlink(world.Cap)},
	{"downlink-blackout", "basic", anyShape, downlink(world.Blackout)},
	{"relay-overload", "basic", severalRelay, relay(world.Cap)},
	{"moderate-loss", "basic", anyShape, func(s *script) { s.lossOf(s.lasting(10_000, 25_000), 120, 250) }},
	{"long-fault", "basic", anyShape, longFault},
	{"flapping", "basic", anyShape, flapping},
	{"audio-only", "basic", anyShape, audioOnly},
}

var pathKinds = []Kind{
	{"one-feed", "paths", severalRelay, oneFeed},
	{"own-relay", "paths", severalRelay, ownRelay},
	{"relay-link", "paths", severalRelay, relayLink},
	{"relay-dies", "paths", severalRelay, relayDies},
	{"office", "paths", largeShape, office},
	{"both-ways", "paths", anyShape, bothWays},
	{"two-faults", "paths", severalRelay, twoFaults},
	{"one-after-another", "paths", severalRelay, oneAfterAnother},
	{"most-of-a-relay", "paths", largeShape, mostOfARelay},
	{"one-to-one", "paths", []Shape{Call}, oneFault},
	{"tiny-room", "paths", []Shape{Tiny}, oneFault},
	{"keynote", "paths", []Shape{Hundreds, Hundreds, Hundreds, Crowd}, keynote},
}

var deviceKinds = []Kind{
	{"slow-encoder", "devices", anyShape, func(s *script) { s.strike(world.Encoder, world.Stall, s.lasting(4000, 18_000), s.sender()) }},
	{"slow-decoder", "devices", anyShape, func(s *script) { s.strike(world.Decoder, world.Stall, s.lasting(4000, 18_000), s.viewer()) }},
}

// lossOf makes one of the basic faults a loss within these bounds, in permille.
func (s *script) lossOf(span world.Span, least, most int64) {
	s.basicFault(span)
	f := s.Faults[0]
	f.Effect, f.Permille, f.Burst, f.Adapts = world.Loss, s.Between(least, most), 0, 0
}

// longFault often asks about its middle, when a freeze has neither begun nor been booked.
func longFault(s *script) {
	s.basicFault(s.lasting(50_000, 62_000))
	if s.Chance(500) {
		s.asked = world.Span{From: s.Event + s.Between(5000, 10_000), To: s.Event + s.Between(15_000, 25_000)}
	}
}

func flapping(s *script) {
	s.basicFault(s.lasting(1500, 4000))
	for range s.Int(2, 4) {
		again := *s.Faults[len(s.Faults)-1]
		from := again.To + s.Between(1000, 6000)
		again.Key, again.Span = s.Key(), world.Span{From: from, To: from + s.Between(1500, 4000)}
		s.inject(&again)
	}
}

func audioOnly(s *script) {
	for _, p := range s.Room.Stage {
		p.Tracks = p.Tracks[:1]
	}
	oneFault(s)
}

// oneAfterAnother gives one viewer a shared fault and one of their own, a short and a long one in either order.
func oneAfterAnother(s *script) {
	lengths, first := []int64{s.Between(1500, 3000), s.Between(12_000, 18_000)}, s.Int(0, 1)
	spans := []world.Span{{From: s.Event, To: s.Event + lengths[first]}, {}}
	spans[1].From = spans[0].To + s.Between(2000, 10_000)
	spans[1].To = spans[1].From + lengths[1-first]
	shared := s.Int(0, 1)
	victim := s.subject(dice.Pick(s.Dice, s.reached(s.sharedFault(spans[shared]))...))
	s.strike(world.Downlink, s.anyEffect(), spans[1-shared], victim)
}

func mostOfARelay(s *script) {
	s.strikeRelay(world.RelayOut, s.relayEffect(), s.usual(), s.viewer().Relay).Spares = s.Between(80, 220)
}

// oneFeed spoils one sender's tracks on one relay.
func oneFeed(s *script) {
	s.strikeRelay(world.Feed, s.relayEffect(), s.usual(), s.viewer().Relay).Who = []*world.Person{s.sender()}
}

func ownRelay(s *script) {
	s.strikeRelay(dice.Pick(s.Dice, world.RelayForward, world.RelayDown), s.relayEffect(), s.usual(), s.sender().Relay)
}

func relayLink(s *script) {
	near := s.sender().Relay
	s.strikeRelay(dice.Pick(s.Dice, world.Link, world.LinkBoth), s.relayEffect(), s.usual(), s.otherRelay(near)).Peer = near
}

// relayDies moves a relay's people to the others, within their sessions or by rejoining.
func relayDies(s *script) {
	const slowestMove = 8000
	dead, rejoins := s.viewer().Relay, s.Chance(300)
	s.Room.Software.Replays = false
	s.strikeRelay(world.RelayDown, world.Blackout, world.Span{From: s.Event, To: s.Event + slowestMove}, dead)
	for _, p := range s.on(dead) {
		move := world.Move{At: s.Event + s.Between(3100, slowestMove-1), To: s.otherRelay(dead)}
		if rejoins && len(p.Tracks) == 0 {
			p.Leaves = move.At
			s.rejoin(p, move.At+s.Between(100, 1500)).Relay = move.To
		} else {
			p.Move = &move
		}
	}
}

// office puts a few viewers, on one relay or on any, behind one bad link.
func office(s *script) {
	from := s.viewers()
	if relay := dice.Pick(s.Dice, from...).Relay; s.Chance(600) {
		from = s.where(func(p *world.Person) bool { return p.Relay == relay && len(p.Tracks) == 0 })
	}
	s.strike(world.Downlink, s.anyEffect(), s.usual(), s.some(s.Int(2, max(2, min(25, len(from)/4))), from)...)
}

func bothWays(s *script) {
	p := s.sender()
	if s.Chance(300) {
		p = s.viewer()
	}
	s.strike(world.Access, dice.Pick(s.Dice, world.Blackout, world.Blackout, world.Loss), s.usual(), p)
}

// twoFaults overlaps two faults in time. One is much the longer, so that those who suffer both have a worst.
func twoFaults(s *script) {
	long, short := s.lasting(14_000, 22_000), s.lasting(2500, 5000)
	shift := s.Between(0, 9000)
	spans := []world.Span{long, {From: short.From + shift, To: short.To + shift}}
	if s.Chance(400) {
		spans[1] = world.Span{From: long.From + shift/4, To: long.To - shift/3}
	}
	first := s.Int(0, 1)
	if s.Chance(300) {
		s.strike(world.Uplink, s.anyEffect(), spans[first], s.sender())
		s.strikeRelay(world.RelayOut, s.relayEffect(), spans[1-first], s.viewer().Relay)
		return
	}
	s.sharedFault(spans[first])
	s.strike(world.Downlink, s.anyEffect(), spans[1-first], s.viewer())
}

// keynote asks about several of those with constant private trouble, with or without a shared fault.
func keynote(s *script) {
	for _, p := range s.some(3, s.viewers()) {
		s.plague(s.subject(p))
	}
	if s.Chance(700) {
		s.sharedFault(s.usual())
	}
}
