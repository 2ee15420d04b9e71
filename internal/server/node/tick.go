package node

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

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

var pauses = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "freezeframe_allowance_pauses_total", Help: "Ticks of the shards that this node leads in which the lateness allowance of some sessions stood still, by reason: gateway_missing, overload or no_way_in.",
}, []string{"reason"})

func countPauses(wayIn bool, stands watermark.Stands) {
	for reason, holds := range map[string]bool{"no_way_in": !wayIn, "gateway_missing": len(stands.Absent) > 0, "overload": stands.Refusing} {
		if holds {
			pauses.WithLabelValues(reason).Inc()
		}
	}
}

var missing = promauto.NewGaugeVec(prometheus.GaugeOpts{
	Name: "freezeframe_gateway_missed_by_shards", Help: "The shards that this node leads which are waiting for a silent or shut gateway, by its label in freezeframe_gateway_info.",
}, []string{"gateway"})

// showMissed replaces the gauge's values without a moment in which a scrape would find it empty.
func showMissed(now, before map[string]int) {
	for gateway, shards := range now {
		missing.WithLabelValues(gateway).Set(float64(shards))
	}
	for gateway := range before {
		if now[gateway] == 0 {
			missing.DeleteLabelValues(gateway)
		}
	}
}

// tick puts the time, whether clients have a way in, and any change of the cluster's settings in the log of each shard that this node leads.
func tick(ctx context.Context, host *membership.Host, wayIn func() bool, doubt func() watermark.Doubts, config Config) {
	var inFlight sync.Map // a shard that is stuck gets no pile of ticks
	var missedBefore map[string]int
	for {
		if !sleep.For(ctx, skew.UntilNext(tickEvery)) {
			return
		}
		now := host.Route().TrustedNow()
		m, _ := host.Route().Map()
		serving, doubts, missed := wayIn(), doubt(), map[string]int{}
		for _, id := range host.Leading() {
			machine, _ := host.Machine(id)
			replica, open := machine.(*shard.Shard)
			if !open {
				continue
			}
			if _, busy := inFlight.LoadOrStore(id, true); busy {
				continue
			}
			if wanted, behind := settingsFor(replica, m); behind {
				host.Submit(id, command.Encode(command.KindSettings, &wanted), multiraft.Shared, func([]byte, error) {})
			}
			if told := replica.LogTime().Understood(doubts); told != replica.LogTime().Doubts() {
				host.Submit(id, command.Encode(command.KindDoubts, &told), multiraft.Shared, func([]byte, error) {})
			}
			stands := replica.LogTime().Stands()
			countPauses(serving, stands)
			for _, gateway := range stands.Absent {
				missed[watermark.GatewayLabel(gateway)]++
			}
			allowances := m.Settings.Or(placement.FirstSettings(config.settings(), keptUnder(replica)))
			t := watermark.Tick{Now: now, Serving: serving, Lateness: allowances.Lateness.Milliseconds(), Retention: watermark.KeepAll}
			// A lost tick is made up for by the next.
			host.Submit(id, command.Encode(command.KindTick, &t), multiraft.Shared, func([]byte, error) { inFlight.Delete(id) })
		}
		showMissed(missed, missedBefore)
		missedBefore = missed
	}
}
