package monitor

import (
	"context"
	"testing"
	"time"

	"example.com/freezeframe/internal/diagnosis/incident"
)

func TestAnOverloadHoldsBackOnlyCasesThatAreOver(t *testing.T) {
	const over, live = 10, 3
	for overloaded, want := range map[bool]int{false: over + live, true: live} {
		m, now := new(monitor), time.Now()
		d := newDocket(m)
		d.overloaded = overloaded
		for i := range over + live {
			if o := d.list(incident.Case{Slice: int64(i)}, now); i < live {
				o.isDue, o.weight = false, 1
			}
		}
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		if early := d.launch(ctx, now, nil); early != live || d.pending != want {
			t.Errorf("overloaded %v: %d judgements began, %d of them early", overloaded, d.pending, early)
		}
		m.running.Wait()
	}
}
