package multiraft

import "testing"

func TestTrafficLengthensTimeoutsAtOnceUpToALimitAndIsSlowlyForgotten(t *testing.T) {
	var s strain
	for second, step := range []struct {
		bytes int64
		slack int
	}{{1 << 20, 0}, {12 << 20, 6}, {200 << 20, maxTrafficTicks}, {0, maxTrafficTicks - 1}, {12 << 20, maxTrafficTicks - 2}} {
		s.traffic.bytes.Add(step.bytes)
		for range sampleTicks {
			s.traffic.tick()
		}
		if got := s.slackTicks(); got != step.slack {
			t.Errorf("in second %d the slack is %d ticks, want %d", second, got, step.slack)
		}
	}
}
