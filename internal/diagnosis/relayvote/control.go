package relayvote

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
)

// A relay that fails some of its people leaves the same votes as an internet provider, a TURN server or a browser release
// that fails some people everywhere. Only a control tells them apart: were people on other relays spared in those seconds?
//
// That others were hit is not enough to say no, as a relay's fault spills over to all who watch its senders. But those
// are hit room by room, whoever they are. So the control looks for people who were hit beside neighbours who were not.

// Control is what the other relays show of the seconds in which one is suspected.
type Control uint8

// The controls.
const (
	// Confined: the trouble was this relay's alone, or too broad on it for anything else to explain.
	Confined Control = iota
	// Uncontrolled: the relay spared some and not others, and no other relay has enough rooms to compare.
	Uncontrolled
	// Echoed: some other relay's people were hit in the same way. Two relays may have failed, or something that only those people share.
	Echoed
	// Widespread: they were hit on the other relays at large, and this one fared no worse.
	Widespread
	// Engulfed is Echoed for a relay on which every room was hit. Only a cohort that spares what its members send can then show that it failed too.
	Engulfed
)

// OthersHit reports whether the trouble was not this relay's alone.
func (c Control) OthersHit() bool { return c == Echoed || c == Widespread || c == Engulfed }

const (
	// Private trouble comes and goes. What it adds to a total stays under chanceUnits, which is one person in a room of two,
	// and chancePermille of the rooms.
	chanceUnits, chancePermille = 9, 25
	// A failed link between two relays singles out under leastSingledPercent: those who watch mostly its senders.
	leastSingledPercent = 4
	// leastControlRooms make a relay a control by itself. leastPooledRooms make one of all the other relays together,
	// and are more than the relays that one room is spread over.
	leastControlRooms, leastPooledRooms = 3, 10
	// A relay has failed outright if outrightPercent of its people are troubled in one second. A provider that takes the hosts too often reaches nine in ten.
	outrightPercent = 96
	// A provider that fails both ways takes whole rooms with their hosts, and so can hit all of a few rooms. If it is
	// surePercent of sureRooms or more, no control is read.
	surePercent, sureRooms = 96, 40
	// heavyPercent of a relay's people in trouble are more than spill over from one other relay, as a rule.
	heavyPercent = 25
	// Not even a relay that fails outright costs several others beyondSpillPercent of their people.
	beyondSpillPercent = 45
	// The private trouble of a large fleet outnumbers one relay's rooms, but beyondPrivatePercent of its people do not begin it together.
	beyondPrivatePercent = 15
	// standingPercent of a relay's people in trouble are a fault, even if it is older than all that is read.
	standingPercent = 10
	// widespreadRelays that are hit alike do not each have a fault of their own.
	widespreadRelays = 3
	// worseShare times the others' trouble is more than a provider's uneven share of the relays usually gives.
	worseShare = 2
	// Rooms were hit as a whole if under one in wholeShare of the troubled had a spared neighbour. Reports that straddle an edge give so many.
	wholeShare = 8
	// Nobody was spared if under one in fringeShare was, as in a fault that lasts, whose edges are few of its seconds.
	fringeShare = 25
	// A relay's fault spills over to under one in spillShare as many on the others, as a rule.
	spillShare = 3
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

// course is how a total's rooms fared in an episode, in shareUnits.
type course struct {
	// rooms is all of them. troubled were hit or dark, and beside is those of them whose neighbours were fine.
	rooms, troubled, beside int64
	// usual is the same two before the episode.
	usualTroubled, usualBeside int64
	// peak is the most that were troubled in one second, in percent.
	peak int64
	// onset is the second in which the episode's trouble began there, counted from the first that is read.
	onset int64
	// end is the second after its last, as far as is read.
	end int64
	// late says that the onset was well into the episode.
	late bool
	// failedBriefly says that for half of the episode or more, many had trouble and many were spared.
	failedBriefly bool
}

// courseOf reads a total's counts of some seconds, among which are the episode's.
func courseOf(counts []Counts, reads, episode Seconds) (c course) {
	if episode.Len() == 0 {
		return c
	}
	first, next := int(episode.First-reads.First), int(episode.Next-reads.First)
	troubled := func(c Counts) int64 { return int64(c[besideSpared]) + int64(c[withWholeRoom]) }
	inner := counts[first:next]
	if len(inner) > 2*edgeSeconds {
		inner = inner[1 : len(inner)-1]
	}
	var seconds, partial int64
	for _, second := range inner {
		percent := stat.Percent(troubled(second), int64(second.Total()))
		c.peak = max(c.peak, percent)
		if beyondPrivatePercent <= percent && percent < convictPercent {
			partial++
		}
		if second.Total() > 0 {
			c.rooms, c.troubled, c.beside, seconds = c.rooms+int64(second.Total()), c.troubled+troubled(second), c.beside+int64(second[besideSpared]), seconds+1
		}
	}
	c.rooms, c.troubled, c.beside = c.rooms/max(1, seconds), c.troubled/max(1, seconds), c.beside/max(1, seconds)
	c.failedBriefly = partial > edgeSeconds && 3*partial >= seconds
	// A fault may come and go, or be older than the episode, so what is usual is taken from the calmer seconds.
	before := slices.DeleteFunc(slices.Clone(counts[:max(0, first-edgeSeconds)]), func(c Counts) bool { return c.Total() == 0 })
	calm := func(of func(Counts) int64) int64 {
		if len(before) == 0 {
			return 0
		}
		slices.SortFunc(before, func(a, b Counts) int { return int(of(a) - of(b)) })
		return of(before[len(before)/4])
	}
	c.usualTroubled, c.usualBeside = calm(troubled), calm(func(c Counts) int64 { return int64(c[besideSpared]) })
	bad := func(second Counts) bool { return 2*troubled(second) >= c.troubled+c.usualTroubled }
	onset := first + max(0, slices.IndexFunc(counts[first:next], bad))
	for onset > 0 && bad(counts[onset-1]) {
		onset--
	}
	end := next
	for end < len(counts) && bad(counts[end]) {
		end++
	}
	for end > onset && !bad(counts[end-1]) {
		end--
	}
	c.onset, c.end, c.late = int64(onset), int64(end), onset > first+2*edgeSeconds
	return c
}

func (c *course) add(o course) {
	c.rooms, c.troubled, c.beside = c.rooms+o.rooms, c.troubled+o.troubled, c.beside+o.beside
	c.usualTroubled, c.usualBeside = c.usualTroubled+o.usualTroubled, c.usualBeside+o.usualBeside
}

// singledOut reports whether more people were hit beside spared neighbours than private trouble explains.
func (c *course) singledOut() bool {
	return c.beside-c.usualBeside >= max(chanceUnits+c.rooms*chancePermille/1000, c.rooms*leastSingledPercent/100)
}

// touched reports whether a few were, and not only at the fringe of rooms that lost another relay's senders.
func (c *course) touched() bool {
	singled := c.beside - c.usualBeside
	return stat.Percent(singled, c.rooms) >= leastSingledPercent && (2*singled >= c.rise() || c.risePercent() >= heavyPercent)
}

// singlesOut reports whether people were singled out in the table's own rooms, in some of its seconds.
func (t *Table) singlesOut(episode Seconds) bool {
	total := make([]Counts, t.Seconds.Len())
	for _, room := range t.Rooms {
		for i, c := range room.Counts {
			total[i].Add(shareOf(c))
		}
	}
	c := courseOf(total, t.Seconds, episode)
	return c.isControl() && c.singledOut()
}

// standing reports whether much of its trouble was there before the episode.
func (c *course) standing() bool {
	return stat.Percent(c.usualBeside, c.rooms) >= standingPercent
}

// rise is how many were troubled beyond the usual, and risePercent their share.
func (c *course) rise() int64 { return c.troubled - c.usualTroubled }

// singled is how many of those had spared neighbours.
func (c *course) singled() int64 { return c.beside - c.usualBeside }

func (c *course) risePercent() int64 { return stat.Percent(c.rise(), c.rooms) }

func (c *course) isControl() bool { return c.hasRooms(leastControlRooms) }

// failed reports whether it failed outright, and not only for a small part of the episode.
func (c *course) failed() bool {
	return c.isControl() && c.peak >= outrightPercent && 2*c.troubled >= c.rooms && !c.failedBriefly
}

func (c *course) hasRooms(n int64) bool { return 2*c.rooms > (2*n-1)*shareUnits }

// beganApart reports whether two relays' trouble is heavy enough to be dated, and began at different times.
func (c *course) beganApart(o *course) bool {
	return min(c.risePercent(), o.risePercent()) >= heavyPercent && stat.Distance(c.onset, o.onset) > edgeSeconds
}

// Compare answers a question from the totals and pieces of the seconds that it Reads. The ticket's own room is among them.
func Compare(q Question, reads Seconds, tallies []Tally) Control {
	totals := AddUp(tallies, reads)
	control := compareTotals(q, reads, totals)
	if control >= Echoed || q.Gathering.Empty() {
		return control
	}
	// Until their spared rooms report, the other relays seem to have failed themselves, and are then taken for no control.
	if filled, differs := WithGatherers(totals, q.recent()); differs && compareTotals(q, reads, filled) >= Echoed {
		return Echoed
	}
	return control
}

func compareTotals(q Question, reads Seconds, totals []Tally) Control {
	episode := SecondsOver(q.Episode).Intersect(reads)
	var own course
	var others []course
	for _, total := range totals {
		if c := courseOf(total.Counts, reads, episode); total.Room == TotalID(q.Relay) {
			own = c
		} else {
			others = append(others, c)
		}
	}
	s := surveyBeside(&own, others)
	control := s.controlOf(&own)
	if control != Widespread && own.outnumberedBy(others) {
		control = Echoed
	}
	echo := echoOf(&own, others)
	// While healthy clients may be gathering their reports, the echo is louder than it will be, and no end has been seen. So it acquits nobody yet.
	if corrected := echo.corrects(control, &own); corrected != Widespread || q.Gathering.Empty() {
		control = corrected
	}
	control = own.heedStagger(control, others)
	if control == Echoed && own.failed() {
		return Engulfed
	}
	return control
}

// outnumberedBy reports whether more rooms suffered with this relay's, on the others, than its fault could reach.
// A fault spills over only through the relay's senders, and a relay has about as many rooms' senders as rooms' viewers.
// So it costs the others about as many rooms as it costs the relay itself, at most.
func (c *course) outnumberedBy(others []course) bool {
	reach := c.rise()
	var all, with course
	for _, o := range others {
		if c.failed() && o.failed() {
			reach += o.rise() // Relays that share a site fail together, and each spills over.
			continue
		}
		all.add(o)
		// What has taken all of a relay's people gives them back when it ends, so trouble that ends at another time has another cause.
		if stat.Distance(c.onset, o.onset) <= edgeSeconds && (!c.failed() || stat.Distance(c.end, o.end) <= edgeSeconds) {
			with.add(o)
		}
	}
	with.rooms = all.rooms
	share := with.risePercent()
	// A share of the fleet shrinks with every healthy relay. So beside a relay that spared some, the others are also held against their usual trouble.
	// That takes trouble which is spread thinly, as a relay that is hit heavily may have failed too.
	thin := !slices.ContainsFunc(others, func(o course) bool { return o.isControl() && o.risePercent() >= heavyPercent })
	beyondPrivate := share >= beyondPrivatePercent || thin && !c.failed() && with.rise() >= max(leastPooledRooms*shareUnits, worseShare*all.usualTroubled)
	switch {
	case len(others) < 2:
		return false // One other relay may hold all the viewers of this one's senders.
	case c.sparedNobody() && !with.mayEngulf(c):
		return false
	case c.failed() && !c.sparedNobody() && share >= heavyPercent && with.mayEngulf(c):
		return true
	case !c.failed() && spillShare*c.singled() >= c.rise() && with.singled() >= max(chanceUnits, c.singled()):
		return true // What spills over singles out fewer people than the fault itself.
	case fringeShare*with.singled() < with.rise():
		reach *= worseShare // Only whole rooms were hit, and one may have viewers on several relays.
	}
	return with.rise() > max(reach, shareUnits) && beyondPrivate || share >= beyondSpillPercent
}

// sparedNobody reports whether it failed outright, and no more people were spared than reports that straddle a second give.
func (c *course) sparedNobody() bool { return c.failed() && fringeShare*c.beside < c.troubled }

// mayEngulf reports whether a fault of many people's own lines, which caused this trouble, may also have taken all the rooms of a relay.
// It may if it takes so many that it got all of those by chance. It may also have most of that relay's people, but a fault
// that takes whole rooms with their hosts singles out a like share of the people in the other rooms.
func (c *course) mayEngulf(relay *course) bool {
	const certain = 1_000_000
	chance := int64(certain)
	for rooms := relay.rooms; rooms > shareUnits/2 && chance > 0; rooms -= shareUnits {
		chance = chance * c.risePercent() / 100
	}
	whole := c.rise() - c.singled()
	return chance >= certain/1000 || spillShare*stat.Percent(c.singled(), c.rooms-whole) >= stat.Percent(whole, c.rooms)
}

// surveyBeside leaves out the relays that had faults of their own.
func surveyBeside(own *course, others []course) survey {
	others = slices.DeleteFunc(slices.Clone(others), func(c course) bool { return c.failed() })
	all := surveyOf(others)
	rest := surveyOf(slices.DeleteFunc(others, func(c course) bool { return c.isControl() && own.beganApart(&c) }))
	// If most began at another time, that may be the very fault in question, unless this relay then lost everybody.
	if 2*rest.controls >= all.controls || own.failed() && stat.Percent(own.troubled, own.rooms) >= wholePercent {
		return rest
	}
	return all
}

// survey is how the other relays fared.
type survey struct {
	// pool is all of them together, and echoes those on which people were singled out.
	pool, echoes course
	// controls have enough rooms to speak for themselves. On echoed of those people were singled out, and on touched a few were.
	// The standing ones had their trouble from before the episode.
	controls, echoed, touched, standing int
	// rises has the risePercent of each control.
	rises []int64
}

func surveyOf(others []course) (s survey) {
	one := func(counts bool) int {
		if counts {
			return 1
		}
		return 0
	}
	for _, c := range others {
		s.pool.add(c)
		if !c.isControl() {
			continue
		}
		if c.singledOut() {
			s.echoes.add(c)
		}
		s.controls, s.echoed, s.standing = s.controls+1, s.echoed+one(c.singledOut()), s.standing+one(c.standing())
		s.touched, s.rises = s.touched+one(c.touched()), append(s.rises, c.risePercent())
	}
	return s
}

func (s *survey) controlOf(own *course) Control {
	echoes := s.echoes
	pooled := s.pool.hasRooms(leastPooledRooms) && s.pool.singledOut()
	if pooled && s.echoed < widespreadRelays {
		echoes = s.pool
	}
	if own.failed() {
		if 2*s.echoed > s.controls && (own.late || s.echoes.risePercent() >= heavyPercent && (!own.sparedNobody() || s.echoes.mayEngulf(own))) {
			return Echoed
		}
		return Confined
	}
	// Rooms that are hit as a whole, on one relay far more than on the others, share nothing but that relay.
	if wholeShare*(own.beside-own.usualBeside) < own.rise() && spillShare*max(echoes.risePercent(), s.pool.risePercent()) < own.risePercent() {
		return Confined
	}
	// One relay of several is the likeliest to stand out by chance, so it takes more.
	faint := s.echoed == 1 && s.controls > 1 && (s.echoes.risePercent() < heavyPercent || spillShare*s.echoes.singled() < s.echoes.rise()) &&
		s.echoes.beside-s.echoes.usualBeside < 2*chanceUnits+s.echoes.rooms*chancePermille/1000
	if (s.echoed == 0 || faint) && !pooled {
		return s.withoutEcho(own)
	}
	everywhere := s.echoed >= widespreadRelays || (s.touched == s.controls || s.touched >= widespreadRelays || s.allHitLike(own)) && !s.mayBeOneMoreRelay()
	if everywhere && own.risePercent() <= worseShare*echoes.risePercent() {
		return Widespread
	}
	return Echoed
}

// allHitLike reports whether there are several controls, and each was hit nearly as hard as the accused. What spills over is less.
func (s *survey) allHitLike(own *course) bool {
	return len(s.rises) > 1 && 4*slices.Min(s.rises) >= 3*own.risePercent()
}

// mayBeOneMoreRelay reports whether all controls but the worst were hit no more than by what spills over from that one and the accused.
func (s *survey) mayBeOneMoreRelay() bool {
	rises := slices.Sorted(slices.Values(s.rises))
	return len(rises) > 1 && worseShare*rises[len(rises)-2] < rises[len(rises)-1]
}

// withoutEcho is the control of a relay beside which nobody was newly singled out.
func (s *survey) withoutEcho(own *course) Control {
	older := own.rise() < own.usualTroubled
	switch {
	case older && (s.standing > 0 || s.pool.standing()):
		return Echoed
	case s.pool.hasRooms(leastPooledRooms) && s.pool.risePercent() >= heavyPercent:
		// A fault of both directions takes the senders too, and with them whole rooms.
		return Echoed
	case s.controls > 1 && stat.Percent(s.pool.beside-s.pool.usualBeside, s.pool.rooms) >= standingPercent:
		// The other relays have too few rooms to prove that people were singled out there, but they were not spared either.
		return Echoed
	case own.isControl() && own.singledOut() && !s.pool.hasRooms(leastControlRooms):
		return Uncontrolled
	case own.singledOut() && wholeShare*(own.rise()-own.singled()) < own.rise() && own.risePercent() <= heavyPercent && own.risePercent()*s.pool.rooms <= 100*leastControlRooms*shareUnits:
		// A few people were hit, and the other relays have so few rooms that a provider with a smaller share there may have had nobody.
		return Uncontrolled
	}
	return Confined
}
