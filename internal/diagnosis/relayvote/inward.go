package relayvote

import (
	"math"
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
)

// A relay whose sockets overflow loses what each of its senders sends, now and then. Each time looks like that sender's uplink,
// and their room loses them as a whole. So the bouts are those of rooms, and the control counts all trouble, not only that of single people.
// Those bouts spill over to whoever watches from another relay, and a room with many senders shows none. Both make the relay look
// better than it is, so it is suspected on less than it takes to convict it.

const (
	// A stretch counts if inwardRoomsPercent of the rooms had a bout.
	inwardRoomsPercent = 25
	// Fewer than leastInwardRooms may each have a sender with a bad line.
	leastInwardRooms = 5
	// The relay is convicted from inwardConvictRatio times the other relays' trouble, and in doubt from inwardDoubtRatio times.
	inwardConvictRatio, inwardDoubtRatio = 6.0, 2.0
)

// asOnePerson returns a room's votes as the counts of one person, who is troubled whenever half of the room is.
func asOnePerson(room Tally) Tally {
	room.Counts = slices.Clone(room.Counts)
	for i, c := range room.Counts {
		switch {
		case c.Total() == 0:
		case !troubled(c):
			room.Counts[i] = Counts{Fine: 1}
		case c[Hit] > 0:
			room.Counts[i] = Counts{Hit: 1}
		default:
			room.Counts[i] = Counts{Dark: 1}
		}
	}
	return room
}

// inwardAround is ChronicAround for rooms that lose their senders.
func inwardAround(rooms []Tally, reads Seconds, second int64) *Chronic {
	var whole []Tally
	for _, room := range rooms {
		whole = append(whole, asOnePerson(room))
	}
	// What most rooms lost at once is another kind of fault, which the votes show.
	for _, failure := range Count(rooms, reads).Failures(togetherSeconds) {
		for _, room := range whole {
			clear(room.Within(Seconds{First: failure.First - edgeSeconds, Next: failure.Next + edgeSeconds}).Counts)
		}
	}
	bouts := BoutsOf(whole)
	return worstAround(reads, second, func(stretch Seconds) *Chronic {
		c := bouts.in(stretch)
		// Many rooms have one bout of their own at some time. A relay's come again.
		if several := c.RoomsHit > 1 && stat.Percent(c.RoomsHit, c.Rooms) >= inwardRoomsPercent; !several || 2*c.Bouts < 3*c.RoomsHit {
			return nil
		}
		c.Inward, c.throughout = true, bouts.restlessThroughout(stretch)
		return &c
	})
}

// compareInward is CompareRates for such a stretch, given the relay's total and the sum of the others'.
func (c *Chronic) compareInward(own, others series) Control {
	here, there := own.withoutWorstPeriod(), others.withoutWorstPeriod()
	// So many bouts were due at the other relays' rate, give or take two deviations.
	due := float64(c.Bouts) * there.share() / max(here.share(), 1.0/million)
	byChance := float64(c.Bouts) < max(inwardDoubtRatio*due, due+2*math.Sqrt(due)+1)
	keptComing := c.throughout && c.RoomsHit >= leastInwardRooms && c.Bouts >= 2*c.RoomsHit
	// A relay spares no sender, as a provider does. And where one end of a call is hit, their own downlink leaves the same votes.
	tookAllSenders := stat.Percent(c.RoomsHit, c.Rooms) >= wholePercent && here.whole > here.singled
	switch {
	case there.rooms < leastControlRooms:
		return Uncontrolled
	case byChance:
		return Widespread
	case keptComing && tookAllSenders && here.share() >= inwardConvictRatio*there.share():
		return Confined
	}
	return Echoed
}

// withoutWorstPeriod is the toll of an average second, in which one fault that passed counts for nothing.
func (s series) withoutWorstPeriod() toll {
	const worstSeconds = LongestBoutSeconds + 2*edgeSeconds
	s = slices.DeleteFunc(slices.Clone(s), func(c Counts) bool { return c.Total() == 0 })
	least := s.mean()
	for first := 0; first+worstSeconds <= len(s) && len(s) >= 2*worstSeconds; first++ {
		if t := slices.Concat(s[:first], s[first+worstSeconds:]).mean(); t.share() < least.share() {
			least = t
		}
	}
	return least
}
