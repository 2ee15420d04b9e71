package multiraft

import "testing"

func TestEachHandBackWaitsLonger(t *testing.T) {
	var w wariness
	now := 0
	for _, factor := range []int{1, 2, 4, 8, 16, 16} {
		wait := w.steadyFor(now)
		if wait != factor*steadyTicks {
			t.Fatalf("at tick %d the wait is %d, want %d", now, wait, factor*steadyTicks)
		}
		now += wait
		w.note(now)
	}
	if wait := w.steadyFor(now + forgiveTicks + 1); wait != steadyTicks {
		t.Errorf("after a quiet minute the wait is %d", wait)
	}
}
