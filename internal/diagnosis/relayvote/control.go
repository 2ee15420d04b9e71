package relayvote

import (
	"cmp"
	"math"
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
)

// A relay that fails some of its people leaves the same votes as an internet provider, a TURN server or a browser release
// that fails some people everywhere. Only a control tells them apart: were people on other relays spared in those seconds?
//
// That others were hit is not enough to say no, as a relay's fault spills over to all who watch its senders. But those
// are hit room by room, whoever they are, while a provider hits people beside neighbours who are fine.
// Nor is it enough that few were, if the other relays have few rooms. So the control works out how likely each cause is.

// Control is what the other relays show of the seconds in which one is suspected.
type Control uint8

// The controls.
const (
	// Confined: the trouble was this relay's alone, or too broad on it for anything else to explain.
	Confined Control = iota
	// Uncontrolled: the relay spared some and not others, and the other relays have too few rooms to rule a provider out.
	Uncontrolled
	// Echoed: some other relay's people were hit in the same way. Two relays may have failed, or something that only those people share.
	Echoed
	// Widespread: they were hit on the other relays at large, and one cause accounts for all of it.
	Widespread
	// Engulfed is Echoed for a relay on which every room was hit. Only a cohort that spares what its members send can then show that it failed too.
	Engulfed
	// Sole is Uncontrolled where there is next to no other relay.
	Sole
)

// OthersHit reports whether the trouble was not this relay's alone.
func (c Control) OthersHit() bool { return c == Echoed || c == Widespread || c == Engulfed }

const (
	// A wrong blame is far worse than a doubt. So a relay is convicted or acquitted only if that has such a chance of being right.
	convictChance, acquitChance = 0.9, 0.92
	// To acquit one that fared far worse than the rest takes acquitWorstChance.
	acquitWorstChance = 0.95
	// A relay that lost most of its people, while next to nobody was singled out elsewhere, is doubted only if a provider has
	// calmChance beside few rooms, and spilledChance beside many.
	calmChance, spilledChance = 0.15, 0.2
	// A relay that spared nobody is doubted only if a provider has likelyChance.
	likelyChance = 0.6
	// leastSingled rooms' worth of people are more than the one end of a call, which some relay always has in trouble.
	leastSingled = float64(chanceUnits) / shareUnits
)

const (
	// Private trouble comes and goes. What it adds to a total stays under chanceUnits, which is one person in a room of two,
	// and chancePermille of the rooms.
	chanceUnits, chancePermille = 9, 25
	// A failed link between two relays singles out under leastSingledPercent: those who watch mostly its senders.
	leastSingledPercent = 4
	// leastControlRooms on a relay are enough to say whether it singled people out.
	leastControlRooms = 3
	// leastPooledRooms on all the other relays together can show a provider, and are more than the relays that one room is spread over.
	leastPooledRooms = 10
	// A provider can have a sender in each of byChanceRooms.
	byChanceRooms = 5
	// A relay has failed outright if outrightPercent of its people are troubled in one second. A provider that takes the hosts too often reaches nine in ten.
	outrightPercent = 96
	// A provider that fails both ways takes whole rooms with their hosts, and so can hit all of a few rooms. If it is
	// surePercent of sureRooms or more, no control is read.
	surePercent, sureRooms = 96, 40
	// edgeSeconds at an episode's start and end are blurred by reports that straddle them.
	edgeSeconds = 2
)

// Outright reports whether so nearly everybody in so many rooms was hit that the relay needs no control.
func (r Result) Outright() bool {
	return r.Rooms >= sureRooms && min(stat.Percent(r.RoomsHit, r.Rooms), stat.Percent(r.Affected, r.Compared)) >= surePercent
}

// FailedOutright reports whether that is so of some seconds.
func (t *Table) FailedOutright(seconds Seconds) bool {
	return t.Turnout(seconds, func(r Result) bool { return r.Standing() == Failed }).Outright()
}

// outrightMs is for how much of some of its seconds next to everybody was hit, in more rooms than a provider takes by chance.
func (t *Table) outrightMs(seconds Seconds) (ms int64) {
	for ; seconds.Len() > 0; seconds.First++ {
		r := t.Results[seconds.First-t.Seconds.First]
		if r.Rooms > leastControlRooms && r.RoomsHit == r.Rooms && stat.Percent(r.Affected, r.Compared) >= outrightPercent {
			ms += 1000
		}
	}
	return ms
}

