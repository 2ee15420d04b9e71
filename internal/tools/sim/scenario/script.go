package scenario

import (
	"cmp"
	"iter"
	"slices"
	"strconv"

	"example.com/freezeframe/internal/tools/sim/dice"
	"example.com/freezeframe/internal/tools/sim/names"
	"example.com/freezeframe/internal/tools/sim/world"
	"example.com/freezeframe/report"
)

// Times from the room's opening, in ms.
const (
	// Length is how long every scenario's room is open.
	Length        = 110_000
	earliestFault = 28_000
	latestFault   = 38_000
	// crowded is the size from which a room always has churn and private trouble.
	crowded = 40
)

// script is a scenario being written.
type script struct {
	Scenario
	*dice.Dice
	shape   Shape
	relays  []string
	current int64
	// fleet is set if the room shares its relays.
	fleet *fleet
	// subjects get a ticket whatever happened to them, and the background leaves them alone.
	subjects []*world.Person
	// asked, if set, replaces the span of the tickets.
	asked world.Span
	// alsoAsked holds more spans, on each of which the same people ask.
	alsoAsked []world.Span
}

// setting is what is settled about a room before its people are drawn.
type setting struct {
	id       string
	shape    Shape
	software world.Software
	relays   []string
	// start is when the room opens, and event how long after that its main event starts.
	start, event int64
	firstID      int
	// current is the permille of clients that send this release's report fields.
	current int64
}

func newSetting(d *dice.Dice, shape Shape, id string, opt Options) setting {
	room := setting{id: id, shape: shape, start: cmp.Or(opt.Start, DefaultStart), firstID: 1000}
	room.event, room.software = d.Between(earliestFault, latestFault), world.AnySoftware(d)
	if !opt.OldClients {
		room.current = dice.Pick[int64](dice.Key(room.event).Roll(), 0, 700, 700, 1000)
	}
	return room
}

// alone opens a room that has its relays to itself.
func (room setting) alone(d *dice.Dice) *script {
	room.relays = nameRelays(d, d.Int(room.shape.Relays[0], room.shape.Relays[1]), room.id)
	return room.open(d)
}

// nameRelays puts the scenario's id in the names, as one id is one server in every room of a recording.
func nameRelays(d *dice.Dice, n int, scenario string) (relays []string) {
	for i := range n {
		relays = append(relays, dice.Pick(d, "fra", "iad", "sin", "gru")+"-"+strconv.Itoa(i+1)+"."+scenario)
	}
	return relays
}

func (room setting) open(d *dice.Dice) *script {
	s := &script{Dice: d, shape: room.shape, relays: room.relays, current: room.current}
	s.Open = world.Span{From: room.start, To: room.start + Length}
	s.Event = room.start + room.event
	s.Room = &world.Room{ID: room.id, Software: room.software, Present: s.present}
	size, key := d.Int(s.shape.People[0], s.shape.People[1]), d.Key()
	senders := min(size, d.Int(s.shape.Senders[0], s.shape.Senders[1]))
	for i := range size {
		p := s.join("u-"+strconv.Itoa(room.firstID+i), names.Nth(key, i), dice.Pick(d, s.relays...), room.start+d.Between(0, 4000))
		if i < senders {
			p.Role = report.Speaker
			s.publish(p)
		} else if i < senders+len(s.relays) {
			p.Relay = s.relays[i-senders]
		}
	}
	s.host().Role = report.Host
	return s
}

// browsers are what real ones lack, the commonest most often.
var browsers = append([]world.Fields{0, 0, 0, 0, 0, 0, 0}, world.CommonlyLacked...)

func (s *script) join(participant, name, relay string, at int64) *world.Person {
	session := report.Session{ID: "s-" + strconv.Itoa(len(s.People)+1), Participant: participant, Name: name, Role: report.Viewer, JoinedAt: at}
	p := world.NewPerson(s.Key(), session, relay, s.Open.To-s.Between(0, 3000))
	p.Stubborn, p.Unsubscribes = s.Chance(250), s.Chance(300)
	p.Rough, p.Lacks = s.Chance(200), dice.Pick(s.Dice, browsers...)
	p.Current = p.Key.Named("client").Chance(s.current)
	s.People = append(s.People, p)
	return p
}

