package scenario

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"example.com/freezeframe/internal/tools/sim/dice"
	"example.com/freezeframe/internal/tools/sim/world"
)

var sharedKinds = []Kind{
	fleetKind("shared-stop", smallShape, (*fleet).stop),
	fleetKind("shared-loss", smallShape, (*fleet).loss),
	fleetKind("shared-overload", smallShape, (*fleet).overload),
	fleetKind("shared-blip", smallShape, (*fleet).blip),
	fleetKind("shared-partial", smallShape, (*fleet).partial),
	fleetKind("shared-link", smallShape, (*fleet).link),
	fleetKind("shared-own-faults", smallShape, (*fleet).ownFaults),
	fleetKind("shared-host-lost", []Shape{Hundreds}, (*fleet).hostLost),
	fleetKind("shared-mixed", smallShape, (*fleet).mixed),
}

// SharedGroup is the first group of kinds that play many rooms on the same relays. The names of the others begin with it.
const SharedGroup = "shared"

const (
	// A fleet has at least fewestRelays relays, and unless its size is given, from fewestRooms to mostRooms rooms on each.
	fewestRelays, fewestRooms, mostRooms = 3, 6, 33
	// spreadPermille is how many rooms are on two relays.
	spreadPermille = 350
	// ownFaultPermille is how many rooms have a fault of one person's, whatever the relays do.
	ownFaultPermille = 100
	// quietTicketPermille is how many of the rooms with no fault get tickets.
	quietTicketPermille = 150
	// dropsSilencePermille is how many fleets have relays that withhold silence.
	dropsSilencePermille = 200
	// idsPerRoom keeps the participants of different rooms apart.
	idsPerRoom = 10 * MaxSize
)

var smallShape = []Shape{Call, Call, Call, Call, Tiny, Tiny, Tiny, Tiny, Panel, Host}

// fleet is a scenario being written for many small rooms that share relays.
type fleet struct {
	*dice.Dice
	relays []string
	rooms  []*script
	// delay is how long after the main event the next fault of a relay starts, in ms.
	delay int64
	// routes has what a provider's route to each relay adds to the start and the end of its fault, in ms.
	routes map[string]world.Span
}

func fleetKind(name string, first []Shape, play func(f *fleet, relay string)) Kind {
	return Kind{Name: name, Group: SharedGroup, Shapes: first, play: func(s *script) { play(s.fleet, s.relays[0]) }}
}

// layout is how many rooms and relays a fleet has, and what its rooms are like.
type layout struct {
	rooms, relays int
	shapes        []Shape
	// onlyOnFirst is how many rooms are on the first relay alone, while the rest are on the others. If it is 0, all are spread evenly.
	onlyOnFirst int
	// spreadPermille of the rooms of such a fleet are on a second relay all the same.
	spreadPermille int64
}

func drawLayout(d *dice.Dice, group string, opt Options) layout {
	if group == SharedGroup || group == maskedFleetGroup {
		rooms := cmp.Or(opt.Rooms, fewestRelays*d.Int(fewestRooms, mostRooms))
		return layout{rooms: rooms, relays: max(fewestRelays, rooms/mostRooms), shapes: smallShape}
	}
	if group == providerGroup && opt.Rooms == 0 {
		return drawProviderLayout(d)
	}
	if group == fewControlsGroup && opt.Rooms == 0 {
		return drawFewControlsLayout(d)
	}
	if group == busyRelayGroup && opt.Rooms == 0 {
		return drawBusyRelayLayout(d)
	}
	// The other groups also vary the number of relays, and whether calls or meetings prevail.
	relays := d.Int(fewestRelays, 6)
	rooms := cmp.Or(opt.Rooms, relays*d.Int(3, 14))
	return layout{rooms: rooms, relays: max(relays, rooms/mostRooms), shapes: dice.Pick(d, smallShape, smallShape, []Shape{Tiny, Panel, Panel, Host})}
}

// newFleet opens the rooms. The first is on the first two relays, and has the given shape.
func newFleet(d *dice.Dice, plan layout, first Shape, id string, opt Options) *fleet {
	f := &fleet{Dice: d}
	f.relays = nameRelays(d, plan.relays, id)
	common := newSetting(d, first, id, opt)
	common.software.DropsSilence = d.Chance(dropsSilencePermille)
	for i := range plan.rooms {
		room := common
		room.id, room.firstID = fmt.Sprintf("%s-%d", id, i), room.firstID+i*idsPerRoom
		room.relays = f.relays[:2]
		if i > 0 {
			room.shape = dice.Pick(d, plan.shapes...)
			room.relays = f.relaysOfRoom(i, plan)
		}
		s := room.open(d.Key().Roll())
		s.fleet, s.Room.Neighbours = f, f.neighboursOf(s)
		f.rooms = append(f.rooms, s)
	}
	return f
}

func (f *fleet) relaysOfRoom(i int, plan layout) []string {
	relays, spread := []string{f.relays[i%len(f.relays)]}, int64(spreadPermille)
	switch {
	case i < plan.onlyOnFirst:
		relays[0], spread = f.relays[0], plan.spreadPermille
	case plan.onlyOnFirst > 0:
		relays[0], spread = f.relays[1+i%(len(f.relays)-1)], plan.spreadPermille
	}
	if spread > 0 && f.Chance(spread) {
		relays = append(relays, f.otherRelay(relays[0]))
	}
	return relays
}

func (f *fleet) otherRelay(than string) string {
	return f.relays[(slices.Index(f.relays, than)+f.Int(1, len(f.relays)-1))%len(f.relays)]
}