// singlesOut reports whether more people were hit beside spared neighbours than private trouble explains, in the table's own rooms and some of its seconds.
func (t *Table) singlesOut(episode Seconds) bool {
	if episode.Len() == 0 {
		return false
	}
	total := make(series, t.Seconds.Len())
	for _, room := range t.Rooms {
		for i, c := range room.Counts {
			total[i].Add(shareOf(c))
		}
	}
	first, next := int(episode.First-t.Seconds.First), int(episode.Next-t.Seconds.First)
	inner := total.sorted(first, next)
	if episode.Len() > 2*edgeSeconds {
		inner = total.sorted(first+1, next-1)
	}
	// A fault may come and go, or be older than the episode, so what is usual is taken from the calmer seconds.
	var usual int64
	if before := total.sorted(0, first-edgeSeconds); len(before) > 0 {
		slices.SortFunc(before, func(a, b Counts) int { return cmp.Compare(a[besideSpared], b[besideSpared]) })
		usual = int64(before[len(before)/4][besideSpared])
	}
	return inner.mean().less(toll{singled: float64(usual) / shareUnits}).singlesOut()
}

// Compare answers a question from the totals and pieces of the seconds that it Reads. The ticket's own room is among them.
func Compare(q Question, reads Seconds, tallies []Tally) Control {
	totals, sizes := apartFromSizes(AddUp(tallies, reads))
	control := compareTotals(q, reads, totals, sizes)
	if q.Gathering.Empty() || control == Echoed || control == Engulfed {
		return control
	}
	// Until their spared rooms report, the relays look worse than they are. So the control must hold whether those were spared or not.
	filled, differs := WithGatherers(totals, q.recent())
	if differs && compareTotals(q, reads, filled, sizes).OthersHit() != control.OthersHit() {
		return Echoed
	}
	return control
}

func compareTotals(q Question, reads Seconds, totals []Tally, sizes roomSizes) Control {
	s := surveyOf(q.Relay, totals, reads, SecondsOver(q.Episode).Intersect(reads))
	if s == nil {
		return Confined
	}
	// Troubled clients report first, and what a relay spills over then looks like the few whom a provider has beside a relay that it fills.
	tooSoon := !q.Gathering.Empty() && s.own.share() > 2*s.elsewhere(overlapping).share()
	t := trialOf(s)
	control := s.control(t.chanceOfProvider(anyFleet), tooSoon)
	if control == Confined && t.sizesSuggestAProvider(sizes) {
		return Echoed
	}
	return control
}

// control decides, given the chance of a provider.
func (s *survey) control(provider float64, tooSoon bool) Control {
	mayAcquit := !tooSoon && s.hasStrangers() && s.someKeptStep() && !s.mayBeAPair()
	switch {
	case s.sparedNobody() && s.unrest.wasAsUsual():
		return Confined
	case s.sparedNobody() && s.onlyOwnFaultsEchoed() && !s.manyRelaysShowAProvider():
		return Confined
	case provider >= s.chanceToAcquit() && mayAcquit:
		return Widespread
	case s.boutsMet:
		return Echoed
	case s.othersFaredAlike(), s.fewRoomsBesideAProvider(), s.membersBesideAFilledRelay():
		return s.doubt()
	case s.sparedNobody() && s.manyRelaysShowAProvider():
		return s.doubt()
	case s.sparedNobody() && provider < likelyChance:
		return Confined
	case s.hitMostBesideFewRooms() && s.elsewhere(together).hasMember():
		return Echoed
	case s.hitMostBesideFewRooms() && s.onlyItsPeopleWereHit() && provider < calmChance:
		return Confined
	case s.hitMostAndSpilledOver() && provider < spilledChance:
		return Confined
	case 1-provider >= convictChance && !s.controlsTooSmall():
		return Confined
	}
	return s.doubt()
}

// chanceToAcquit is higher for a relay that fared as one does which has failed too, since its people's lines would be blamed in its place.
func (s *survey) chanceToAcquit() float64 {
	if s.sparedNobody() || s.standsOutWithAnother() {
		return acquitWorstChance
	}
	return acquitChance
}

// standsOutWithAnother reports whether the accused relay lost whole rooms, and it and one other each lost twice the share of the rest.
func (s *survey) standsOutWithAnother() bool {
	if len(s.others) < 2 {
		return false
	}
	const wholeOneIn = 4
	lostRooms := wholeOneIn*s.own.whole >= s.own.troubled()
	lesser := min(s.own.share(), s.others[s.worst()][overlapping].share())
	return lostRooms && lesser >= 2*s.besideWorst(overlapping).share()
}

