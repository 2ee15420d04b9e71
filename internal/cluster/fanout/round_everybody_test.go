package fanout

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/bubble"
)

// The lanes work on all the rounds that they have in turn, and can answer 25 a second. Ten times as many come, for 4 s of simulated time.
func TestAFloodOfTicketsOnEverybodyIsAnsweredAsFastAsTheLanesCan(t *testing.T) {
	const lanes, perLane, tickets, apart = 40, time.Millisecond, 1000, 4 * time.Millisecond
	request := func(panel bool) *askRequest {
		q := &scan.Question{Late: &clock.Span{To: 60_000}, Windows: new(window.Query), Panel: panel}
		return &askRequest{Questions: []*scan.Question{q}, Room: command.Room{Lanes: lanes, Panel: []int{1}}}
	}
	bubble.Test(t, func(t *testing.T) {
		router, core := &Router{onEverybody: newEverybodyQueue()}, make(chan struct{}, 1)
		visitLanes := func(ctx context.Context) (*heard, error) {
			for range lanes {
				if ctx.Err() != nil {
					return nil, apierr.New(apierr.Overloaded, "out of time")
				}
				core <- struct{}{}
				time.Sleep(perLane)
				<-core
			}
			return new(heard), nil
		}
		var answered atomic.Int32
		var all sync.WaitGroup
		for range tickets {
			time.Sleep(apart)
			all.Go(func() {
				ctx, cancel := context.WithTimeout(OnDearRounds(t.Context(), func() {}), 1800*time.Millisecond)
				defer cancel()
				ticket, came := &room{router: router, id: "1"}, time.Now()
				_, err := ticket.paced(ctx, request(true), func() (*heard, error) { return new(heard), nil })
				if err != nil || time.Since(came) > 0 {
					t.Errorf("a round on the panel waited for %v: %v", time.Since(came), err)
				}
				for round := 0; round < 2 && err == nil; round++ {
					_, err = ticket.paced(ctx, request(false), func() (*heard, error) { return visitLanes(ctx) })
				}
				if err == nil {
					answered.Add(1)
				} else if !apierr.Is(err, apierr.Overloaded) {
					t.Errorf("a ticket is refused with %v", err)
				}
			})
		}
		all.Wait()
		if possible := int32(tickets * apart / (2 * lanes * perLane)); answered.Load() < possible*9/10 {
			t.Errorf("%d tickets of two rounds were answered, where the lanes had time for %d", answered.Load(), possible)
		}
	})
}
