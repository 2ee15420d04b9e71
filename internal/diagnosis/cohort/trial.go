package cohort

import (
	"cmp"
	"maps"
	"math"
	"math/bits"
	"slices"

	"example.com/freezeframe/internal/diagnosis/relayvote"
)

// The tags whose meaning is known. --geoip sets the first two.
const (
	NetworkTag = "network"
	CountryTag = "country"
	AppTag     = "app"
)

const (
	// A fault hits leastPercent of its cohort. One that hits 60% falls short of that only by rare chance.
	leastPercent = 30
	// Without its worst room, and without its worst relay, it still hits restPercent, if leastRest members are left to tell.
	// So an office's bad link is not its provider's fault, and neither is one relay's bad route to that provider.
	restPercent, leastRest = 15, 8
	// It spans leastRooms, or else it hits a crowd in a way that no difference between apps explains.
	leastRooms, crowd = 3, 30
	// The odds against chance must be e^leastEvidence for each person who was there, as more people make more cohorts that chance can pick.
	leastEvidence = 4.0
	// A sender's fault hits a whole room at once, so between rooms each weighs as roomWeight people at most.
	roomWeight = 3.0
)

// oddsRatios are how much likelier than a neighbour a fault may make a member to be hit. A weaker link is not called a fault.
var oddsRatios = [...]float64{12, 100, 2000}

// Fault is a run of seconds in which a cohort was hit, and others were not.
type Fault struct {
	ID         ID
	Tag, Value string
	Run        relayvote.Seconds
	// Affected of Compared members were hit, in Rooms, which are sorted.
	Affected, Compared int
	Rooms              []string
	// Harm has the flags that most of them had, and SentWhole or SentLossy if most of those who sent had that.
	Harm Flags
	// Sequel says that they got nothing, and were not seen to go dark together. People whose peers are all muted look the same,
	// so this is a fault only if it carries on an earlier one.
	Sequel bool
	// Bearings says what it means for each relay.
	Bearings Bearings
}

type conviction struct {
	Fault
	// weight is how well the cohort explains who was hit and who was spared.
	weight float64
	// widespread says that enough members were hit, and not just in one room or on one relay.
	widespread bool
	// tried is the run of its trial, and present all who were there then.
	tried   relayvote.Seconds
	present Split
}

// try decides a trial.
func try(trial Trial, t *Turnout) (c conviction, guilty bool) {
	cells := hitCells(t.Cells)
	rooms, relays := map[string]*Split{}, map[string]*Split{}
	for name, on := range t.Relays {
		relays[name] = &Split{People: on.People, Members: on.Members}
	}
	for _, cell := range cells {
		relays[cell.Relay].add(Split{Hit: cell.Split.Hit, MembersHit: cell.Split.MembersHit})
		if cell.Split.MembersHit > 0 {
			rooms[cell.Room] = cmp.Or(rooms[cell.Room], new(Split))
			rooms[cell.Room].add(cell.Split)
		}
	}
	var all Split
	for _, split := range relays {
		*split = split.mended()
		all.add(*split)
	}
	c.Fault = Fault{
		ID: trial.Cohort, Tag: t.Tag, Value: t.Value, Run: trial.Run, Affected: all.MembersHit, Compared: all.Members,
		Rooms: slices.Sorted(maps.Keys(rooms)), Harm: t.Harms.common(all.MembersHit),
	}
	c.tried, c.present = trial.Run, all
	if c.Affected < leastPeople || 100*c.Affected < leastPercent*c.Compared || restsOnOne(rooms, all) || restsOnOne(relays, all) {
		return c, false
	}
	c.widespread = true
	// Only some browsers count freezes, and only some viewers take video. So a host's mild fault can show in one cohort of their room alone.
	unmistakable := c.Harm&(LostAudio|Undecoded) != 0
	spread := isSpread(rooms, c.Affected)
	if !spread && (c.Affected < crowd || !unmistakable) {
		return c, false
	}
	var neighbours []Split
	for _, cell := range cells {
		neighbours = append(neighbours, cell.Split)
	}
	inRooms, onRelays, amongSenders := evidence(neighbours), 0.0, 0.0
	if spread {
		onRelays, amongSenders = evidence(byRelay(cells, relays)), evidence(sendersOf(t.Relays))
	}
	c.weight, c.Bearings = inRooms+onRelays+amongSenders, bearingsOf(trial.Run, t.Relays, c.Harm)
	c.Fault = c.shortened(t.Relays).begunLater(t.Relays)
	// The first two tests read the same facts. The third reads others, so it adds to either.
	return c, max(0, inRooms, onRelays)+max(0, amongSenders) >= leastEvidence+math.Log(float64(all.People))
}

func (h Harms) common(hit int) (flags Flags) {
	with := func(flag Flags) int { return h[bits.TrailingZeros8(uint8(flag))] }
	for _, flag := range [...]Flags{LostAudio, LostVideo, Dark, Undecoded} {
		if 2*with(flag) > hit {
			flags |= flag
		}
	}
	if with(SentWhole) > hitShare*with(SentLossy) && flags&Dark == 0 {
		flags |= SentWhole
	} else if with(SentLossy) > with(SentWhole) {
		flags |= SentLossy
	}
	return flags
}

