package relayvote

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
)

// A provider reaches each relay by another route, so its fault can begin and end a few seconds apart on them.
// Trouble that misses the accused relay's seconds by so little is no part of the echo, and cannot acquit that relay.
// It is no proof of a second fault either, so it must not be overlooked when the relay is convicted.

// staggerSeconds is how far apart one fault may begin or end on two relays. The reads go on for just longer after an episode.
const staggerSeconds = 4

// heedStagger takes back a conviction or an acquittal that the timing of the trouble on the other relays does not bear out.
func (c *course) heedStagger(control Control, others []course) Control {
	controls := slices.DeleteFunc(slices.Clone(others), func(o course) bool { return !o.isControl() })
	each := func(holds func(course) bool) bool {
		return len(controls) > 0 && !slices.ContainsFunc(controls, func(o course) bool { return !holds(o) })
	}
	switch {
	case control == Confined && !c.failed() && slices.ContainsFunc(controls, c.faredLike):
		return Echoed
	case control == Confined && !c.sparedNobody() && each(c.mayHaveBegunWith):
		return Echoed // No relay was spared, so nothing shows that the trouble was this one's alone.
	case control == Widespread && c.risePercent() >= heavyPercent && each(c.beganLongApartFrom):
		return Echoed
	}
	return control
}

// faredLike reports whether another relay's trouble fell in about the same seconds, and is more than spills over from this one.
// It is if it was about as heavy, or if it singled out many people and took few whole rooms.
func (c *course) faredLike(o course) bool {
	began, ended := stat.Distance(c.onset, o.onset), stat.Distance(c.end, o.end)
	if max(began, ended) > staggerSeconds || min(began, ended) > edgeSeconds {
		return false
	}
	asHeavy := c.sparedNeighbours() && o.sparedNeighbours() && !o.failed() && o.risePercent() >= heavyPercent && 4*o.risePercent() >= 3*c.risePercent()
	return asHeavy || o.singled() >= 2*chanceUnits && o.singledPercent() >= 2*leastSingledPercent && 4*o.singled() > 3*o.rise()
}

// mayHaveBegunWith reports whether another relay had more than private trouble from about the same second on, and did not fail outright.
func (c *course) mayHaveBegunWith(o course) bool {
	hit := c.sparedNeighbours() && o.sparedNeighbours() && o.risePercent() >= heavyPercent || o.singledOut() && 2*o.singled() > o.rise()
	return hit && !o.failed() && stat.Distance(c.onset, o.onset) <= staggerSeconds
}

// beganLongApartFrom reports whether another relay failed many of its people from a second that no stagger explains.
func (c *course) beganLongApartFrom(o course) bool {
	return o.risePercent() >= heavyPercent && !o.failed() && stat.Distance(c.onset, o.onset) > staggerSeconds
}

// sparedNeighbours reports whether it singled out more people than reports that straddle a second give.
// If it took only whole rooms, heavy trouble elsewhere is no sign of a provider.
func (c *course) sparedNeighbours() bool { return fringeShare*c.singled() >= c.rise() }
