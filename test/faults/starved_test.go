package main

import (
	"testing"
	"time"
)

func TestOnlyAStarvedMachineIsCalledSo(t *testing.T) {
	for name, c := range map[string]struct {
		late    time.Duration
		times   int
		starved bool
	}{
		"a scheduler's usual delays": {5 * time.Millisecond, 10_000, false},
		"a few hiccups":              {100 * time.Millisecond, 5, false},
		"many":                       {100 * time.Millisecond, 50, true},
		"one stall":                  {time.Second, 1, true},
	} {
		w := waits{run: 100 * time.Second}
		for range c.times {
			w.add(nap + c.late)
		}
		if said := w.warning(); (said != "") != c.starved {
			t.Errorf("%s: got %q", name, said)
		}
	}
}
