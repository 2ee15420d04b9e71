package mix

import (
	"iter"
	"slices"
	"strconv"
	"sync"

	"example.com/freezeframe/internal/tools/sim/dice"
	"example.com/freezeframe/internal/tools/sim/world"
)

// What the wide mix adds to the standard one.
const (
	// There is a relay for every seatsPerSharedRelay seats, within these bounds. The customer's peak has 300.
	seatsPerSharedRelay, fewestRelays, mostRelays = 5000, 6, 300
	failureGap                                    = 60_000 // ms
	// One seat in galleryShare is in a gallery, where everyone sends.
	galleryShare, smallestGallery, largestGallery = 10, 25, 49
	// Of the rooms under smallRoom seats, reusedPermille hold one meeting after another under the same id.
	smallRoom, reusedPermille       = 50, 333
	shortestMeeting, longestMeeting = 60_000, 600_000 // ms
	// currentPermille is how many clients send this release's report fields.
	currentPermille = 700
)

// platform is the relays that all rooms of a wide mix share.
type platform struct {
	relays   []string
	failures []*world.Fault
	// rooms lists the indexes of the rooms on each relay.
	rooms func() map[string][]int
}

func (m *Mix) newPlatform() *platform {
	p, d := new(platform), m.key().Named("platform").Roll()
	count := m.config.Relays
	if count == 0 {
		count = min(max(m.config.Seats/seatsPerSharedRelay, fewestRelays), mostRelays)
	}
	for i := range count {
		// The prefix keeps an earlier run's rooms from being witnesses.
		p.relays = append(p.relays, dice.Pick(d, "fra", "iad", "sin", "gru", "lhr")+"-"+m.config.Prefix+strconv.Itoa(1000+i))
	}
	first := m.open.From + 20_000
	if m.config.Failure != 0 {
		first += ((m.config.Failure-first)%failureGap + failureGap) % failureGap
	}
	for t := first; t < m.open.To-10_000; t += failureGap {
		p.failures = append(p.failures, p.anyFailure(d, t))
	}
	p.rooms = sync.OnceValue(func() map[string][]int {
		on := map[string][]int{}
		for index := range m.Rooms() {
			for _, relay := range m.sharedRelays(index) {
				on[relay] = append(on[relay], index)
			}
		}
		return on
	})
	return p
}

// anyFailure draws a stop, a blip, loss, an overload, a fault that spares some clients, or one of a link.
func (p *platform) anyFailure(d *dice.Dice, from int64) *world.Fault {
	site, effect := dice.Pick(d, world.RelayDown, world.RelayDown, world.RelayForward, world.RelayOut), dice.Pick(d, world.Blackout, world.Loss, world.Cap)
	length, spares, at := d.Between(4000, 14_000), int64(0), d.Int(0, len(p.relays)-1)
	switch d.Int(0, 7) {
	case 0:
		effect, length = world.Blackout, d.Between(1000, 3000)
	case 1:
		spares = d.Between(150, 600)
	case 2:
		site, effect = world.LinkBoth, dice.Pick(d, world.Blackout, world.Loss)
	}
	f := world.AnyFault(d, site, effect, world.Span{From: from, To: from + length})
	f.Relay, f.Spares = p.relays[at], spares
	if site == world.LinkBoth {
		f.Peer = p.relays[(at+1)%len(p.relays)]
	}
	return f
}

// sharedRelays gives a room some neighbouring relays, as those of one region are.
func (m *Mix) sharedRelays(index int) (relays []string) {
	all, size, d := m.platform.relays, m.firsts[index+1]-m.firsts[index], m.key().Named("relays").With(int64(index)).Roll()
	first := d.Int(0, len(all)-1)
	for i := range min(size, len(all), dice.Pick(d, 1, 1, 2)+min(size/smallRoom, 2)+size/seatsPerRelay) {
		relays = append(relays, all[(first+i)%len(all)])
	}
	return relays
}

// widen makes a room one of the wide mix: on the platform's relays, with their failures.
func (m *Mix) widen(r *Room, index int, gallery bool) {
	r.relays, r.current, r.kind = m.sharedRelays(index), currentPermille, "wide-small"
	switch key := r.key.Named("reuse"); {
	case gallery:
		r.stage, r.kind = r.Size, "wide-gallery"
	case r.Size >= smallRoom:
		r.kind = "wide-large"
	case key.Chance(reusedPermille):
		r.meeting, r.kind = key.Between(shortestMeeting, longestMeeting), "wide-reused"
	}
	for _, f := range m.platform.failures {
		if slices.Contains(r.relays, f.Relay) {
			r.Inject(f)
		}
	}
	r.Neighbours = func(relay string) iter.Seq[*world.Room] {
		return func(yield func(*world.Room) bool) {
			for _, other := range m.platform.rooms()[relay] {
				if other != index && !yield(&m.Room(other).Room) {
					return
				}
			}
		}
	}
}

// smallRoomFor draws a small room for a ticket. Now and then it is one whose relay failed, and the failure is returned.
func (m *Mix) smallRoomFor(d *dice.Dice, within world.Span) (*Room, *world.Fault) {
	pick := func() *Room { return m.RoomOf(d.Int(0, m.Seats()-1)) }
	var failure *world.Fault
	past := slices.DeleteFunc(slices.Clone(m.platform.failures), func(f *world.Fault) bool { return !within.Contains(f.From) })
	if len(past) > 0 && d.Chance(suffererTicketPermille) {
		failure = dice.Pick(d, past...)
		if on := m.platform.rooms()[failure.Relay]; len(on) > 0 {
			pick = func() *Room { return m.Room(dice.Pick(d, on...)) }
		}
	}
	room := pick()
	for tries := 0; room.Size >= smallRoom && tries < 100; tries++ {
		room = pick()
	}
	return room, failure
}
