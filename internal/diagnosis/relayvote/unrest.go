package relayvote

import "slices"

// An echo is what one relay has beyond its usual trouble. A relay with a room or two is calm in most seconds, so all its trouble is
// beyond the usual, however often it has some. Many such relays thus seem to echo any fault. Only taken together do they show what is usual.

// unrest is the troubled share of the other relays' people. Each relay weighs the same, so that a large one's own fault adds little.
type unrest struct {
	// during is that of the seconds in which the accused relay had failed.
	during float64
	// usual and least are the median and the lowest of the earlier seconds in which it was calm.
	usual, least float64
}

// leastRestlessRelays are enough that one of them moves their mean but little.
const leastRestlessRelays = 10

// unrestOf measures the unrest, given the accused relay's series, the second before which its fault had not begun, and its episode.
// It is the zero value if there are too few relays or seconds to tell.
func unrestOf(own series, others []series, calmUntil, first, next int) (u unrest) {
	// A staggered fault, or one that comes in bouts, must not pass for what is usual.
	const quarter, half, leastCalm = 0.25, 0.5, 2*(staggerSeconds+edgeSeconds) + 1
	var calm, failed []float64
	for second := range own {
		share, relays := meanShareAt(others, second)
		switch here := own[second : second+1].mean().share(); {
		case relays < leastRestlessRelays:
		case second < calmUntil && here < quarter:
			calm = append(calm, share)
		case first <= second && second < next && here >= half:
			failed = append(failed, share)
		}
	}
	if len(calm) < leastCalm || len(failed) == 0 {
		return unrest{}
	}
	for _, share := range failed {
		u.during += share / float64(len(failed))
	}
	slices.Sort(calm)
	u.usual, u.least = calm[len(calm)/2], calm[0]
	return u
}

// meanShareAt returns the mean troubled share in one second, and how many relays have reports of it.
func meanShareAt(all []series, second int) (share float64, relays int) {
	for _, s := range all {
		if c := s[second]; c.Total() > 0 {
			share += float64(troubledUnits(c)) / float64(c.Total())
			relays++
		}
	}
	return share / float64(max(1, relays)), relays
}

// wasAsUsual reports whether the trouble elsewhere less than doubled, and rose by less than it swings anyway.
// The swing is measured downwards, where no earlier fault adds to it. Trouble that stands has none, and so hides no provider.
func (u unrest) wasAsUsual() bool {
	rise, swing := u.during-u.usual, 2*(u.usual-u.least)
	return rise < min(u.usual, swing)
}
