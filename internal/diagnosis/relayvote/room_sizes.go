package relayvote

import "slices"

// The totals count no people, so the chances take every fleet for the same mix of rooms. The accused relay's own rooms say more.
//
// Where they are calls, a provider that fails both ways takes whole rooms and singles nobody out, just as a relay's worker does.
// And a relay's fault spills over only into rooms that span relays. A call that does has one person on the relay, and one that does not has two,
// so the calls show about how many rooms can have lost a sender there. Rooms that were lost elsewhere beyond that have another cause.
//
// Both are rough, as a sender who watches nobody has no vote. So they can put a conviction in doubt, and never acquit.

// sizesID is a total's id, and no group's.
var sizesID = RoomID{0xff, 0xfe}

// roomSizes counts a relay's rooms by how many people vote in them.
type roomSizes Counts

const (
	ofOne = iota
	ofTwo
	ofMore
)

// SizesOf returns the sizes of a relay's rooms in a form that Compare finds among the totals.
func SizesOf(rooms []Tally, seconds Seconds) Tally {
	var sizes Counts
	for _, room := range Sum(rooms, seconds) {
		if people := peopleIn(room.Within(seconds).Counts); people > 0 {
			sizes[min(people-1, ofMore)]++
		}
	}
	return Tally{Room: sizesID, First: seconds.First, Counts: []Counts{sizes}}
}

func apartFromSizes(totals []Tally) ([]Tally, roomSizes) {
	at := slices.IndexFunc(totals, func(t Tally) bool { return t.Room == sizesID })
	if at < 0 {
		return totals, roomSizes{}
	}
	sizes := roomSizes(totals[at].Counts[0])
	return slices.Delete(totals, at, at+1), sizes
}

// priors returns the chances that fit rooms of these sizes. journal/room-sizes.md has what each figure is worth.
func (r roomSizes) priors() priors {
	const (
		// With no small rooms to go by, usualSpanning of them span relays. That weighs as much as usualRooms which are seen.
		usualSpanning, usualRooms = 0.3, 2
		// Among nothing but calls, a provider takes whole rooms with byRoomsInCalls, as a relay does.
		byRoomsInCalls = relayByRooms
	)
	small := float64(r[ofOne] + r[ofTwo])
	spanning := (float64(r[ofOne]) + usualSpanning*usualRooms) / (small + usualRooms)
	calls := small / float64(Counts(r).Total())
	return priors{spillReach: spanning, hiddenFills: 1, providerByRooms: providerByRooms + byRoomsInCalls*calls*calls}
}

// sizesSuggestAProvider reports whether a provider is the likelier cause in rooms of these sizes.
// That takes a relay that spared some of its people, and somebody elsewhere who kept step.
func (t *trial) sizesSuggestAProvider(sizes roomSizes) bool {
	const likelierChance = 0.55
	telling := Counts(sizes).Total() > byChanceRooms && !t.own.isOutright() && t.elsewhere(staggered).troubled() >= 1
	return telling && t.chanceOfProvider(sizes.priors()) > likelierChance
}
