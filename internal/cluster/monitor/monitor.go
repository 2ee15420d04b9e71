// Package monitor watches all shards from one node: the leader of shard 0.
//
// It keeps nothing that matters in memory, and two at once do no harm, so it needs no election of its own.
package monitor

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lib/sleep"
)

const (
	roundEvery = 2 * time.Second
	// idleEvery is how often a node looks whether it is its turn.
	idleEvery = 200 * time.Millisecond
	// leaseMs lets the relays' watermarks run on through a missed round and a change of monitor.
	leaseMs = 8000
	// pulseSeconds are counted in each round. The last lies pulseLag behind the clock, when most reports on it have come.
	pulseSeconds, pulseLag = 6, 2
	// startAfter a relay was first seen in use, its watermark is started, so that no ticket has to wait for that.
	startAfter = 10 * time.Second
)

// Cluster is the way to the shards.
type Cluster interface {
	Pulse(ctx context.Context, q *shard.PulseQuestion) []*shard.Pulse
	Review(ctx context.Context, id uint32, review *command.Review) error
}

// Config is what a monitor is made of.
type Config struct {
	Cluster Cluster
	// OnDuty reports whether this node is the one to watch.
	OnDuty func() bool
	Now    func() time.Time
}

// monitor is one turn of duty.
type monitor struct {
	Config
	// inUse has the relays that several rooms are using.
	inUse map[string]*usedRelay
}

type usedRelay struct {
	since time.Time
	// started is how many shards there were when all had started its watermark.
	started int
}

// Run watches whenever it is this node's turn, until ctx ends.
func Run(ctx context.Context, config Config) {
	for sleep.For(ctx, idleEvery) {
		if !config.OnDuty() {
			continue
		}
		m := &monitor{Config: config}
		for ctx.Err() == nil && config.OnDuty() {
			next := time.Now().Add(roundEvery)
			m.round(ctx)
			sleep.For(ctx, time.Until(next))
		}
	}
}

func (m *monitor) round(ctx context.Context) {
	last := m.Now().Unix() - pulseLag
	seconds := relayvote.Seconds{First: last - pulseSeconds, Next: last}
	asking, cancel := context.WithTimeout(ctx, roundEvery/2)
	pulses := m.Cluster.Pulse(asking, &shard.PulseQuestion{Seconds: seconds})
	cancel()
	start := m.toStart(sumRelays(pulses), len(pulses))

	telling, cancel := context.WithTimeout(ctx, roundEvery/2)
	defer cancel()
	review, failed := &command.Review{Lease: leaseOf(pulses), Start: start}, make([]bool, len(pulses))
	var told sync.WaitGroup
	for id := range pulses {
		told.Go(func() { failed[id] = pulses[id] == nil || m.Cluster.Review(telling, uint32(id), review) != nil })
	}
	if told.Wait(); !slices.Contains(failed, true) {
		for _, name := range start {
			m.inUse[name].started = len(pulses)
		}
	}
}

// leaseOf returns how far the relays' watermarks may go, or 0 if a shard did not answer.
func leaseOf(pulses []*shard.Pulse) int64 {
	if len(pulses) == 0 || slices.Contains(pulses, nil) {
		return 0
	}
	return slices.MinFunc(pulses, func(a, b *shard.Pulse) int { return int(a.Now - b.Now) }).Now + leaseMs
}

func sumRelays(pulses []*shard.Pulse) map[string][]relayvote.Result {
	sums := map[string][]relayvote.Result{}
	for _, p := range pulses {
		if p == nil {
			continue
		}
		for name, results := range p.Relays {
			if sums[name] == nil {
				sums[name] = make([]relayvote.Result, len(results))
			}
			for i, r := range results {
				sums[name][i].Add(r)
			}
		}
	}
	return sums
}

// toStart returns the relays that have been in use for a while, and that some shard may not have started.
func (m *monitor) toStart(relays map[string][]relayvote.Result, shards int) (start []string) {
	before := m.inUse
	m.inUse = map[string]*usedRelay{}
	for name, results := range relays {
		if !slices.ContainsFunc(results, func(r relayvote.Result) bool { return r.Rooms > 1 }) {
			continue
		}
		used := before[name]
		if used == nil {
			used = &usedRelay{since: time.Now()}
		}
		if m.inUse[name] = used; used.started < shards && time.Since(used.since) >= startAfter {
			start = append(start, name)
		}
	}
	return start
}
