package scenario

import (
	"example.com/freezeframe/internal/tools/sim/dice"
	"example.com/freezeframe/internal/tools/sim/world"
)

var gapKinds = []Kind{
	{"no-freeze-counters", "gaps", anyShape, noFreezeCounters},
	{"sparse-fields", "gaps", anyShape, sparseFields},
	{"rejoin", "gaps", anyShape, rejoin},
	{"second-device", "gaps", severalRelay, secondDevice},
	{"viewer-crash", "gaps", severalRelay, viewerCrash},
	{"sender-crash", "gaps", severalRelay, senderCrash},
	{"sender-ticket", "gaps", anyShape, senderTicket},
	{"late-witnesses", "gaps", anyShape, lateWitnesses},
	{"dropped-reports", "gaps", severalRelay, droppedReports},
}

func noFreezeCounters(s *script) {
	s.basicFault(s.usual())
	for _, p := range s.People {
		p.Lacks |= world.FreezeCounters
	}
}

func sparseFields(s *script) {
	s.basicFault(s.usual())
	for _, p := range s.People {
		p.Lacks = world.Fields(s.Between(0, int64(2*world.ReceivedLost-1)))
		if p.Lacks&world.Concealment != 0 {
			p.Lacks &^= world.ReceivedLost // with neither, loss would leave no trace
		}
		p.Interval = dice.Pick[int32](s.Dice, 0, 0, 0, 500, 2000)
	}
}

// rejoin has a victim reload the page before or after the fault, and someone else do so for no reason.
func rejoin(s *script) {
	span := s.usual()
	if p := s.viewer(); s.Chance(500) {
		p.Leaves = s.Event - s.Between(9000, 14_000)
		next := s.rejoin(p, p.Leaves+s.Between(500, 4000))
		s.strike(world.Downlink, s.anyEffect(), span, next)
		return
	}
	victim := s.basicFault(span)
	victim.Leaves = span.To + s.Between(0, 6000)
	s.rejoin(victim, victim.Leaves+s.Between(500, 6000))
}

// secondDevice has someone watch on two devices, of which one has a bad link.
func secondDevice(s *script) {
	p := s.viewer()
	phone := s.join(p.Participant, p.Name, dice.Pick(s.Dice, s.relays...), s.Event-s.Between(8000, 20_000))
	s.strike(world.Downlink, s.anyEffect(), s.usual(), dice.Pick(s.Dice, p, phone))
}

// viewerCrash has a victim and some witnesses vanish during a fault, with no last report.
func viewerCrash(s *script) {
	span := s.lasting(8000, 16_000)
	victim := s.basicFault(span)
	if f := s.Faults[0]; f.Site == world.Downlink {
		// The reports on the fault must get out before the crash.
		*f = *world.AnyFault(s.Dice, world.Downlink, world.Loss, span)
		f.Who, victim.Spells = []*world.Person{victim}, nil
	}
	for _, p := range s.viewers() {
		if p == victim {
			p.Crashes, p.Leaves = true, s.Event+s.Between(5000, 12_000)
		} else if s.Chance(150) {
			p.Crashes, p.Leaves = true, s.Event+s.Between(-3000, 6000)
		}
	}
}

func senderCrash(s *script) {
	p := s.sender()
	p.Crashes, p.Leaves = true, s.Event
	s.strike(world.Encoder, world.Blackout, world.Span{From: s.Event, To: s.Event + world.CrashTimeout}, p)
}

// senderTicket asks about every sender, whether the trouble was theirs, their relay's or a viewer's.
func senderTicket(s *script) {
	switch p := s.sender(); s.Int(0, 3) {
	case 0:
		s.strike(world.Uplink, s.anyEffect(), s.usual(), p)
	case 1:
		s.strike(world.Encoder, world.Stall, s.lasting(4000, 18_000), p)
	case 2:
		s.strikeRelay(dice.Pick(s.Dice, world.RelayForward, world.RelayDown), s.relayEffect(), s.usual(), p.Relay)
	default:
		s.strike(world.Downlink, s.anyEffect(), s.usual(), s.viewer())
	}
	for _, p := range s.Room.Stage {
		s.subject(p)
	}
}

// lateWitnesses holds back the reports of most whom a fault reached, and of the sender at fault.
func lateWitnesses(s *script) {
	span := s.usual()
	s.basicFault(span)
	for _, p := range append(s.reached(s.Faults[0]), s.Faults[0].Who...) {
		if s.Chance(800) {
			s.holdBack(p, span)
		}
	}
}

// droppedReports has witnesses give up on their reports about a fault, and the victim on some from before it.
func droppedReports(s *script) {
	victim := s.basicFault(s.usual())
	s.cast(victim, world.Dropping, world.Span{From: s.Event - s.Between(9000, 15_000), To: s.Event - s.Between(3000, 8000)}, nil)
	for _, p := range s.viewers() {
		if p != victim && s.Chance(300) {
			s.cast(p, world.Dropping, s.around(2000, 25_000), nil)
		}
	}
}
