package node

import (
	"context"
	"sync"
	"time"

	"example.com/freezeframe/internal/cluster/membership"
	"example.com/freezeframe/internal/cluster/multiraft"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/skew"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/lib/sleep"
)

// tickEvery is how often watermarks move.
const tickEvery = 250 * time.Millisecond

// firstCommand starts every new shard's log, so that it never applies anything as version 1.
var firstCommand = command.Encode(command.KindSettings, &command.Settings{ClusterVersion: placement.LatestClusterVersion})

// passSettingsOn tells a shard that this node leads what the map says, if it does not know yet.
func passSettingsOn(host *membership.Host, id uint32) {
	machine, _ := host.Machine(id)
	if version := host.Route().ClusterVersion(); machine != nil && machine.(*shard.Shard).ClusterVersion() < version {
		host.Submit(id, command.Encode(command.KindSettings, &command.Settings{ClusterVersion: version}), multiraft.Shared, func([]byte, error) {})
	}
}

// tick puts the time in the log of each shard that this node leads.
func tick(ctx context.Context, host *membership.Host, serving func(shard uint32) bool, config Config) {
	var inFlight sync.Map // a shard that is stuck gets no pile of ticks
	for {
		if !sleep.For(ctx, skew.UntilNext(tickEvery)) {
			return
		}
		now := host.Route().TrustedNow()
		for _, shard := range host.Leading() {
			if _, busy := inFlight.LoadOrStore(shard, true); busy {
				continue
			}
			passSettingsOn(host, shard)
			entry := command.Encode(command.KindTick, &watermark.Tick{
				Now: now, Serving: serving(shard),
				Lateness: config.Lateness.Milliseconds(), Retention: config.Retention.Milliseconds(),
			})
			// A lost tick is made up for by the next.
			host.Submit(shard, entry, multiraft.Shared, func([]byte, error) { inFlight.Delete(shard) })
		}
	}
}
