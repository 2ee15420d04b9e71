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
