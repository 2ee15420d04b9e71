// Package mix is the standard load: heavy-tailed rooms and a keynote, with churn,
// stragglers, retries and a shared fault now and then. The wide mix adds shared
// relays, galleries and reused room ids. The mix of calls has only rooms of two or three.
// In a real storm the keynote's viewers all differ, and its tickets follow their freezes.
//
// The load is a row of seats. A seat holds one session after another, and each is a
// pure function of the Config, so processes can share the seats without talking.
package mix

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sort"
	"strconv"
	"sync"
	"time"

	"example.com/freezeframe/internal/tools/sim/dice"
	"example.com/freezeframe/internal/tools/sim/world"
)

// Config names one mix.
type Config struct {
	Seed uint64
	// Start is when the rooms open, in Unix ms. The first sessions join in the second after it.
	Start int64
	// Length is how long the rooms stay open. The default is an hour.
	Length time.Duration
	// Seats is how many sessions are connected at a time, the keynote's included.
	Seats int
	// Keynote is the size of room 0. With zero, there is no keynote.
	Keynote int
	// Ramp spreads the opening of all rooms but the keynote over this time. They all close together.
	Ramp time.Duration
	// KeynoteStart is when the keynote opens, if not at Start.
	KeynoteStart int64
	// KeynoteJoin is the time over which its first viewers join. The default is a second.
	KeynoteJoin time.Duration
	// KeynoteRelays, if set, is how many relays the keynote has in the standard mix, whatever its size.
	KeynoteRelays int
	// KeynoteWaits has its faults begin only once all those have joined, so that each can reach the whole room.
	KeynoteWaits bool
	// Storm, if set, makes the keynote that of a real storm, whose faults and tickets come in this time. Its room has filled by then.
	Storm world.Span
	// HostFlaps has the storm's host fail twice within a minute, once in flaps, where otherwise they fail once. It is the main job's storm.
	HostFlaps bool
	Twist     Twist
	// Prefix goes before every room's id, to keep runs on one cluster apart.
	Prefix string
	// Wide makes it the wide mix, and Relays, if set, is how many relays its rooms share.
	Wide   bool
	Relays int
	// Calls makes every room but the keynote a call of two or three, who all send.
	Calls bool
	// Failure, if set, is a time at which one of those relays fails, as one does every minute before and after.
	Failure int64
	// Backlog has the service behind with an arbitrary share of each room's sessions, by arbitrary amounts.
	Backlog bool
}

// Room sizes are log-normal with a median of 13 and a mean of about 50.
const (
	medianSize  = 13
	sizeSigma   = 1.65
	largestRoom = 5000 // but for the keynote
)

const shortestOpen = 5 * time.Second

// Mix is safe for concurrent use.
type Mix struct {
	config Config
	open   world.Span
	firsts []int // each room's first seat, and then the number of seats
	// galleries has the indexes of the rooms that are such.
	galleries map[int]bool
	// built has, by index, only the rooms that this process has asked for.
	built sync.Map
	// platform is nil in the standard mix.
	platform *platform
}

// New lays out the rooms. It draws only their sizes, which takes a few ms for ten million seats.
func New(c Config) (*Mix, error) {
	if c.Length == 0 {
		c.Length = time.Hour
	}
	switch {
	case c.Seats < 2 || c.Keynote < 0 || c.Keynote == 1 || c.Keynote > c.Seats:
		return nil, errors.New("a mix needs at least 2 sessions, and its keynote none, or from 2 to all of them")
	case c.Start <= 0 || c.Length < shortestOpen:
		return nil, errors.New("a mix needs a start time and a length of at least 5s")
	case c.Storm != (world.Span{}) && (c.Keynote < SmallestStorm || c.Wide):
		return nil, fmt.Errorf("a storm needs a keynote of at least %d, and cannot be in the wide mix", SmallestStorm)
	case c.Relays < 0 || c.Relays == 1:
		return nil, errors.New("rooms share at least 2 relays")
	case c.Ramp < 0 || c.Ramp > c.Length-shortestOpen || c.KeynoteJoin < 0 || c.KeynoteStart < 0,
		cmp.Or(c.KeynoteStart, c.Start)+c.KeynoteJoin.Milliseconds() > c.Start+(c.Length-shortestOpen).Milliseconds():
		return nil, errors.New("every room must have filled at least 5s before the end")
	}
	m := &Mix{config: c, galleries: map[int]bool{}, open: world.Span{From: c.Start, To: c.Start + c.Length.Milliseconds()}}
	random := rand.New(rand.NewPCG(c.Seed, 0)) //nolint:gosec // a simulation must repeat
	for seat, inGalleries := 0, 0; seat < c.Seats; {
		size := c.Keynote
		switch {
		case seat == 0 && size > 0:
		case c.Calls && c.Seats-seat == 4:
			size = 2 // as three would leave one person over
		case c.Calls:
			size = 2 + random.IntN(2)
		// Galleries are spread evenly among the rooms beside the keynote.
		case c.Wide && c.Seats-seat > largestGallery+1 && inGalleries*galleryShare*(c.Seats-c.Keynote) < (seat-c.Keynote)*c.Seats:
			size, m.galleries[len(m.firsts)] = smallestGallery+random.IntN(largestGallery-smallestGallery+1), true
			inGalleries += size
		default:
			size = min(max(2, int(medianSize*math.Exp(sizeSigma*random.NormFloat64()))), largestRoom, max(2, c.Seats/10))
		}
		if c.Seats-seat-size < 2 {
			size = c.Seats - seat
		}
		m.firsts = append(m.firsts, seat)
		seat += size
	}
	m.firsts = append(m.firsts, c.Seats)
	if c.Wide {
		m.platform = m.newPlatform()
	}
	return m, nil
}

// Seats is the number of seats.
func (m *Mix) Seats() int { return m.config.Seats }

// Rooms is the number of rooms.
func (m *Mix) Rooms() int { return len(m.firsts) - 1 }

// Room returns the room with this index. The keynote is room 0.
func (m *Mix) Room(index int) *Room {
	room, known := m.built.Load(index)
	if !known {
		room, _ = m.built.LoadOrStore(index, m.build(index))
	}
	return room.(*Room)
}

// RoomOf returns the room that a seat is in. A room's seats are neighbours.
func (m *Mix) RoomOf(seat int) *Room { return m.Room(sort.SearchInts(m.firsts, seat+1) - 1) }

// Stream returns the reports of a seat's nth session, from 0, or nil if the rooms close before it.
// Each session joins within 3 s after the one before has left, whose late reports may still be on their way.
func (m *Mix) Stream(seat, nth int) *world.Stream {
	room := m.RoomOf(seat)
	if p := room.Person(seat-room.First, nth); p != nil {
		return room.Stream(p)
	}
	return nil
}

func (m *Mix) roomID(index int) string { return m.config.Prefix + strconv.Itoa(10_000+index) }

func (m *Mix) key() dice.Key { return dice.Key(m.config.Seed).With(0) }
