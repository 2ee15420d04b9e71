package cpuspeed

import (
	"math"
	"slices"
	"testing"
	"time"
)

func TestOnlyWhatOthersTakeLowersTheSpeed(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		sample
		want float64
	}{
		"idle":                                {sample{ran: s / 100, waited: s / 100, busy: s / 100, idle: 8 * s}, 1},
		"its own threads crowd its cores":     {sample{ran: 8 * s, waited: 8 * s, busy: 8 * s}, 1},
		"they do so in bursts":                {sample{ran: 2 * s, waited: 2 * s, busy: 2 * s, idle: 6 * s}, 1},
		"a neighbour that gives way":          {sample{ran: s, busy: 8 * s}, 1},
		"a neighbour takes half":              {sample{ran: 4 * s, waited: 6 * s, busy: 8 * s}, 0.5},
		"neighbours take nine tenths":         {sample{ran: s, waited: 20 * s, busy: 10 * s}, 0.1},
		"the host takes a third":              {sample{ran: 6 * s, busy: 6 * s, stolen: 3 * s}, 0.67},
		"the host is slow to wake idle cores": {sample{ran: s / 50, busy: s / 50, stolen: s / 50, idle: 8 * s}, 1},
		"the kernel counts nothing":           {sample{}, 1},
	} {
		c.elapsed = s
		if got := c.speed(); math.Abs(got-c.want) > 0.01 {
			t.Errorf("%s: the speed is %.2f, want %.2f", name, got, c.want)
		}
	}
}

func TestANapThatEndsLateCountsUnlessTheProcessWasAtWork(t *testing.T) {
	const cores = 8
	var stopped, busy sample
	stopped.addNap(20*nap, cores*2*nap, cores)
	busy.addNap(10*nap, cores*10*nap, cores)
	if stopped.speed() != 0.1 || busy.speed() != 1 {
		t.Errorf("a stopped process has a speed of %.2f, and a busy one of %.2f", stopped.speed(), busy.speed())
	}
}

func TestThreadsThatComeOrGoAreLeftOut(t *testing.T) {
	var s sample
	s.addKernels(counters{threads: map[int]thread{1: {5, 5}, 2: {90, 90}}}, counters{threads: map[int]thread{1: {6, 8}, 3: {70, 70}}})
	if s.ran != 1 || s.waited != 3 {
		t.Errorf("it ran for %d and waited for %d", s.ran, s.waited)
	}
}

func TestALoadThatAllShareMakesNobodySlowAsItComesOrGoes(t *testing.T) {
	calm, crowded := slices.Repeat([]float64{1}, samples+2), slices.Repeat([]float64{0.02}, samples+2)
	history := slices.Concat(calm, crowded, calm)
	for at := range len(history) - samples - 1 {
		// Processes take their samples at different times.
		early, late := summarize(history[at+2:at+2+samples]), summarize(history[at:at+samples])
		if early.Slow(Usual([]float64{late.Median})) || late.Slow(Usual([]float64{early.Median})) {
			t.Errorf("at sample %d, one of %+v and %+v is slow", at, early, late)
		}
	}
}
