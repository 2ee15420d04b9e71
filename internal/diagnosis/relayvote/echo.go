package relayvote

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
)

// How many were hit on each relay tells little, as a provider may have most of one relay's people and few of the next one's.
// When they were hit tells more: one cause begins and ends everywhere together. So the trouble on the other relays that kept
// step with the accused one's is its echo, and has the same cause.
//
// If that cause is the relay, the echo is what spills over, which takes whole rooms. If it is a provider, the echo singles
// people out. A second relay can fail in the same seconds, so no single other relay is enough to acquit the accused.

const (
	// What spills over singles out under one in echoShare as many as the fault hits on its own relay, and as a rule under one in faintEchoShare.
	echoShare, faintEchoShare = 14, 50
	// A relay that singles out ownSingledPercent of its people has more than another's fault spills over to it.
	ownSingledPercent = 16
	// With under smallFleetRooms on the other relays, chance decides how much of a provider shows there.
	smallFleetRooms = 16
	// A relay singled somebody out if that was someUnits, which is one person in a room of six, and somePercent of its people.
	someUnits, somePercent = 3, 2
)

// echo is the other relays, with only that of their trouble which kept step with the accused one's.
type echo struct {
	all course
	// butWorst leaves out the relay that was hit hardest, and butMostSingled the one that singled out most people.
	butWorst, butMostSingled course
	// beganAlike is butMostSingled of all the trouble that began with the accused one's, whenever it ended.
	beganAlike course
	// peak is the highest of any relay, the accused included.
	peak int64
	// controls counts the relays that have enough rooms, and endedApart those whose heavy trouble ended well before or after the accused one's.
	controls, endedApart int
	// unsingled counts the controls on which the echo singled nobody out, and singling those on which it singled somebody out.
	unsingled, singling int
	// oneSpared says that one of the controls had no heavy trouble at any time.
	oneSpared bool
}

func echoOf(own *course, others []course) (e echo) {
	var began, each []course
	e.peak = own.peak
	for _, o := range others {
		if o.isControl() {
			e.controls++
			e.oneSpared = e.oneSpared || o.risePercent() < heavyPercent
			if o.risePercent() >= heavyPercent && o.peak < outrightPercent && stat.Distance(o.end, own.end) > edgeSeconds+togetherSeconds {
				e.endedApart++
			}
		}
		if stat.Distance(o.onset, own.onset) > togetherSeconds {
			o = course{rooms: o.rooms}
		}
		began = append(began, o)
		if stat.Distance(o.end, own.end) > edgeSeconds {
			o = course{rooms: o.rooms}
		}
		if o.isControl() && o.singled() <= 0 {
			e.unsingled++
		}
		if o.isControl() && o.singled() >= someUnits && o.singledPercent() >= somePercent {
			e.singling++
		}
		e.all.add(o)
		each, e.peak = append(each, o), max(e.peak, o.peak)
	}
	e.butWorst, e.butMostSingled = allButMost(each, (*course).risePercent), allButMost(each, (*course).singled)
	e.beganAlike = allButMost(began, (*course).singled)
	return e
}

// allButMost adds up the courses without the one that measures most.
func allButMost(courses []course, measure func(*course) int64) (sum course) {
	slices.SortStableFunc(courses, func(a, b course) int { return cmp.Compare(measure(&a), measure(&b)) })
	for _, c := range courses[:max(0, len(courses)-1)] {
		sum.add(c)
	}
	return sum
}

// corrects returns the control, given the one that the shares of people who were hit suggest.
func (e *echo) corrects(control Control, own *course) Control {
	switch {
	case control == Echoed && e.isEverywhere(own):
		return Widespread
	case control == Echoed && e.isSpillOf(own):
		return Confined
	case control == Confined && e.exceedsSpillOf(own):
		return Echoed
	case control == Widespread && e.mayBeOfRelays(own) && !e.isEverywhere(own):
		return Echoed
	}
	return control
}

