package relayvote

import (
	"math"
	"slices"
)

// An echo is what one relay has beyond its usual trouble. A relay with a room or two is calm in most seconds, so all its trouble is
// beyond the usual, however often it has some. Many such relays thus seem to echo any fault. Only taken together do they show what is usual.

// unrest is the troubled share of the other relays' people. Each relay weighs the same, so that a large one's own fault adds little.
type unrest struct {
	// during is that of the seconds in which the accused relay had failed.
	during float64
	// high and least are the upper quartile and the lowest of the earlier seconds in which it was calm.
	high, least float64
	// witnesses is the number of rooms of equal weight whose mean is as steady as this one. It is 0 if nothing was measured.
	witnesses float64
}

const (
	// leastRestlessRelays are enough that one of them moves their mean but little.
	leastRestlessRelays = 10
	// leastEarlierSeconds are so many that a staggered fault does not pass for what is usual.
	leastEarlierSeconds = 2*(staggerSeconds+edgeSeconds) + 1
)

// unrestOf measures the unrest, given the accused relay's series, the second before which its fault had not begun, and its episode.
// It is the zero value if there are too few relays or seconds to tell.
func unrestOf(own series, others []series, calmUntil, first, next int) (u unrest) {
	// Only seconds in which the accused relay was calm count, or a fault that comes in bouts would pass for what is usual.
	const quarter, half = 0.25, 0.5
	var calm []float64
	var failed float64
	for second, all := range sharesIn(others, len(own)) {
		share, witnesses := all.troubled/all.relays, all.relays*all.relays/all.variance
		switch here := own[second : second+1].mean().share(); {
		case all.relays < leastRestlessRelays:
		case second < calmUntil && here < quarter:
			calm = append(calm, share)
		case first <= second && second < next && here >= half:
			u.during, u.witnesses, failed = u.during+share, u.witnesses+witnesses, failed+1
		}
	}
	if len(calm) < leastEarlierSeconds || failed == 0 {
		return unrest{}
	}
	slices.Sort(calm)
	return unrest{during: u.during / failed, high: calm[3*len(calm)/4], least: calm[0], witnesses: u.witnesses / failed}
}

// shareSums is over the relays that have reports of one second: their number, their troubled shares, and how much those vary by chance.
type shareSums struct{ relays, troubled, variance float64 }

func sharesIn(all []series, seconds int) []shareSums {
	sums := make([]shareSums, seconds)
	for _, s := range all {
		for second := range sums {
			if c, sum := &s[second], &sums[second]; c.Total() > 0 {
				units := float64(c.Total())
				sum.relays, sum.troubled, sum.variance = sum.relays+1, sum.troubled+float64(troubledUnits(*c))/units, sum.variance+shareUnits/units
			}
		}
	}
	return sums
}

// rise is the share of the other relays' people who were in trouble beyond those who often are.
func (u unrest) rise() float64 { return u.during - u.high }

// wasAsUsual reports whether the trouble elsewhere rose by no more than chance gives among so many rooms. Half a minute is too short
// to show how far it can swing, so that is worked out from how much of it comes and goes. Trouble that stands hides no provider.
func (u unrest) wasAsUsual() bool {
	// Rooms are on several relays and fail in clumps, so four deviations are passed about once in 20,000 faults.
	const deviations = 4
	return u.witnesses > 0 && u.rise() < deviations*math.Sqrt((u.high-u.least)/u.witnesses)
}

// boutsMayHaveMet reports whether a short episode cost the accused relay no more than its own unrest gives, while bad lines are about on the others too.
// Where many people have those, a few bouts in different rooms often begin and end together. No other relay echoes such a coincidence,
// so the chances would convict. A relay that flaps is restless as well, but what spills over from it singles few people out, and takes far fewer rooms.
func boutsMayHaveMet(own series, others []series, first, next int) bool {
	const restlessShare, mostByChance, othersOneIn = 0.03, 0.6, 4
	earlier, during := own.sorted(0, first-edgeSeconds), own.during(first, next)
	if len(earlier) < leastEarlierSeconds || next-first > LongestBoutSeconds || during.share() >= mostByChance {
		return false
	}
	shareAt := func(rank int) float64 { return earlier[rank : rank+1].mean().share() }
	here := unrest{during: during.share(), high: shareAt(3 * len(earlier) / 4), least: shareAt(0), witnesses: during.rooms}
	if shareAt(len(earlier)/2) < restlessShare || !here.wasAsUsual() {
		return false
	}
	elsewhere := make(series, len(own))
	for _, other := range others {
		AddCounts(elsewhere, other)
	}
	before, there := earlier.mean().perRoom(), elsewhere.mean().perRoom()
	keptLosingSenders := 2*before.whole >= before.singled && before.whole > othersOneIn*there.whole
	return othersOneIn*there.singled > before.singled && !keptLosingSenders
}