// mended counts those who were hit as present, as the roll may have been called before they came.
func (s Split) mended() Split {
	others := max(s.People-s.Members, s.Hit-s.MembersHit)
	s.Members = max(s.Members, s.MembersHit)
	s.People = s.Members + others
	return s
}

// hitCells joins the pieces of each cell, and returns in order those in which somebody was hit.
func hitCells(pieces []Cell) (cells []Cell) {
	order := func(a, b Cell) int { return cmp.Or(cmp.Compare(a.Room, b.Room), cmp.Compare(a.Relay, b.Relay)) }
	slices.SortFunc(pieces, order)
	for _, piece := range pieces {
		if last := len(cells) - 1; last >= 0 && order(cells[last], piece) == 0 {
			cells[last].Split.add(piece.Split)
		} else {
			cells = append(cells, piece)
		}
	}
	for i := range cells {
		cells[i].Split = cells[i].Split.mended()
	}
	return slices.DeleteFunc(cells, func(c Cell) bool { return c.Split.Hit == 0 })
}

// isSpread reports whether the members who were hit are in several rooms, and not just in one but for a few with trouble of their own.
func isSpread(rooms map[string]*Split, hit int) bool {
	for _, room := range rooms {
		if hit-room.MembersHit < leastPeople {
			return false
		}
	}
	return len(rooms) >= leastRooms
}

// restsOnOne reports whether the members outside one of some parts were spared.
func restsOnOne(parts map[string]*Split, all Split) bool {
	for _, part := range parts {
		members, hit := all.Members-part.Members, all.MembersHit-part.MembersHit
		if members >= leastRest && 100*hit < restPercent*members {
			return true
		}
	}
	return false
}

// byRelay returns the people on each relay, with each room scaled down until it has roomWeight people hit.
func byRelay(cells []Cell, relays map[string]*Split) (groups []Split) {
	hitIn, excess := map[string]int{}, map[string]*[4]float64{}
	for _, cell := range cells {
		hitIn[cell.Room] += cell.Split.Hit
	}
	for _, cell := range cells {
		s, less := cell.Split, cmp.Or(excess[cell.Relay], new([4]float64))
		for i, people := range [...]int{s.People, s.Members, s.Hit, s.MembersHit} {
			less[i] += float64(float64(people) * max(0, 1-roomWeight/float64(hitIn[cell.Room]))) // the conversion forbids a fused multiply-add, which only some machines have
		}
		excess[cell.Relay] = less
	}
	for _, name := range slices.Sorted(maps.Keys(excess)) {
		s := relays[name]
		less := func(i int) int { return int(math.Round(excess[name][i])) }
		scaled := Split{People: s.People - less(0), Members: s.Members - less(1), Hit: s.Hit - less(2), MembersHit: s.MembersHit - less(3)}
		scaled.Hit = max(scaled.Hit, scaled.MembersHit)
		groups = append(groups, scaled.mended())
	}
	return groups
}

// sendersOf returns the senders on each relay, if the fault took many members' own streams.
// Such a fault also hits all who watch a member, which can be nearly everybody. But it is still only members whose own streams are lost.
func sendersOf(relays map[string]*OnRelay) (groups []Split) {
	var all Split
	for _, name := range slices.Sorted(maps.Keys(relays)) {
		groups = append(groups, relays[name].Senders)
		all.add(relays[name].Senders)
	}
	if all.MembersHit < leastPeople || 100*all.MembersHit < leastPercent*all.Members {
		return nil
	}
	return groups
}

// evidence returns the logarithm of how much likelier a fault of the cohort makes it that these were the people who were hit.
//
// It takes for given how many were hit in each group, as in Fisher's exact test. So a group in which all were hit, or none,
// says nothing, and nor does one that has only members. Chance gives a ratio of x no more than once in x times.
func evidence(groups []Split) float64 {
	best := math.Inf(-1)
	for _, ratio := range oddsRatios {
		sum := 0.0
		for _, s := range groups {
			sum += s.logLikelihoodRatio(math.Log(ratio))
		}
		best = max(best, sum)
	}
	return math.Round(best*64) / 64 // machines differ in the last bit of a logarithm, and must agree on a finding
}

// logLikelihoodRatio compares Fisher's noncentral hypergeometric distribution, with the given log odds ratio, against the central one.
func (s Split) logLikelihoodRatio(logOdds float64) float64 {
	others := s.People - s.Members
	fewest, most := max(0, s.Hit-others), min(s.Hit, s.Members)
	// ways is the log of how many ways there are for so many members to be among the hit, relative to the fewest.
	ways, central, tilted := 0.0, 0.0, 0.0
	for k := fewest; k < most; k++ {
		ways += math.Log(float64(s.Members-k) / float64(k+1) * float64(s.Hit-k) / float64(others-s.Hit+k+1))
		central, tilted = logSum(central, ways), logSum(tilted, ways+float64(float64(k+1-fewest)*logOdds))
	}
	return float64(float64(s.MembersHit-fewest)*logOdds) - tilted + central
}

// logSum returns log(e^a + e^b).
func logSum(a, b float64) float64 { return max(a, b) + math.Log1p(math.Exp(-math.Abs(a-b))) }