// isEverywhere reports whether the echo is more than the faults of two relays would leave, and the accused had no worse time of its own.
func (e *echo) isEverywhere(own *course) bool {
	singledOut := func(c *course) bool {
		return c.singledPercent() >= leastSingledPercent && c.singlesOutOneIn(echoShare, e.peak)
	}
	switch {
	case own.peak >= outrightPercent && (own.peak-own.risePercent() > leastSingledPercent || own.singledPercent() < standingPercent):
		return false // It spared nobody, at least for a while, and so may have failed too.
	case 3*own.risePercent() < 2*own.peak && !e.all.singlesOutOneIn(wholeShare, own.peak):
		return false // Brief pauses show in some of a room's reports and not in others, so their spill seems to single people out.
	case e.unsingled > 1 && e.butWorst.singledPercent() < 2*leastSingledPercent && e.butWorst.risePercent() <= heavyPercent:
		return false // It is faint, and misses several relays.
	case e.controls > 1 && wholeShare*e.butMostSingled.singled() < e.butMostSingled.rise() && 3*e.butMostSingled.risePercent() < 2*own.risePercent():
		return false // Beyond one other relay it is lighter, and takes only whole rooms, as what spills over from two relays does.
	case !e.all.hasRooms(2*leastControlRooms) || 2*e.all.rise() < own.rise():
		return false
	case own.peak < outrightPercent && e.all.rise() >= own.rise() && e.singling >= max(2, min(e.controls, widespreadRelays)) &&
		spillShare*e.butWorst.risePercent() >= own.risePercent():
		return true // People were singled out on all the other relays or on three, and more were hit there than two relays' faults reach.
	}
	return singledOut(&e.butWorst) && singledOut(&e.butMostSingled) && e.all.singled() >= chanceUnits || e.butWorst.risePercent() > heavyPercent && singledOut(&e.all) && e.butWorst.hasRooms(leastPooledRooms)
}

// mayBeOfRelays reports whether the trouble elsewhere may have another cause than the accused one's. Either half of the controls had theirs
// end at another time, or all that kept step is a minority of whole rooms, as when a link between two relays fails.
func (e *echo) mayBeOfRelays(own *course) bool {
	if e.endedApart > 0 && 2*e.endedApart >= e.controls && spillShare*e.all.singled() <= e.all.rise() {
		return true
	}
	wholeRooms := max(own.singledPercent(), e.all.singledPercent()) < leastSingledPercent && spillShare*own.singled() < own.rise()
	return wholeRooms && own.risePercent() < heavyPercent && e.all.risePercent() < heavyPercent
}

// isSpillOf reports whether the accused singled out many people, and next to nobody elsewhere was singled out for the same seconds.
func (e *echo) isSpillOf(own *course) bool {
	many := own.singledPercent() >= ownSingledPercent && own.rise() >= leastControlRooms*shareUnits
	older := own.usualTroubled*spillShare > own.rise()
	faint := e.all.rise() <= own.rise() && !e.all.singlesOutOneIn(faintEchoShare, own.risePercent()) && e.beganAlike.singledPercent() < leastSingledPercent
	return many && faint && e.oneSpared && !older && !own.late && e.all.hasRooms(leastPooledRooms)
}

// exceedsSpillOf reports whether people were singled out on several other relays, and more of them than the accused one's fault explains.
func (e *echo) exceedsSpillOf(own *course) bool {
	switch {
	case own.sparedNobody():
		return false
	case e.controls > 1 && !e.all.hasRooms(smallFleetRooms) && 3*own.risePercent() >= 2*own.peak:
		// Among so few, a provider may have only a person or two.
		return min(own.singled(), e.all.singled()) > 0 && e.all.singlesOutOneIn(fringeShare, own.peak)
	}
	return e.butMostSingled.singled() > 0 && e.all.singlesOutOneIn(echoShare, own.peak) && 4*e.all.singled() >= e.all.rise()
}

// singlesOutOneIn reports whether the share of its people who were singled out is an nth of the share that a relay had in trouble, or more.
func (c *course) singlesOutOneIn(n, troubledPercent int64) bool {
	return n*stat.Percent(10*c.singled(), c.rooms) >= 10*troubledPercent
}

func (c *course) singledPercent() int64 { return stat.Percent(c.singled(), c.rooms) }
