package scenario

import (
	"slices"

	"example.com/freezeframe/internal/tools/sim/dice"
	"example.com/freezeframe/internal/tools/sim/world"
	"example.com/freezeframe/report"
)

// maskedKinds are faults that viewers' browsers hardly book, or that something harmless or untrue covers up.
var maskedKinds = []Kind{
	{"deep-cap", "masked", anyShape, func(s *script) { s.strike(world.Uplink, world.Squeeze, s.lasting(4000, 32_000), s.sender()) }},
	{"old-slide-show", "masked", anyShape, oldSlideShow},
	{"even-encoder", "masked", anyShape, func(s *script) {
		p := s.sender()
		s.strike(world.Encoder, world.Trickle, s.lasting(4000, 25_000), p).Unprovable = p.Lacks&world.Limited != 0
	}},
	{"even-decoder", "masked", anyShape, evenDecoder},
	{"camera-stutters", "masked", anyShape, func(s *script) {
		s.strike(world.Encoder, world.Stutter, s.lasting(8000, 32_000), s.sender()).Unprovable = true
	}},
	{"hidden-camera", "masked", anyShape, hiddenCamera},
	{"starved-screen", "masked", anyShape, starvedScreen},
	{"top-layer-stops", "masked", severalRelay, topLayerStops},
	{"throttled-sender", "masked", anyShape, throttledSender},
	{"undecodable", "masked", []Shape{Panel, Panel, Webinar}, undecodable},
	{"answered-viewer", "masked", severalRelay, answeredViewer},
	{"wifi-scan", "masked", anyShape, func(s *script) {
		s.strike(world.Access, world.Hold, s.lasting(12_000, 35_000), s.sender()).Unprovable = true
	}},
	{"changes-network", "masked", severalRelay, func(s *script) { s.changeNetwork(s.otherRelay) }},
	{"lossy-speaker", "masked", []Shape{Panel}, lossySpeaker},
	{"claims-muted", "masked", anyShape, func(s *script) {
		s.strike(world.Uplink, s.anyEffect(), s.usual(), s.sender()).Who[0].Lies = world.ClaimsMuted
	}},
	{"hides-loss", "masked", anyShape, hidesLoss},
}

// maskedFleetKinds are the same among many rooms.
var maskedFleetKinds = []Kind{
	fleetKind("shared-homes", smallShape, (*fleet).homes).in(maskedFleetGroup),
	fleetKind("shared-pauses", smallShape, (*fleet).pauses).in(maskedFleetGroup),
}

const maskedFleetGroup = SharedGroup + "-masked"

func (k Kind) in(group string) Kind {
	k.Group = group
	return k
}

// oldSlideShow asks about a slide show that began before the first report that a verdict may read.
func oldSlideShow(s *script) {
	const earlier = 140_000
	s.openEarlier(earlier)
	span := world.Span{From: s.Event - s.Between(70_000, earlier), To: s.Open.To + s.Between(-30_000, 8000)}
	switch site := dice.Pick(s.Dice, world.Encoder, world.Uplink, world.Downlink); site {
	case world.Downlink:
		s.strike(site, world.Trickle, span, s.viewer()).Unprovable = true
	default:
		s.strike(site, world.Trickle, span, s.sender()).Unprovable = true
	}
	s.asked = world.Span{From: s.Event, To: s.Event + s.Between(15_000, 35_000)}
}

// evenDecoder often slows a viewer who has just been moved to a smaller layer.
func evenDecoder(s *script) {
	p, span := s.viewer(), s.lasting(4000, 18_000)
	if s.Chance(500) {
		s.cast(p, world.LowLayer, span.Widen(s.Between(4000, 20_000), s.Between(0, 5000)), nil)
	}
	s.strike(world.Decoder, world.Trickle, span, p)
}

func hiddenCamera(s *script) {
	p, span := s.sender(), s.lasting(4000, 30_000)
	s.cast(p, world.Hidden, span, nil)
	s.strike(world.Encoder, world.Dead, span, p).Track = p.Tracks[1]
}

