package scenario

import (
	"example.com/freezeframe/internal/tools/sim/dice"
	"example.com/freezeframe/internal/tools/sim/world"
)

// sfuKinds are what rooms on a real relay, with real browsers and devices, have shown.
var sfuKinds = []Kind{
	{"unforwarded-silence", "sfu", anyShape, unforwardedSilence},
	{"sfu-stop", "sfu", anyShape, sfuStop},
	{"stuck-producer", "sfu", anyShape, stuckProducer},
	{"stuck-consumer", "sfu", anyShape, stuckConsumer},
	{"no-key-frame", "sfu", anyShape, noKeyFrame},
	{"dead-source", "sfu", anyShape, deadSource},
	{"camera-returns", "sfu", anyShape, cameraReturns},
	{"lowest-layer", "sfu", anyShape, lowestLayer},
	{"brief-pause", "sfu", anyShape, briefPause},
	{"slide-show", "sfu", anyShape, slideShow},
	{"never-connects", "sfu", severalRelay, neverConnects},
	{"no-counters", "sfu", severalRelay, noCounters},
	{"impossible-loss", "sfu", anyShape, impossibleLoss},
}

// listen makes every speaker but the host silent for most of the time.
func (s *script) listen() {
	for _, p := range s.Room.Stage {
		p.Tracks[0].DTX = true
		for t := s.Open.From; p != s.host() && t < s.Open.To; t += s.Between(1000, 4000) {
			silence := world.Span{From: t, To: t + s.Between(8000, 50_000)}
			s.cast(p, world.Silent, silence, p.Tracks[0])
			t = silence.To
		}
	}
}

// maybeFault is one of the basic faults, or else a ticket on a healthy room.
func (s *script) maybeFault(permille int64) {
	if s.viewer(); s.Chance(permille) {
		s.basicFault(s.usual())
	}
}

func unforwardedSilence(s *script) {
	s.Room.Software.DropsSilence = true
	s.listen()
	s.maybeFault(600)
}

// sfuStop freezes the process of the room's only relay, or of the one that all senders are on.
func sfuStop(s *script) {
	relay, alone := s.host().Relay, s.Chance(600)
	for _, p := range s.People {
		if alone || len(p.Tracks) > 0 {
			p.Relay = relay
		}
	}
	s.Room.Software.DropsSilence = s.Chance(300)
	s.listen()
	s.strikeRelay(world.RelayDown, world.Blackout, s.usual(), relay)
}

func stuckProducer(s *script) {
	p := s.sender()
	f := s.strikeRelay(world.Producer, world.Blackout, s.usual(), p.Relay)
	f.Who, f.Track = []*world.Person{p}, dice.Pick(s.Dice, p.Tracks[0], p.Tracks[1], p.Tracks[1])
}

// withhold has the viewer's relay fail on the host's camera, for that viewer and perhaps one more.
func (s *script) withhold(effect world.Effect, span world.Span, viewers ...*world.Person) {
	f := s.strikeRelay(world.Feed, effect, span, viewers[0].Relay)
	f.Who, f.Track, f.Viewers = []*world.Person{s.host()}, s.host().Tracks[1], viewers
}

func stuckConsumer(s *script) {
	p := s.viewer()
	s.withhold(world.Blackout, s.usual(), p, dice.Pick(s.Dice, s.on(p.Relay)...))
}

func noKeyFrame(s *script) {
	p := s.viewer()
	p.JoinedAt = s.Event
	s.withhold(world.Undecodable, s.lasting(6000, 30_000), p)
}

// deadSource unplugs a microphone or a camera, or lets the system take it.
func deadSource(s *script) {
	p := s.sender()
	s.strike(world.Encoder, world.Dead, s.lasting(4000, 40_000), p).Track = dice.Pick(s.Dice, p.Tracks[0], p.Tracks[0], p.Tracks[1])
}

// cameraReturns asks about the moment when browsers book all of a long pause as a freeze.
func cameraReturns(s *script) {
	off := s.Between(60_000, 200_000)
	s.openEarlier(off)
	p := s.sender()
	s.cast(p, world.Off, world.Span{From: s.Event - off, To: s.Event}, p.Tracks[1])
}

func lowestLayer(s *script) {
	span, track := s.lasting(5000, 40_000), dice.Pick(s.Dice, nil, s.host().Tracks[1])
	for _, p := range s.several(dice.Pick[int64](s.Dice, 0, 300, 1000)) {
		s.cast(p, world.LowestLayer, span, track)
	}
}

// briefPause scrolls a tile away, or mutes a sender, for less than the time between two reports.
// Only this release's clients tell of that.
func briefPause(s *script) {
	p, kind, track := s.viewer(), world.Paused, s.host().Tracks[1]
	if s.Chance(300) {
		p, kind, track = s.subject(s.host()), world.Off, dice.Pick(s.Dice, s.host().Tracks...)
	}
	p.Current, p.Unsubscribes = true, false
	for t := s.Event; t < s.Event+25_000; t += s.Between(3000, 8000) {
		s.cast(p, kind, world.Span{From: t, To: t + s.Between(400, 900)}, track)
	}
}

// slideShow has a weak link carry a few frames a second, too evenly for a browser to book a freeze.
func slideShow(s *script) {
	if span := s.lasting(8000, 30_000); s.Chance(500) {
		s.strike(world.Uplink, world.Trickle, span, s.sender())
	} else {
		s.strike(world.Downlink, world.Trickle, span, s.viewer())
	}
}

// neverConnects puts a viewer behind a firewall that lets their reports through, but no media.
func neverConnects(s *script) {
	p := s.viewer()
	p.JoinedAt = s.Event
	s.inject(&world.Fault{Site: world.Downlink, Effect: world.Blackout, Span: p.Stay(), Key: s.Key(), Who: []*world.Person{p}, MediaOnly: true})
}

// noCounters gives a viewer, with a bad link or a good one, a browser that at most counts packets.
func noCounters(s *script) {
	p := s.viewer()
	if p.Lacks |= world.AllCounters | dice.Pick(s.Dice, 0, world.Jitter); s.Chance(700) {
		s.strike(world.Downlink, s.anyEffect(), s.usual(), p)
	}
}

func impossibleLoss(s *script) {
	for _, p := range s.Room.Stage {
		p.UnsignedLoss = true
	}
	s.maybeFault(750)
}
