package outbox

import "testing"

func TestALongWaitKeepsAClientOnlyFromTheServerThatAskedForIt(t *testing.T) {
	const hour = 3_600_000
	r := Rota{freeAt: make([]int64, 3)}
	for i, step := range []struct {
		retryAfter, now int64
		turn            int
		wait            int64
	}{
		{hour, 0, 1, longestBackoff}, {0, 5000, 2, 0}, {2000, 6000, 1, 2000},
		{60_000, 10_000, 2, longestBackoff}, {hour, 20_000, 1, 50_000},
		{0, longestRetryAfter, 0, 0},
	} {
		if wait := r.Leave(step.retryAfter, step.now); wait != step.wait || r.Turn() != step.turn {
			t.Fatalf("after step %d it waits %d ms for server %d", i, wait, r.Turn())
		}
	}
}