// starvedScreen shares a video in place of the camera.
func starvedScreen(s *script) {
	p := s.sender()
	p.Tracks = p.Tracks[:1]
	p.Publish(report.Screen, 15, 750)
	p.Lacks &^= world.Limited
	s.strike(world.Uplink, world.Squeeze, s.lasting(6000, 25_000), p).Unprovable = true
}

func topLayerStops(s *script) {
	f := s.strike(world.Uplink, world.DropLayer, s.usual(), s.subject(s.host()))
	f.Track, f.Viewers = s.host().Tracks[1], s.several(s.Between(200, 700))
}

func throttledSender(s *script) {
	p := s.sender()
	f := s.strikeRelay(world.Producer, world.Throttle, s.lasting(8000, 30_000), p.Relay)
	f.Who, f.Unprovable = []*world.Person{p}, true
	p.Lacks &^= world.Limited
}

// undecodable spoils the host's camera for all decoders, or for some.
func undecodable(s *script) {
	f := s.strike(world.Encoder, world.Garbled, s.lasting(6000, 30_000), s.subject(s.host()))
	if f.Track, f.Unprovable = s.host().Tracks[1], true; s.Chance(500) {
		f.Viewers = s.some(len(s.People)/2, s.People[1:])
	}
}

// answeredViewer has a relay stop forwarding the host to one viewer, whose checks it goes on answering.
func answeredViewer(s *script) {
	p := s.viewer()
	p.Current = true
	s.withhold(world.Blackout, s.lasting(8000, 16_000), p)
	s.Faults[0].Track = nil
}

// changeNetwork cuts somebody off, who comes back on another network and through another relay.
func (s *script) changeNetwork(otherRelay func(than string) string) {
	p, span := s.subject(dice.Pick(s.Dice, s.host(), dice.Pick(s.Dice, s.viewers()...))), s.lasting(6000, 12_000)
	p.Move = &world.Move{At: span.To, To: otherRelay(p.Relay)}
	s.strike(world.Access, world.Blackout, span, p).Unprovable = true
}

// lossySpeaker loses one sender's packets just as another's camera comes back, whose viewers book all its pause as a freeze.
func lossySpeaker(s *script) {
	span, both := s.lasting(4000, 9000), s.some(2, s.Room.Stage)
	for _, p := range s.People {
		p.Relay = s.relays[0]
	}
	s.strike(world.Uplink, world.Loss, span, s.subject(both[0]))
	s.cast(both[1], world.Off, world.Span{From: span.From - s.Between(0, 3000), To: span.To - s.Between(0, 2000)}, both[1].Tracks[1])
}

// hidesLoss has a sender whose relay resends nothing for it, so that the sender's own resending shows.
func hidesLoss(s *script) {
	p := s.sender()
	p.Lies, p.Stubborn, s.Room.Software.RepairsFirst = world.HidesLoss, true, false
	s.strike(world.Uplink, world.Loss, s.lasting(6000, 16_000), p).Unprovable = true
}

// homes leaves the relays well. In some rooms two people share a line that fills, or one changes networks.
func (f *fleet) homes(string) {
	for _, s := range f.rooms {
		neighbours := func(among []*world.Person) []*world.Person {
			return s.some(2, slices.DeleteFunc(slices.Clone(among), func(p *world.Person) bool { return p.Relay != among[0].Relay }))
		}
		var fault *world.Fault
		switch shift := s.Between(0, 20_000); {
		case !f.Chance(250):
		case s.Chance(333):
			s.changeNetwork(f.otherRelay)
		case s.Chance(500):
			fault = s.strike(world.Uplink, world.Cap, s.lasting(8000, 16_000).Widen(-shift, shift), neighbours(s.Room.Stage)...)
		default:
			fault = s.strike(world.Downlink, world.Cap, s.lasting(8000, 16_000).Widen(-shift, shift), neighbours(s.viewers())...)
		}
		if fault != nil {
			fault.Adapts, fault.Unprovable = 0, true
		}
	}
}

// pauses stops a relay's process for a moment every few seconds.
func (f *fleet) pauses(relay string) {
	f.strike(world.RelayDown, world.Hold, 10_000, 20_000, relay, f.on(relay), func(fault *world.Fault) { fault.Unprovable = true })
}