// rejoin gives p's participant another session.
func (s *script) rejoin(p *world.Person, at int64) *world.Person {
	next := s.join(p.Participant, p.Name, p.Relay, at)
	next.Role, next.Lacks, next.Clock, next.Current = p.Role, p.Lacks, p.Clock, p.Current
	if len(p.Tracks) > 0 {
		s.publish(next)
	}
	return next
}

func (s *script) publish(p *world.Person) {
	p.Publish(report.Audio, 50, 33).DTX = s.Chance(400)
	p.Publish(report.Video, dice.Pick[int64](s.Dice, 15, 24, 25, 30, 30), dice.Pick[int64](s.Dice, 300, 600, 600, 1700, 2500))
	s.Room.Stage = append(s.Room.Stage, p)
}

func (s *script) present(t int64) iter.Seq[*world.Person] {
	return func(yield func(*world.Person) bool) {
		for _, p := range s.People {
			if p.Stay().Contains(t) && !yield(p) {
				return
			}
		}
	}
}

// openEarlier gives the room, and everyone in it, a longer past.
func (s *script) openEarlier(ms int64) {
	s.Open.From -= ms
	for _, p := range s.People {
		p.JoinedAt -= ms
	}
}

func (s *script) host() *world.Person { return s.Room.Stage[0] }

func (s *script) where(keep func(*world.Person) bool) []*world.Person {
	return slices.DeleteFunc(slices.Clone(s.People), func(p *world.Person) bool { return !keep(p) })
}

// some draws up to n different people.
func (s *script) some(n int, from []*world.Person) []*world.Person {
	from = slices.Clone(from)
	n = min(n, len(from))
	for i := range n {
		j := s.Int(i, len(from)-1)
		from[i], from[j] = from[j], from[i]
	}
	return from[:n]
}

// viewers are those who only watch, or in a room where everyone sends, all but the host.
func (s *script) viewers() []*world.Person {
	if only := s.where(func(p *world.Person) bool { return len(p.Tracks) == 0 }); len(only) > 0 {
		return only
	}
	return s.People[1:]
}

func (s *script) on(relay string) []*world.Person {
	return s.where(func(p *world.Person) bool { return p.Relay == relay })
}

func (s *script) otherRelay(than string) string {
	return dice.Pick(s.Dice, slices.DeleteFunc(slices.Clone(s.relays), func(r string) bool { return r == than })...)
}

// subject marks p for a ticket.
func (s *script) subject(p *world.Person) *world.Person {
	if !slices.Contains(s.subjects, p) {
		s.subjects = append(s.subjects, p)
	}
	return p
}

func (s *script) viewer() *world.Person { return s.subject(dice.Pick(s.Dice, s.viewers()...)) }

func (s *script) sender() *world.Person { return s.subject(dice.Pick(s.Dice, s.Room.Stage...)) }

// lasting is a span from the main event's start.
func (s *script) lasting(shortest, longest int64) world.Span {
	return world.Span{From: s.Event, To: s.Event + s.Between(shortest, longest)}
}

func (s *script) usual() world.Span { return s.lasting(3000, 16_000) }

func (s *script) anyEffect() world.Effect {
	return dice.Pick(s.Dice, world.Loss, world.Cap, world.Blackout)
}

func (s *script) relayEffect() world.Effect {
	return dice.Pick(s.Dice, world.Loss, world.Loss, world.Blackout)
}

func (s *script) inject(f *world.Fault) *world.Fault {
	s.Faults = append(s.Faults, f)
	return s.Room.Inject(f)
}

// strike puts a fault on people's own link or device. A bad link often holds their reports back too.
func (s *script) strike(site world.Site, effect world.Effect, span world.Span, who ...*world.Person) *world.Fault {
	f := world.AnyFault(s.Dice, site, effect, span)
	f.Who = who
	for _, p := range who {
		if site <= world.Access && s.Chance(600) {
			s.holdBack(p, span)
		}
	}
	return s.inject(f)
}