// on lists the rooms with somebody on the relay.
func (f *fleet) on(relay string) (rooms []*script) {
	for _, s := range f.rooms {
		if slices.Contains(s.relays, relay) && len(s.on(relay)) > 0 {
			rooms = append(rooms, s)
		}
	}
	return rooms
}

func (f *fleet) neighboursOf(own *script) func(string) iter.Seq[*world.Room] {
	return func(relay string) iter.Seq[*world.Room] {
		return func(yield func(*world.Room) bool) {
			for _, s := range f.on(relay) {
				if s != own && !yield(s.Room) {
					return
				}
			}
		}
	}
}

// finish adds people's own faults, and writes the tickets.
func (f *fleet) finish(kind string) *Scenario {
	first := &f.rooms[0].Scenario
	for _, s := range f.rooms {
		if f.Chance(ownFaultPermille) {
			s.ownFault(s.around(2000, 16_000))
		}
		s.addBackground()
	}
	for i, s := range f.rooms {
		if len(s.Faults) > 0 || f.Chance(quietTicketPermille) {
			s.writeTickets(kind + "/" + s.shape.Name)
		}
		if i > 0 {
			first.Others = append(first.Others, &s.Scenario)
		}
	}
	return first
}

// ownFault is a fault of one person's link or device.
func (s *script) ownFault(span world.Span) {
	switch site := dice.Pick(s.Dice, world.Uplink, world.Uplink, world.Uplink, world.Downlink, world.Downlink, world.Downlink, world.Access, world.Encoder); site {
	case world.Downlink:
		s.strike(site, s.anyEffect(), span, s.viewer())
	case world.Encoder:
		s.strike(site, world.Stall, span.Widen(0, 2000), s.sender())
	default:
		s.strike(site, s.anyEffect(), span, s.sender())
	}
}

// strike puts one fault of a relay into the rooms. Those that it reaches get tickets about it.
func (f *fleet) strike(site world.Site, effect world.Effect, shortest, longest int64, relay string, rooms []*script, adjust ...func(*world.Fault)) {
	fault := world.AnyFault(f.Dice, site, effect, f.rooms[0].lasting(shortest, longest).Widen(-f.delay, f.delay))
	fault.Relay = relay
	for _, change := range adjust {
		change(fault)
	}
	for _, s := range rooms {
		if s.Room.Inject(fault); len(s.reached(fault)) > 0 {
			s.Faults = append(s.Faults, fault)
		}
	}
}

func (f *fleet) anySite() world.Site {
	return dice.Pick(f.Dice, world.RelayDown, world.RelayDown, world.RelayForward, world.RelayOut)
}

func (f *fleet) stop(relay string) {
	f.strike(world.RelayDown, world.Blackout, 3000, 16_000, relay, f.on(relay))
}

func (f *fleet) loss(relay string) {
	f.strike(f.anySite(), world.Loss, 3000, 16_000, relay, f.on(relay))
}

func (f *fleet) overload(relay string) {
	f.strike(f.anySite(), world.Cap, 4000, 20_000, relay, f.on(relay))
}

func (f *fleet) blip(relay string) {
	f.strike(f.anySite(), world.Blackout, 1000, 3000, relay, f.on(relay))
}

// partial spares some of the relay's clients, or some of its rooms, as when one of its worker processes fails.
func (f *fleet) partial(relay string) {
	rooms, spared := f.on(relay), f.Between(150, 600)
	if f.Chance(500) {
		rooms, spared = slices.DeleteFunc(rooms, func(*script) bool { return f.Chance(spared) }), 0
	}
	effect := dice.Pick(f.Dice, world.Loss, world.Cap, world.Blackout)
	f.strike(f.anySite(), effect, 3000, 16_000, relay, rooms, func(fault *world.Fault) { fault.Spares = spared })
}

func (f *fleet) link(relay string) {
	peer := f.otherRelay(relay)
	site, effect := dice.Pick(f.Dice, world.Link, world.LinkBoth), dice.Pick(f.Dice, world.Loss, world.Blackout)
	f.strike(site, effect, 3000, 16_000, relay, f.on(relay), func(fault *world.Fault) { fault.Peer = peer })
}

// ownFaults leaves the relays well, and gives a fifth of the rooms a fault of their own at any time.
func (f *fleet) ownFaults(string) {
	for _, s := range f.rooms {
		if f.Chance(200) {
			shift := s.Between(0, 20_000)
			s.ownFault(s.usual().Widen(-shift, shift))
		}
	}
}

// hostLost cuts off the host of a room that outnumbers all the others on its relays.
func (f *fleet) hostLost(string) {
	s := f.rooms[0]
	s.strike(dice.Pick(f.Dice, world.Uplink, world.Access), s.anyEffect(), s.usual(), s.subject(s.host()))
	// Small rooms on the same relays, with trouble of their own at that moment, must not be told that it was the relay.
	for _, relay := range s.relays {
		small := dice.Pick(f.Dice, f.on(relay)[1:]...)
		small.ownFault(small.usual())
	}
}

// mixed gives every second relay one of the faults. They often overlap, and as they have no common cause, seldom begin together.
func (f *fleet) mixed(string) {
	faults := []func(*fleet, string){(*fleet).stop, (*fleet).loss, (*fleet).overload, (*fleet).blip, (*fleet).partial, (*fleet).link}
	first := f.Int(0, len(faults)-1)
	for i := 0; i < len(f.relays); i += 2 {
		faults[(first+i/2)%len(faults)](f, f.relays[i])
		f.delay = f.Between(0, 20_000)
	}
}
