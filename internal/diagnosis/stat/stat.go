// Package stat is the integer arithmetic of the rules. It has no floating point, so every machine gets the same verdict.
package stat

import (
	"cmp"
	"slices"
)

// Median is 0 for no values.
func Median(values []int64) int64 {
	if len(values) == 0 {
		return 0
	}
	if len(values) == 9 {
		return medianOfNine((*[9]int64)(values))
	}
	const few = 16
	if len(values) > few {
		return slices.Sorted(slices.Values(values))[len(values)/2]
	}
	// A baseline is taken for each report, so this sorts by insertion with no branch that noisy values could mislead.
	var sorted [few]int64
	for n, value := range values {
		for i := range n {
			sorted[i], value = min(sorted[i], value), max(sorted[i], value)
		}
		sorted[n] = value
	}
	return sorted[len(values)/2]
}

// medianOfNine is for a full baseline. Of three sorted rows, it is among the greatest low, the middle middle and the least high.
func medianOfNine(v *[9]int64) int64 {
	low := max(min(v[0], v[1], v[2]), min(v[3], v[4], v[5]), min(v[6], v[7], v[8]))
	high := min(max(v[0], v[1], v[2]), max(v[3], v[4], v[5]), max(v[6], v[7], v[8]))
	return middle(low, middle(middle(v[0], v[1], v[2]), middle(v[3], v[4], v[5]), middle(v[6], v[7], v[8])), high)
}

func middle(a, b, c int64) int64 { return max(min(a, b), min(max(a, b), c)) }

func Percent[T int | int64](part, whole T) T { return part * 100 / max(1, whole) }

func Distance(a, b int64) int64 { return max(a-b, b-a) }

// SortByWeight puts the heaviest first, and keeps the order of equals.
func SortByWeight[T comparable](items []T, weigh func(T) int64) {
	weights := make(map[T]int64, len(items))
	for _, item := range items {
		weights[item] = weigh(item)
	}
	slices.SortStableFunc(items, func(a, b T) int { return cmp.Compare(weights[b], weights[a]) })
}
