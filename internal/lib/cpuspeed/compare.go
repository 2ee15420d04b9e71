package cpuspeed

import "slices"

// A process is slow when even its best speed is under slowBelow of the usual, and well when its median is over wellAbove of it.
const slowBelow, wellAbove = 0.8, 0.9

// deepestDiscount makes 0.4 of the others' speed slow on any machine. Nodes on a crowded one have differed by a factor of 1.3.
const deepestDiscount = 0.5

// Usual is what a process is compared with, given the median speeds of its kind. One that is not known counts as 0.
//
// It starts from the speed that two thirds of them reach, so that nobody is slow where more than a third are, or are down.
// On a crowded machine speeds scatter. So it is discounted: the worse that all fare, the further behind one must be.
func Usual(medians []float64) float64 {
	if len(medians) == 0 {
		return 0
	}
	reached := slices.Sorted(slices.Values(medians))[len(medians)/3]
	return reached * max(reached, deepestDiscount)
}

// Slow reports whether the process has been far under the usual speed in every sample.
func (s Speed) Slow(usual float64) bool { return s.Best > 0 && s.Best < slowBelow*usual }

// Well reports whether it has been near the usual speed. A process may be neither slow nor well.
func (s Speed) Well(usual float64) bool { return s.Median > wellAbove*usual }

// Unhindered reports whether it has had nearly all that it wanted. That says more than Well, which on a crowded machine may be chance.
func (s Speed) Unhindered() bool { return s.Well(1) }
