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
		if one := c.note(second.share); one != second.one {
			t.Errorf("second %d: one thread is %v", i, one)
		}
	}
}
