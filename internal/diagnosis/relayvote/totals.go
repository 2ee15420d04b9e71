package relayvote

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Controls need to know how every relay fared, which is far too much to pass on room by room. So rooms are added up into totals.
//
// A total is a Tally. Its Room names a group of relays, and nearly every group holds one relay or none. The groups bound
// the totals, however many relays the clients invent. An accused relay answers for its own rooms alone (WithoutStrangers).
// In each second, a room adds shareUnits to its relay's total: one room weighs as much as another,
// so that a keynote which loses its host does not make a relay look failed.
//
// A room's share does not add up over its lanes. So whoever holds only a part of a room, or reports of it that are
// late or erased, passes those on as pieces, and the reader adds them to the totals.

const (
	relayGroups = 4096
	shareUnits  = 16
	// wholePercent of a room's sessions on a relay being troubled is all of them, give or take a lucky one.
	wholePercent = 85
)

// What the counts of a total stand for.
const (
	// spared is the share of sessions that were fine.
	spared = Fine
	// besideSpared is the share that were hit or dark while others in their room and on their relay were fine.
	// A fault before the relay cannot cause that, as it hits all who take in the same senders.
	besideSpared = Hit
	// withWholeRoom is the share that were hit or dark together with all the others.
	withWholeRoom = Dark
)

// TotalID returns the id of the total that a relay's rooms are added to.
func TotalID(relay string) (id RoomID) {
	binary.BigEndian.PutUint16(id[:], uint16(xxhash.Sum64String(relay)%relayGroups))
	return id
}

// PieceID returns the id under which a room's tallies on a relay are passed on among totals.
func PieceID(relay string, room RoomID) RoomID {
	id := TotalID(relay)
	copy(id[2:], room[2:])
	id[2] |= 1 // it is never a total's
	return id
}

func (id RoomID) total() RoomID { return RoomID{id[0], id[1]} }

// IsTotal reports whether the id is that of a total.
func (id RoomID) IsTotal() bool { return id == id.total() }

// Totals adds up the rooms of some seconds.
type Totals struct {
	Seconds Seconds
	// Apart, if set, has the only groups that get totals of their own. All others go into the pool.
	Apart *Groups
	// byGroup has a key of 32 bits, as Go's maps are quickest with those.
	byGroup map[uint32][]Counts
	slab    Slab
}

// AddRoom adds all of one room's reports on one relay, in those of the tally's seconds that count.
func (ts *Totals) AddRoom(total RoomID, room Tally) {
	room = room.Within(ts.Seconds)
	if len(room.Counts) == 0 {
		return
	}
	sums := ts.sumsFrom(total, room.First)
	for i := range room.Counts {
		if c := &room.Counts[i]; c.allFine() {
			sums[i][spared] += shareUnits
		} else {
			sums[i].Add(shareOf(*c))
		}
	}
}

// AddToRoom adds more reports of a room that has been added, with the counts that it had then.
func (ts *Totals) AddToRoom(total RoomID, before, more Tally) {
	more = more.Within(ts.Seconds)
	if len(more.Counts) == 0 {
		return
	}
	sums, shift := ts.sumsFrom(total, more.First), int(more.First-before.First)
	var none Counts
	for i := range more.Counts {
		had, added := &none, &more.Counts[i]
		if at := i + shift; 0 <= at && at < len(before.Counts) {
			had = &before.Counts[at]
		}
		calm, fine := had[Hit]|had[Dark]|added[Hit]|added[Dark] == 0, had[Fine]+added[Fine]
		switch {
		case !calm || fine == 0:
			sums[i].subtract(shareOf(*had))
			sums[i].Add(shareOf(Counts{fine, had[Hit] + added[Hit], had[Dark] + added[Dark]}))
		case had[Fine] == 0:
			sums[i][spared] += shareUnits
		}
	}
}