// hitMostBesideFewRooms reports whether the accused relay lost most of its people but not all, and the others have enough rooms to show
// a provider's members, though too few to measure their share. The chances weigh a room as two witnesses however large it is,
// so they make too little of whether anybody there was hit at all.
func (s *survey) hitMostBesideFewRooms() bool {
	const half = 0.5
	rooms := math.Round(s.elsewhere(overlapping).rooms)
	hitMost := s.own.rooms > byChanceRooms && s.own.share() >= half && !s.sparedNobody()
	return hitMost && leastControlRooms < rooms && rooms < leastPooledRooms
}

// hitMostAndSpilledOver reports whether the accused relay lost most of its people, and the many rooms elsewhere were hit as a whole or
// hardly at all. A provider that took those rooms' senders would have singled out a like share of the people in the rest.
func (s *survey) hitMostAndSpilledOver() bool {
	const half, severalRooms, fringeShare = 0.5, 2, 0.03
	inStep := s.elsewhere(staggered)
	byRooms := inStep.whole >= severalRooms && inStep.singled < fringeShare*inStep.rooms
	return s.own.share() >= half && inStep.rooms >= leastPooledRooms && byRooms
}

// hasMember reports whether anybody was singled out in most seconds. One person is a unit of all but the largest rooms.
func (t toll) hasMember() bool { return t.singled*shareUnits >= 0.5 }

// onlyItsPeopleWereHit reports whether nobody elsewhere was singled out, and no more rooms were lost than the one that may have watched
// a sender on the accused relay. A few calls are calm by chance, so the relay must also have lost more than a provider commonly takes.
// A few meetings are not. The totals count no people, but a fault that hits most of them leaves few rooms whole only if the rooms are large.
func (s *survey) onlyItsPeopleWereHit() bool {
	const providersShare, wholeOneIn = 0.7, 6
	inStep := s.elsewhere(staggered)
	inMeetings := wholeOneIn*s.own.whole <= s.own.troubled()
	return (inMeetings || s.own.share() > providersShare) && !inStep.hasMember() && math.Round(inStep.whole) <= 1
}

// hasStrangers reports whether the other relays have more rooms than the ticket's own, which may be spread over several.
func (s *survey) hasStrangers() bool {
	hasSeveral := func(e echo) bool { return e[overlapping].rooms > 1 }
	return s.elsewhere(overlapping).rooms >= leastPooledRooms || slices.ContainsFunc(s.others, hasSeveral)
}

// someKeptStep reports whether a fair part of the trouble elsewhere came within the stagger. Trouble that only overlaps may be of another fault.
func (s *survey) someKeptStep() bool {
	const oneIn = 4
	return oneIn*s.elsewhere(staggered).troubled() >= s.elsewhere(overlapping).troubled()
}

// mayBeAPair reports whether the accused relay and one other each lost most of their people, and the rest half as many, mostly in whole rooms.
// Two relays that fail together are rare, but each time they would have all their victims' own lines blamed.
func (s *survey) mayBeAPair() bool {
	if len(s.others) < 2 {
		return false
	}
	const half, wholeOneIn = 0.5, 4
	worst, rest := s.others[s.worst()][overlapping], s.besideWorst(overlapping)
	lesser := min(s.own.share(), worst.share())
	return lesser >= half && 2*rest.share() <= lesser && wholeOneIn*rest.singled < rest.troubled()
}

// othersFaredAlike reports whether the accused relay spared some, another failed outright, and the rest lost a like share.
// That outage hides a provider's victims among its own, and those on the rest pass for its spill. So no control is left that was spared.
func (s *survey) othersFaredAlike() bool {
	if len(s.others) < 2 || s.own.isOutright() {
		return false
	}
	const oneIn = 3
	return s.others[s.worst()][overlapping].isOutright() && oneIn*s.besideWorst(overlapping).share() > s.own.share()
}

// fewRoomsBesideAProvider reports whether the accused relay lost all of a few rooms, while several others lost a quarter of their people in step
// with it, and many of those beside spared neighbours. A provider of that size need only have a sender in each of the few.
func (s *survey) fewRoomsBesideAProvider() bool {
	if len(s.others) < 2 {
		return false
	}
	const quarter, singledOneIn, mostlySteady = 0.25, 3, 0.5
	inStep := s.elsewhere(together)
	allOfAFew := s.own.isOutright() && math.Round(s.own.rooms) < leastPooledRooms
	// What spills over from a brief fault seems to single people out too.
	singlesOut := inStep.singlesOut() && singledOneIn*inStep.singled >= inStep.troubled() && s.flicker < mostlySteady
	return allOfAFew && singlesOut && min(inStep.share(), s.besideWorst(together).share()) >= quarter
}