// holdBack makes p's reports on a span come 30 to 90 s late.
func (s *script) holdBack(p *world.Person, span world.Span) {
	until := span.To + s.Between(30_000, max(30_000, 90_000-span.Length()))
	p.Spells = append(p.Spells, world.Spell{Kind: world.Offline, Span: world.Span{From: span.From, To: until}})
}

func (s *script) strikeRelay(site world.Site, effect world.Effect, span world.Span, relay string) *world.Fault {
	f := world.AnyFault(s.Dice, site, effect, span)
	f.Relay = relay
	return s.inject(f)
}

// sharedFault is a fault of a sender's uplink or of a relay.
func (s *script) sharedFault(span world.Span) *world.Fault {
	if s.Chance(500) {
		return s.strike(world.Uplink, s.anyEffect(), span, s.sender())
	}
	return s.strikeRelay(world.RelayOut, s.relayEffect(), span, s.viewer().Relay)
}

// basicFault is one of the three basic faults. It returns a viewer whom it reaches.
func (s *script) basicFault(span world.Span) *world.Person {
	if s.Chance(333) {
		return s.strike(world.Downlink, s.anyEffect(), span, s.viewer()).Who[0]
	}
	return s.subject(dice.Pick(s.Dice, s.reached(s.sharedFault(span))...))
}

// reached lists those who receive a track through the fault.
func (s *script) reached(f *world.Fault) []*world.Person {
	return s.where(func(p *world.Person) bool {
		return slices.ContainsFunc(s.Room.Stage, func(from *world.Person) bool { return from != p && f.Leg(from, p) != world.Missed })
	})
}

func (s *script) cast(p *world.Person, kind world.SpellKind, span world.Span, track *world.Track) {
	p.Spells = append(p.Spells, world.Spell{Kind: kind, Span: span, Track: track})
}

// anyTime is a span somewhere in the room's time.
func (s *script) anyTime(shortest, longest int64) world.Span {
	from := s.Open.From + s.Between(6000, Length-longest-6000)
	return world.Span{From: from, To: from + s.Between(shortest, longest)}
}

// addBackground adds what goes on in any real room: pauses in speech, and in a
// large one people who come and go, hide the tab, or have trouble of their own.
func (s *script) addBackground() {
	for _, p := range s.Room.Stage {
		for t := s.Open.From; p.Tracks[0].DTX && t < s.Open.To; t += s.Between(2000, 12_000) {
			pause := world.Span{From: t, To: t + s.Between(300, 2500)}
			s.cast(p, world.Silent, pause, p.Tracks[0])
			t = pause.To
		}
	}
	if len(s.People) < crowded {
		return
	}
	troubled := s.Between(20, 30)
	for _, p := range s.viewers() {
		switch {
		case slices.Contains(s.subjects, p) || len(p.Faults)+len(p.Spells) > 0 || p.Move != nil || p.Crashes || p.Stay().Length() < Length-10_000:
		case s.Chance(troubled):
			s.plague(p)
		case s.Chance(30):
			p.Leaves = s.anyTime(0, 0).From
		case s.Chance(30) && !slices.ContainsFunc(s.Faults, func(f *world.Fault) bool { return f.Site == world.RelayDown }):
			p.JoinedAt = s.anyTime(0, 0).From
		case s.Chance(40):
			s.cast(p, world.Hidden, s.anyTime(5000, 60_000), nil)
		}
	}
}

// plague gives p a downlink that is bad for much of the time.
func (s *script) plague(p *world.Person) {
	p.Straggles = true
	effect := s.anyEffect()
	for t := p.JoinedAt + s.Between(3000, 20_000); t < s.Open.To; t += s.Between(5000, 20_000) {
		f := world.AnyFault(s.Dice, world.Downlink, effect, world.Span{From: t, To: t + s.Between(4000, 30_000)})
		f.Who, t = []*world.Person{p}, f.To
		s.Room.Inject(f)
	}
}
