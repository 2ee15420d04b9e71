// Package scenario builds a room, or a fleet of rooms on the same relays, in which
// one kind of thing happens, with tickets and their true answers.
package scenario

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"example.com/freezeframe/internal/tools/sim/dice"
	"example.com/freezeframe/internal/tools/sim/truth"
	"example.com/freezeframe/internal/tools/sim/world"
	"example.com/freezeframe/report"
)

// Kind is one family of scenarios.
type Kind struct {
	Name  string
	Group string
	// Shapes are the rooms that it can happen in. In a fleet, they are its first room's.
	Shapes []Shape
	play   func(*script)
}

// Kinds lists the kinds of release 3.1.0, by group. Seeded tests draw from it by position, so it must not grow.
var Kinds = slices.Concat(basicKinds, clockKinds, pathKinds, deviceKinds, harmlessKinds, gapKinds, lookalikeKinds, sfuKinds, maskedKinds, sharedKinds, maskedFleetKinds)

// LaterKinds lists the kinds that were added since, by group.
var LaterKinds = slices.Concat(cohortKinds, platformKinds, platformFleetKinds, pairKinds, miscountKinds, senderKinds, inTurnKinds, wayInKinds, backgroundKinds)

// AllKinds lists every kind.
var AllKinds = slices.Concat(Kinds, LaterKinds)

// Select returns the kinds with these names, or in groups with these names. No names select all.
func Select(names ...string) ([]Kind, error) {
	var known []string
	for _, k := range AllKinds {
		known = append(known, k.Name, k.Group)
	}
	for _, name := range names {
		if !slices.Contains(known, name) {
			slices.Sort(known)
			return nil, fmt.Errorf("no kind or group is called %q; there are %s", name, strings.Join(slices.Compact(known), ", "))
		}
	}
	return slices.DeleteFunc(slices.Clone(AllKinds), func(k Kind) bool {
		return len(names) > 0 && !slices.Contains(names, k.Name) && !slices.Contains(names, k.Group)
	}), nil
}

// DefaultStart is when a room opens unless told otherwise, so that a seed always gives the same bytes.
const DefaultStart = 1_799_093_520_000

// Limits on what a user may ask for. MinSize is the smallest room in which every kind can happen.
const (
	MinSize  = 30
	MaxSize  = 1_000_000
	MaxSeeds = 100_000
	MinRooms = fewestRelays * fewestRooms
	MaxRooms = 5000
)

// Options changes what a seed would otherwise decide.
type Options struct {
	// Prefix goes before the room's id, which is its kind and seed.
	Prefix string
	// Start is when the room opens, in Unix ms.
	Start int64
	// Size, if set, makes the room a keynote of so many people.
	Size int
	// Rooms, if set, is how many rooms a kind of the shared group has. There is a relay for every 33.
	Rooms int
	// OldClients keeps clients to the report fields of release 1.0.0, but for the kinds that cannot do without the others.
	OldClients bool
	// Backlog has the service behind with an arbitrary share of each room's sessions, by arbitrary amounts.
	Backlog bool
	// NoTags registers the sessions without their tags.
	NoTags bool
}

// Scenario is a room with its whole history.
type Scenario struct {
	// Kind is the name of the kind that was played. Others leave it empty.
	Kind string
	Room *world.Room
	// Open is the room's time.
	Open world.Span
	// Event is when the main event starts.
	Event  int64
	People []*world.Person
	// Faults are the ones that the kind is about. Large rooms have private trouble besides.
	Faults []*world.Fault
	Cases  []truth.Case
	// AskAt holds times at which provisional verdicts are especially worth asking for.
	AskAt []int64
	// Others are the rooms that share its relays.
	Others []*Scenario
}

// Rooms lists the scenario's own room and the others.
func (s *Scenario) Rooms() []*Scenario { return append([]*Scenario{s}, s.Others...) }

// Build plays the kind with a seed.
func (k Kind) Build(seed uint64, opt Options) *Scenario {
	s := k.build(seed, opt)
	s.Kind = k.Name
	for i, room := range s.Rooms() {
		for _, p := range room.People {
			p.Tags = p.Traits.Tags() // a kind may have changed the traits
			if opt.NoTags {
				p.Tags = ""
			}
		}
		if opt.Backlog {
			room.Room.Backlog = world.AnyBacklog(dice.Key(seed).Named(k.Name).With(int64(i)))
			room.AskAt = append(room.AskAt, room.Event+12_000, room.Event+30_000, room.Event+65_000)
		}
	}
	return s
}

func (k Kind) build(seed uint64, opt Options) *Scenario {
	d := dice.Key(seed).Named(k.Name).Roll()
	id, shape := fmt.Sprintf("%s%s-%d", opt.Prefix, k.Name, seed), dice.Pick(d, k.Shapes...)
	if opt.Size > 0 {
		shape = Keynote(opt.Size)
	}
	if strings.HasPrefix(k.Group, SharedGroup) {
		f := newFleet(d, drawLayout(d, k.Group, opt), shape, id, opt)
		k.play(f.rooms[0])
		return f.finish(k.Name)
	}
	s := newSetting(d, shape, id, opt).alone(d)
	k.play(s)
	s.addBackground()
	s.writeTickets(k.Name + "/" + shape.Name)
	return &s.Scenario
}

// Reports yields p's reports and their deliveries. The report is reused.
func (s *Scenario) Reports(p *world.Person) iter.Seq2[*report.Report, world.Delivery] {
	return func(yield func(*report.Report, world.Delivery) bool) {
		var r report.Report
		for stream := s.Room.Stream(p); ; {
			if d, ok := stream.Next(&r); !ok || !yield(&r, d) {
				return
			}
		}
	}
}

// SessionsOf returns a participant's sessions.
func (s *Scenario) SessionsOf(participant string) (sessions []*world.Person) {
	for _, p := range s.People {
		if p.Participant == participant {
			sessions = append(sessions, p)
		}
	}
	return sessions
}
