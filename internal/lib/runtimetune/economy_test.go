package runtimetune

import "testing"

func TestOneThreadComesSlowlyAndGoesAtOnce(t *testing.T) {
	var c calmness
	for i, second := range []struct {
		share float64
		one   bool
	}{
		{0.1, false}, {0.4, false}, {0.1, false}, {0.1, false}, {0.1, false}, {0.1, false}, {0.1, true},
		{0.4, true}, {0.6, false}, {0.1, false},
	} {
		if one := c.note(second.share, 0); one != second.one {
			t.Errorf("second %d: one thread is %v", i, one)
		}
	}
}

func TestAProcessThatWaitsForItsCoreIsNotCalm(t *testing.T) {
	c := calmness(calmSeconds)
	if !c.note(0.2, lateBy/10) || c.note(0.2, lateBy) {
		t.Error("only a late second should bring the threads back")
	}
}
