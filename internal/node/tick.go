package node

import (
	"context"
	"sync"
	"time"

	"example.com/freezeframe/internal/cluster/command"
	"example.com/freezeframe/internal/cluster/replica"
	"example.com/freezeframe/internal/core/watermark"
)

const (
	// tickEvery is how often watermarks move.
	tickEvery = 250 * time.Millisecond
	// tickWithin gives up on a tick that a lost majority holds. The gap then counts as an outage.
	tickWithin = 2 * time.Second
)

// tick puts the time in the log of each shard that this node leads.
func tick(ctx context.Context, host *replica.Host, serving func(shard uint32) bool, config Config) {
	var proposing sync.WaitGroup
	defer proposing.Wait()
	var inFlight sync.Map // a shard that is stuck gets no pile of ticks
	ticker := time.NewTicker(tickEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		now := host.Route().TrustedNow()
		for _, shard := range host.Leading() {
			if _, busy := inFlight.LoadOrStore(shard, true); busy {
				continue
			}
			entry := command.Encode(command.KindTick, &watermark.Tick{
				Now: now, Serving: serving(shard),
				Lateness: config.Lateness.Milliseconds(), Retention: config.Retention.Milliseconds(),
			})
			proposing.Go(func() {
				defer inFlight.Delete(shard)
				ctx, cancel := context.WithTimeout(ctx, tickWithin)
				defer cancel()
				_, _ = host.Propose(ctx, shard, entry) // a lost tick is made up for by the next
			})
		}
	}
}
