package scenario

import (
	"example.com/freezeframe/internal/tools/sim/dice"
	"example.com/freezeframe/internal/tools/sim/world"
	"example.com/freezeframe/report"
)

var harmlessKinds = []Kind{
	{"clean", "harmless", anyShape, func(s *script) { s.viewer() }},
	{"mute", "harmless", anyShape, mute},
	{"camera-off", "harmless", anyShape, cameraOff},
	{"silence", "harmless", anyShape, silence},
	{"still-screen", "harmless", anyShape, stillScreen},
	{"hidden-tab", "harmless", anyShape, hiddenTab},
	{"paused-track", "harmless", anyShape, pausedTrack},
	{"layer-switch", "harmless", anyShape, layerSwitch},
	{"repaired-loss", "harmless", anyShape, func(s *script) { s.lossOf(s.lasting(8000, 25_000), 10, 50) }},
	{"coming-and-going", "harmless", anyShape, comingAndGoing},
	{"aftershock", "harmless", anyShape, aftershock},
	{"sender-leaves", "harmless", severalRelay, func(s *script) { s.sender().Leaves = s.Event }},
	{"bystander", "harmless", severalRelay, bystander},
	{"fault-in-disguise", "harmless", severalRelay, faultInDisguise},
}

func mute(s *script) {
	p, span := s.sender(), s.lasting(1500, 25_000)
	s.cast(p, dice.Pick(s.Dice, world.Muted, world.Muted, world.Off), span, p.Tracks[0])
	if s.Chance(500) {
		s.cast(p, world.Muted, span, p.Tracks[1])
	}
}

func cameraOff(s *script) {
	p := s.sender()
	s.cast(p, world.Off, s.lasting(1500, 25_000), p.Tracks[1])
}

func silence(s *script) {
	p := s.sender()
	p.Tracks[0].DTX = true
	s.cast(p, world.Silent, s.lasting(5000, 40_000), p.Tracks[0])
}

func stillScreen(s *script) {
	p := s.sender()
	screen := p.Publish(report.Screen, dice.Pick[int64](s.Dice, 5, 15, 30), 800)
	for t := s.Event - 15_000; t < s.Event+45_000; t += s.Between(500, 6000) {
		still := world.Span{From: t, To: t + s.Between(1500, 15_000)}
		s.cast(p, world.Still, still, screen)
		t = still.To
	}
}

// several marks one viewer for a ticket, and returns them with a share of the others.
func (s *script) several(permille int64) []*world.Person {
	first := s.viewer()
	return s.where(func(p *world.Person) bool { return p == first || len(p.Tracks) == 0 && s.Chance(permille) })
}

// around is a span that starts within a few seconds of the main event.
func (s *script) around(shortest, longest int64) world.Span {
	from := s.Event + s.Between(-4000, 4000)
	return world.Span{From: from, To: from + s.Between(shortest, longest)}
}

func hiddenTab(s *script) {
	for _, p := range s.several(200) {
		if len(p.Tracks) == 0 && s.Chance(400) {
			s.cast(p, world.Throttled, s.around(20_000, 65_000), nil)
		} else {
			s.cast(p, world.Hidden, s.around(2000, 30_000), nil)
		}
	}
}

func pausedTrack(s *script) {
	track := dice.Pick(s.Dice, nil, s.host().Tracks[1])
	for _, p := range s.several(dice.Pick[int64](s.Dice, 0, 300, 1000)) {
		s.cast(p, world.Paused, s.around(2000, 25_000), track)
	}
}

func layerSwitch(s *script) {
	span := s.lasting(3000, 25_000)
	for _, p := range s.several(dice.Pick[int64](s.Dice, 0, 300, 1000)) {
		s.cast(p, world.LowLayer, span, nil)
	}
}

// comingAndGoing has a screen share start and stop, and a speaker join late.
func comingAndGoing(s *script) {
	s.sender().Publish(report.Screen, dice.Pick[int64](s.Dice, 5, 15, 30), 800).Published = s.lasting(4000, 30_000)
	if late := dice.Pick(s.Dice, s.Room.Stage...); len(late.Tracks) == 2 {
		late.JoinedAt = s.Event + s.Between(0, 20_000)
	}
}

// aftershock asks about the time after a long cap, when everyone's picture holds for a moment.
func aftershock(s *script) {
	f := s.strike(world.Uplink, world.Cap, s.lasting(9000, 15_000), s.sender())
	f.Adapts = 0
	s.asked = world.Span{From: f.To + 7000, To: f.To + 40_000}
}

// bystander asks about people next to those who suffer: on their relay, or sending to them.
func bystander(s *script) {
	f := s.strike(world.Downlink, s.anyEffect(), s.usual(), dice.Pick(s.Dice, s.viewers()...))
	s.subject(s.host())
	for _, p := range s.some(2, s.on(f.Who[0].Relay)) {
		s.subject(p)
	}
	if s.Chance(500) {
		s.strikeRelay(world.RelayOut, s.relayEffect(), s.around(3000, 12_000), s.otherRelay(f.Who[0].Relay))
	}
}

// faultInDisguise has a real fault while something harmless goes on, which must not excuse it.
func faultInDisguise(s *script) {
	span := s.usual()
	victim, cover := s.basicFault(span), span.Widen(s.Between(2000, 9000), s.Between(2000, 9000))
	switch p := s.subjects[0]; {
	case len(p.Tracks) > 0 && s.Chance(700):
		s.cast(p, dice.Pick(s.Dice, world.Muted, world.Off), cover, dice.Pick(s.Dice, p.Tracks...))
	default:
		for _, p := range s.viewers() {
			if p != victim && s.Chance(500) {
				s.cast(p, dice.Pick(s.Dice, world.Hidden, world.Paused), cover, nil)
			}
		}
	}
}
