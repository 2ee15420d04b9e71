package scenario

import (
	"slices"

	"example.com/freezeframe/internal/tools/sim/dice"
	"example.com/freezeframe/internal/tools/sim/world"
)

// senderKinds are faults above the fan-out in which the sender's own counts mislead, or another fault hides them.
var senderKinds = []Kind{
	{"hasty-uplink", "senders", upToWebinar[1:], hastyUplink},
	{"hasty-lossy-relay", "senders", upToWebinar[1:], func(s *script) { s.hasten(); s.loseBothWays() }},
	{"mirrored-loss", "senders", upToWebinar[1:], mirroredLoss},
	{"slow-counts", "senders", anyShape, slowCounts},
	{"uplink-then-reload", "senders", upToWebinar[1:], uplinkThenReload},
	{"relay-stops-reading", "senders", upToWebinar, relayStopsReading},
	{"uplink-inside-relay", "senders", severalRelay, uplinkInsideRelay},
	{"joins-as-relay-recovers", "senders", upToWebinar[3:], joinsAsRelayRecovers},
	fleetKind("shared-drops-bursts", smallShape, (*fleet).dropsBursts).in(SharedGroup + "-senders"),
}

// mediasoupReportGap is the ms between mediasoup's receiver reports on speech.
const mediasoupReportGap = 5000

// hasten makes every sender cut back at the first lost packets, in a room that may have one relay.
func (s *script) hasten() {
	s.perhapsOneRelay()
	for _, p := range s.Room.Stage {
		p.Hasty, p.Stubborn = true, false
	}
}

// loseOnUplink has p's uplink lose packets, on a platform whose lossy relays would lose them on the way out too.
func (s *script) loseOnUplink(p *world.Person, span world.Span) *world.Fault {
	fault := s.strike(world.Uplink, world.Loss, span, s.subject(p))
	fault.Twice = true
	return fault
}

// loseBothWays has the host's relay lose packets on their way in, and others on their way out.
func (s *script) loseBothWays() {
	fault := s.strikeRelay(world.RelayDown, world.Loss, s.lasting(3000, 25_000), s.subject(s.host()).Relay)
	fault.Permille, fault.Twice, fault.Unprovable = s.Between(150, 600), true, true
}

func hastyUplink(s *script) {
	s.hasten()
	s.loseOnUplink(s.host(), s.lasting(3000, 25_000)).Permille = s.Between(200, 750)
}

// mirroredLoss has one viewer's link lose packets, or a few viewers', on a relay that reports that to the senders.
func mirroredLoss(s *script) {
	s.perhapsOneRelay()
	s.Room.Software.MirrorsLoss, s.Room.Software.SpeechReportGap = true, dice.Pick[int64](s.Dice, 0, mediasoupReportGap, mediasoupReportGap)
	first := s.viewer()
	first.Relay = s.subject(s.host()).Relay
	victims := []*world.Person{first}
	if neighbours := slices.DeleteFunc(s.on(first.Relay), func(p *world.Person) bool { return p == first || len(p.Tracks) > 0 }); len(neighbours) >= 6 && s.Chance(500) {
		victims = append(victims, s.some(2, neighbours)...)
	}
	s.strike(world.Downlink, dice.Pick(s.Dice, world.Loss, world.Loss, world.Cap), s.usual(), victims...)
}

// slowCounts is any basic fault, or a lossy relay, where senders hear of lost speech only every few seconds.
func slowCounts(s *script) {
	s.perhapsOneRelay()
	s.Room.Software.SpeechReportGap, s.Room.Software.MirrorsLoss = mediasoupReportGap, s.Chance(500)
	switch {
	case s.Chance(200):
		s.loseBothWays()
	case s.Chance(400):
		s.loseOnUplink(s.host(), s.usual())
	default:
		s.basicFault(s.usual())
	}
}

// uplinkThenReload has the host reload the page to mend a lossy uplink, so that its last losses are never reported.
func uplinkThenReload(s *script) {
	s.perhapsOneRelay()
	s.Room.Software.SpeechReportGap = dice.Pick[int64](s.Dice, 0, mediasoupReportGap, mediasoupReportGap)
	host := s.host()
	fault := s.loseOnUplink(host, s.lasting(5000, 16_000))
	fault.Unprovable, host.Leaves = true, fault.To
	s.rejoin(host, host.Leaves+s.Between(2000, 5000))
}

// relayStopsReading has a relay throw away all that one sender publishes, for a while or for good, and answer their checks.
func relayStopsReading(s *script) {
	s.perhapsOneRelay()
	p := s.sender()
	p.Current = true // only a count of responses tells this from the uplink
	fault := s.strikeRelay(world.Ingress, world.Blackout, dice.Pick(s.Dice, s.lasting(8000, 30_000), s.lasting(Length, Length)), p.Relay)
	fault.Who, fault.Unprovable = []*world.Person{p}, true
}

// uplinkInsideRelay fails a sender's uplink for a part of a long fault of another relay, which may go on answering checks.
func uplinkInsideRelay(s *script) {
	whole, sender := s.lasting(18_000, 40_000), s.sender()
	length := s.Between(3000, whole.Length()/3)
	from := s.Between(whole.From+1000, whole.To-length-1000)
	inside := world.Span{From: from, To: from + length}
	s.askApart(whole, inside)

	relay := s.otherRelay(sender.Relay)
	if len(s.Room.Stage) == 1 && s.Chance(500) {
		s.strikeRelay(world.Feed, world.Blackout, whole, relay).Who = []*world.Person{sender}
	} else {
		s.strikeRelay(world.RelayOut, s.relayEffect(), whole, relay)
	}
	if fault := s.strike(world.Uplink, s.anyEffect(), inside, sender); fault.Effect == world.Loss {
		fault.Permille = s.Between(250, 900)
	}
}

// joinsAsRelayRecovers has a viewer join, and perhaps the whole meeting begin, in the last seconds of a lossy relay's fault.
func joinsAsRelayRecovers(s *script) {
	p := s.viewer()
	fault := s.strikeRelay(world.RelayOut, world.Loss, s.usual(), p.Relay)
	fault.Unprovable = true
	joins := fault.To - s.Between(1000, 5000)
	p.JoinedAt = joins
	if s.Chance(500) {
		for _, o := range s.People {
			o.JoinedAt = joins - s.Between(0, 500)
		}
	}
}

// dropsBursts has a relay's buffers overflow with each camera's large frames, each from a time of its own. Speech and checks get through.
func (f *fleet) dropsBursts(relay string) {
	for _, s := range f.on(relay) {
		for _, p := range s.on(relay) {
			if len(p.Tracks) == 0 {
				continue
			}
			shift := s.Between(0, 18_000)
			fault := s.strikeRelay(world.Ingress, world.Loss, s.lasting(20_000, 30_000).Widen(-shift, shift), relay)
			fault.Who, fault.Track, fault.Permille, fault.Unprovable = []*world.Person{p}, p.Tracks[1], s.Between(180, 350), true
		}
	}
}