// membersBesideAFilledRelay reports whether the accused relay lost most of its people for long, while people in a few rooms elsewhere were singled out
// for just those seconds. A provider that fills a relay and fails both ways takes nearly all its rooms, so the chances take it for an outage that spilled over.
func (s *survey) membersBesideAFilledRelay() bool {
	// Private trouble seldom begins and ends with a fault of longSeconds. Among more than fewRooms, some watch the accused relay's senders.
	const half, longSeconds, steady, fewRooms = 0.5, 8, 0.3, 15
	inStep := s.elsewhere(together)
	hitMostForLong := s.own.rooms > byChanceRooms && s.own.share() >= half && s.seconds > longSeconds && s.flicker < steady
	return hitMostForLong && leastControlRooms < inStep.rooms && inStep.rooms < fewRooms && inStep.singled >= leastSingled
}

// manyRelaysShowAProvider reports whether the trouble on many other relays rose too far to have spilled over, and not as that of a site does.
// A lone room that is lost looks like a relay that failed outright, so the chances take any number of them for the accused one's site.
// But a site's relays fail in the same second, and single nobody out.
func (s *survey) manyRelaysShowAProvider() bool {
	const tenth, singledOneIn, mostlySteady = 0.1, 5, 0.5
	inStep := s.elsewhere(staggered)
	roseFar := s.unrest.rise() >= tenth && s.unrest.rise()*s.unrest.witnesses > s.own.troubled()
	straggled := 2*s.elsewhere(together).troubled() < inStep.troubled()
	// What spills over from a brief fault seems to single people out too.
	singledOut := singledOneIn*inStep.singled >= inStep.troubled() && s.flicker < mostlySteady
	return roseFar && (straggled || singledOut)
}

// sparedNobody reports whether no more of the accused relay's people were spared than reports that straddle a second give.
// A provider does that only by taking a sender of every room, which is rare enough to need proof unless the rooms are few.
func (s *survey) sparedNobody() bool {
	const fringeOneIn = 25
	return s.own.rooms > byChanceRooms && s.own.isOutright() && fringeOneIn*s.own.singled < s.own.troubled()
}

// onlyOwnFaultsEchoed reports whether most other relays were calm, and the rest have the marks of faults of their own: each lost half or
// more, in whole rooms, and little of that kept step. A provider that took every room here would have had some on most, at the same moment.
func (s *survey) onlyOwnFaultsEchoed() bool {
	const quarter, half, singledOneIn = 0.25, 0.5, 4
	var ownFaults float64
	var calm int
	for _, other := range s.others {
		switch t := other[staggered]; {
		case t.share() < quarter:
			calm++
		case t.share() >= half && singledOneIn*t.singled <= t.troubled():
			ownFaults += t.troubled()
		}
	}
	return 2*calm > len(s.others) && 2*ownFaults > s.elsewhere(staggered).troubled() && s.elsewhere(together).share() < quarter
}

// controlsTooSmall reports whether the accused relay singled people out, and the others have so few rooms that a provider with
// a smaller share there may have had nobody. Its chance then rests on what is common, and not on the reports.
func (s *survey) controlsTooSmall() bool {
	const wholeOneIn, quarter = 8, 0.26
	rooms := s.elsewhere(overlapping).rooms
	// Where it singled out only a few and took no rooms, it takes more to show them elsewhere.
	onlyAFew := s.own.share() <= quarter && wholeOneIn*s.own.whole < s.own.troubled()
	tooSmall := math.Round(rooms) < leastPooledRooms || onlyAFew && s.own.share()*rooms <= leastControlRooms
	return s.own.singlesOut() && tooSmall
}

// doubt is the control when neither cause is sure. It says which trace of a provider there is, and without any the relay is not doubted.
func (s *survey) doubt() Control {
	inStep, all := s.elsewhere(staggered), s.elsewhere(overlapping)
	beyondSpill := inStep.troubled() > s.own.troubled()
	switch {
	case s.own.isOutright() && (beyondSpill || inStep.singled >= leastSingled):
		return Engulfed
	case s.own.isOutright():
		return Confined
	case beyondSpill || all.singled >= leastSingled:
		return Echoed
	case !s.own.singlesOut():
		return Confined
	case all.rooms < leastControlRooms:
		return Sole
	}
	return Uncontrolled
}