// RemoveRoom takes out a room that has been added, here or to a total that AddTotal was given.
func (ts *Totals) RemoveRoom(total RoomID, room Tally) {
	room = room.Within(ts.Seconds)
	if len(room.Counts) == 0 {
		return
	}
	sums := ts.sumsFrom(total, room.First)
	for i := range room.Counts {
		if c := &room.Counts[i]; c.allFine() {
			sums[i][spared] -= shareUnits
		} else {
			sums[i].subtract(shareOf(*c))
		}
	}
}

// allFine is so of nearly every second.
func (c *Counts) allFine() bool { return c[Fine] != 0 && c[Hit]|c[Dark] == 0 }

func (c *Counts) subtract(part Counts) {
	c[Fine], c[Hit], c[Dark] = c[Fine]-part[Fine], c[Hit]-part[Hit], c[Dark]-part[Dark]
}

// AddTotal adds the total of other rooms.
func (ts *Totals) AddTotal(total Tally) {
	if total = total.Within(ts.Seconds); len(total.Counts) > 0 {
		AddCounts(ts.sumsFrom(total.Room, total.First), total.Counts)
	}
}

// sumsFrom returns a total's counts from a second on.
func (ts *Totals) sumsFrom(id RoomID, first int64) []Counts {
	if ts.Apart != nil && !ts.Apart.Has(id) {
		id = poolID
	}
	sums := ts.byGroup[uint32(id.group())]
	if sums == nil {
		if ts.byGroup == nil {
			ts.byGroup = map[uint32][]Counts{}
		}
		sums = ts.slab.Take(ts.Seconds.Len())
		ts.byGroup[uint32(id.group())] = sums
	}
	return sums[first-ts.Seconds.First:]
}

// shareOf returns what a room's reports of one second add to a total.
func shareOf(c Counts) (share Counts) {
	all := c.Total()
	switch troubled := all - int(c[Fine]); {
	case all == 0:
	case troubled == 0:
		share[spared] = shareUnits
	case 100*troubled >= wholePercent*all:
		share[withWholeRoom] = shareUnits
	default:
		share[besideSpared] = uint32((shareUnits*troubled + all/2) / all)
		share[spared] = shareUnits - share[besideSpared]
	}
	return share
}

// Tallies returns the totals in order of id, each without the empty seconds at its ends.
func (ts *Totals) Tallies() []Tally {
	tallies := ts.covering()
	return AppendWithin(tallies[:0], ts.Seconds, tallies...)
}

// covering returns the totals that are not empty, in order of id. Each covers all the seconds.
func (ts *Totals) covering() []Tally {
	tallies := make([]Tally, 0, len(ts.byGroup))
	for _, group := range slices.Sorted(maps.Keys(ts.byGroup)) {
		total := Tally{Room: RoomID{byte(group >> 8), byte(group)}, First: ts.Seconds.First, Counts: ts.byGroup[group]}
		if len(total.Within(ts.Seconds).Counts) > 0 {
			tallies = append(tallies, total)
		}
	}
	return tallies
}

// AddUp turns totals and pieces into one total for each group of relays, which covers exactly the given seconds. They are in order of id.
func AddUp(tallies []Tally, seconds Seconds) []Tally {
	return addUpApart(tallies, seconds, nil)
}

// addUpBeside is AddUp with a total for one relay alone, and the pool of all others.
func addUpBeside(relay string, tallies []Tally, seconds Seconds) (own, others []Counts) {
	var apart Groups
	apart.Add(relay)
	own, others = make([]Counts, seconds.Len()), make([]Counts, seconds.Len())
	for _, total := range addUpApart(tallies, seconds, &apart) {
		if total.Room == poolID {
			others = total.Counts
		} else {
			own = total.Counts
		}
	}
	return own, others
}

