package scenario

import (
	"example.com/freezeframe/internal/tools/sim/dice"
	"example.com/freezeframe/internal/tools/sim/world"
)

var clockKinds = []Kind{
	{"short-shared", "clocks", severalRelay, func(s *script) { s.sharedFault(s.lasting(1000, 3000)) }},
	{"false-alignment", "clocks", []Shape{Tiny, Panel, Host}, falseAlignment},
	{"clock-drift", "clocks", anyShape, clockDrift},
	{"clock-step", "clocks", anyShape, clockStep},
	{"sleep", "clocks", severalRelay, sleep},
	{"no-exchanges", "clocks", anyShape, noExchanges},
	{"lopsided", "clocks", anyShape, lopsided},
}

// falseAlignment gives the viewers of one relay separate outages that their clocks show at the same time.
func falseAlignment(s *script) {
	first := s.viewer()
	others := s.where(func(p *world.Person) bool { return p != first && p != s.host() })
	length := s.Between(1200, 1900)
	for i, p := range append(s.some(s.Int(1, 2), others), first) {
		ahead := []int64{3000, -3000, 0}[i]
		p.Relay, p.Clock.Offset = first.Relay, ahead
		from := s.Event + 3000 - ahead
		s.strike(world.Downlink, world.Blackout, world.Span{From: from, To: from + length}, s.subject(p))
	}
}

// meddle changes the clocks of the victim, of the subjects, and of a share of the rest.
func (s *script) meddle(span world.Span, permille int64, change func(*world.Person)) {
	victim := s.basicFault(span)
	for _, p := range s.People {
		if p == victim || s.Chance(permille) {
			change(p)
		}
	}
}

func (s *script) sign() int64 { return dice.Pick[int64](s.Dice, -1, 1) }

func clockDrift(s *script) {
	s.meddle(s.lasting(1500, 8000), 700, func(p *world.Person) { p.Clock.DriftPPM = s.sign() * s.Between(100, 2000) })
}

func clockStep(s *script) {
	s.meddle(s.lasting(2000, 10_000), 300, func(p *world.Person) {
		p.Clock.StepAt = s.Event + s.Between(-10_000, 6000)
		p.Clock.StepBy = s.sign() * dice.Pick(s.Dice, s.Between(500, 3000), s.Between(500, 3000), s.Between(3000, 60_000), 3_600_000)
	})
}

// sleep has devices wake shortly before a fault, and others sleep through it.
func sleep(s *script) {
	victim := s.basicFault(s.usual())
	for i, p := range s.some(1+len(s.People)/8, s.viewers()) {
		if p != victim && len(p.Faults) == 0 {
			s.cast(p, world.Asleep, s.anyTime(8000, 45_000), nil)
			if i < 2 {
				s.subject(p)
			}
		}
	}
	if len(victim.Tracks) == 0 {
		wakes := s.Event - s.Between(1500, 8000)
		s.cast(victim, world.Asleep, world.Span{From: wakes - s.Between(4000, 14_000), To: wakes}, nil)
	}
}

func noExchanges(s *script) {
	s.meddle(s.lasting(4000, 14_000), dice.Pick[int64](s.Dice, 0, 300, 1000), func(p *world.Person) { p.Clock.Unsynced = true })
}

func lopsided(s *script) {
	s.meddle(s.lasting(2000, 12_000), 200, func(p *world.Person) { p.Clock.Bloat = s.sign() * s.Between(1000, 4000) })
}
