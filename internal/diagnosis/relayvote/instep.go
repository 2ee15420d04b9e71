package relayvote

import "example.com/freezeframe/internal/diagnosis/stat"

// A relay that fails a fifth of its people may lose no room's vote, and with few rooms their number is within chance.
// Their timing is not. Private trouble seldom begins and also ends with that of a stranger in another room.

const (
	// stepSeconds on either side of an episode's start, and after its end, are compared. Their median ignores one odd report.
	stepSeconds = 3
	// stepPercent of a room's people are more than begin and end their own trouble in any few seconds.
	stepPercent = 10
)

// inStep reports whether some of a room's people were troubled from an episode's first second to its last, and not beyond them.
// The episode is counts[first:next]. If it is cut, its end was not seen.
func inStep(counts []Counts, first, next int, cut bool) bool {
	median := func(from, to int, of func(Counts) int) int64 {
		var some []int64
		for i := max(0, from); i < min(to, len(counts)); i++ {
			if counts[i].Total() > 0 {
				some = append(some, int64(of(counts[i])))
			}
		}
		return stat.Median(some)
	}
	troubled := func(from, to int) int64 {
		return median(from, to, func(c Counts) int { return c.Total() - int(c[Fine]) })
	}
	// Reports straddle the first second, so it is passed over unless the episode is too short for that.
	opens := first
	if next-first > stepSeconds {
		opens++
	}
	began := troubled(opens, min(next, opens+stepSeconds)) - troubled(first-stepSeconds, first)
	if began <= 0 {
		return false
	}
	ended := min(troubled(first, next), troubled((first+next)/2, next-1))
	if !cut {
		ended -= troubled(next+edgeSeconds, next+edgeSeconds+stepSeconds)
	}
	return stat.Percent(min(began, ended), median(first, next, Counts.Total)) >= stepPercent
}