func addUpApart(tallies []Tally, seconds Seconds, apart *Groups) []Tally {
	totals := Totals{Seconds: seconds, Apart: apart}
	var pieces []Tally
	for _, t := range tallies {
		if t.Room.IsTotal() {
			totals.AddTotal(t)
		} else {
			pieces = append(pieces, t)
		}
	}
	for _, room := range Sum(pieces, seconds) {
		totals.AddRoom(room.Room.total(), room)
	}
	return totals.covering()
}

// JoinErasedPieces takes the erased pieces of a total that are not known to be whole rooms for the lanes of one room.
// Only erasures from before release 4.0.0 leave such pieces, and no control was read before those.
func (e *Evidence) JoinErasedPieces() {
	for i := range e.Tallies {
		t := &e.Tallies[i]
		if !t.Erased || slices.Contains(e.Whole, t.Room) {
			continue
		}
		t.Room = RoomID{t.Room[0], t.Room[1], 1}
		if !slices.Contains(e.Whole, t.Room) {
			e.Whole = append(e.Whole, t.Room)
		}
	}
}

// WithoutStrangers returns totals and pieces in which a relay's group has no rooms but the relay's own, given the tallies of all those.
// Another relay in the group would make it seem to have spared rooms, or to have failed some that it never had.
//
// A second stands as it is unless the group has more rooms in it than the relay, so that it stays as recent as the other totals.
// The strangers are no witnesses either: they cannot be told from own rooms that reported between the two readings.
func WithoutStrangers(relay string, seconds Seconds, tallies, ownRooms []Tally) []Tally {
	return withOwnRooms(relay, seconds, tallies, ownRooms, func(group, own int) bool { return group > own })
}

// WithOneRoomAhead is WithoutStrangers where one of the relay's rooms has been read later than the totals, which may lack it or some of
// its reports. Only a second in which they lack more than one room stands as it is.
func WithOneRoomAhead(relay string, seconds Seconds, tallies, ownRooms []Tally) []Tally {
	return withOwnRooms(relay, seconds, tallies, ownRooms, func(group, own int) bool { return group+shareUnits >= own })
}

// WithOneWitnessAhead is WithOneRoomAhead for a relay that is not accused. Its group's strangers are witnesses too, so their seconds stand as they are.
func WithOneWitnessAhead(relay string, seconds Seconds, tallies, ownRooms []Tally) []Tally {
	return withOwnRooms(relay, seconds, tallies, ownRooms, func(group, own int) bool { return group <= own && group+shareUnits >= own })
}

// withOwnRooms puts the total of a relay's rooms in place of its group's, in the seconds for whose units that is wanted.
func withOwnRooms(relay string, seconds Seconds, tallies, ownRooms []Tally, replaces func(group, own int) bool) []Tally {
	id := TotalID(relay)
	var group []Tally
	rest := make([]Tally, 0, len(tallies)+1)
	for _, t := range tallies {
		if t.Room.total() == id {
			group = append(group, t)
		} else {
			rest = append(rest, t)
		}
	}
	own := Totals{Seconds: seconds}
	ownCounts := own.sumsFrom(id, seconds.First)
	for _, room := range Sum(ownRooms, seconds) {
		own.AddRoom(id, room)
	}
	total := Tally{Room: id, First: seconds.First, Counts: make([]Counts, seconds.Len())}
	for _, sum := range AddUp(group, seconds) {
		total = sum
	}
	for i, counts := range total.Counts {
		if replaces(counts.Total(), ownCounts[i].Total()) {
			total.Counts[i] = ownCounts[i]
		}
	}
	if total.Total() == 0 {
		return rest
	}
	return append(rest, total)
}

// RoomsBeside returns the most rooms that some totals and pieces have on other relays than one, in any second. A room counts once for each.
func RoomsBeside(relay string, tallies []Tally, seconds Seconds) (most int) {
	_, others := addUpBeside(relay, tallies, seconds)
	for _, counts := range others {
		most = max(most, counts.Total()/shareUnits)
	}
	return most
}
