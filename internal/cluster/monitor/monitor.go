// Package monitor watches all shards from one node, the leader of shard 0. It lets the relays' watermarks
// move, judges incidents where the shards have noted trouble, and has their events delivered.
//
// All that must outlast it is in the shards' logs, and two at once only repeat work, so it needs no election of its own.
package monitor

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/votes"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/lib/cpubudget"
	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/internal/query"
)

const (
	roundEvery = 2 * time.Second
	// stepWait bounds each of a round's steps: the pulse, the wait for judgements, and the review.
	stepWait = time.Second
	// Between regions, a pulse and a review each take up to stepTrips long round trips besides.
	stepTrips = 2
	// slowPulse is many times what one takes while the nodes have time to spare.
	slowPulse = stepWait / 2
	// idleEvery is how often a node looks whether it is its turn.
	idleEvery = 200 * time.Millisecond
	// leaseMs lets the relays' watermarks run on through a missed round and a change of monitor.
	leaseMs = 9500
	// pulseSeconds are counted in each round.
	pulseSeconds = 4
	// startAfter a relay or a case was first seen, it may start a relay's watermark. Till then, past rooms may still be arriving.
	startAfter = 10 * time.Second
)

// Cluster is the way to the shards.
type Cluster interface {
	Pulse(ctx context.Context, q *shard.PulseQuestion) []*shard.Pulse
	Review(ctx context.Context, id uint32, review *command.Review) error
	ShardOfIncidents(ctx context.Context, subject incident.Subject) (uint32, error)
}

// Regions is a cluster whose nodes may be far apart.
type Regions interface {
	// Distance is the round trip to the farthest node, which is 0 within one site.
	Distance() time.Duration
	// AsOfNow returns a context whose reads share one such round trip.
	AsOfNow(ctx context.Context) context.Context
}

// Judge works out a case's incidents. Unless it may close, it starts no relay's watermark.
type Judge func(ctx context.Context, c incident.Case, mayClose bool) (query.Judgement, error)

// Config is what a monitor is made of.
type Config struct {
	Cluster Cluster
	Judge   Judge
	// Estimate, if set, is a cheaper Judge for a case that stays provisional. See query.Service.EstimateCase.
	Estimate Judge
	// Stored, if set, returns the incidents that a case's shard has. An earlier monitor may have found them, or this one long ago.
	Stored func(ctx context.Context, c incident.Case) ([]incident.Incident, error)
	// Regions, if set, lets the monitor allow for distance.
	Regions Regions
	// VotesOf, if set, returns the evidence on relays that a shard's erased lane was part of.
	VotesOf func(ctx context.Context, shard uint32, note votes.Change) ([]incident.Change, error)
	// Deliver, if set, makes one attempt to tell a webhook of an event. Audience says of which.
	// It asks current just before it sends, and fails if that is false.
	Deliver  func(ctx context.Context, e *incident.Event, current func() bool) error
	Audience incident.Audience
	// OnDuty reports whether this node is the one to watch.
	OnDuty func() bool
	// Overloaded, if set, reports whether clients are being told to wait.
	Overloaded func() bool
	Now        func() time.Time
}

// monitor is one turn of duty. Only its rounds use its fields.
type monitor struct {
	Config
	running sync.WaitGroup
	cases   *docket
	events  *courier
	changes *herald
	series  *series
	// travel is what distance adds to each step of this round.
	travel time.Duration
	// heard has each shard's time when it last answered, or 0.
	heard []int64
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
		if config.OnDuty() {
			watch(ctx, config)
		}
	}
}

func watch(ctx context.Context, config Config) {
	m := &monitor{Config: config, series: newSeries()}
	m.cases, m.events, m.changes = newDocket(m), newCourier(m), newHerald(m)
	defer m.series.close()
	defer m.running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for ctx.Err() == nil && config.OnDuty() {
		next := time.Now().Add(roundEvery)
		m.round(ctx)
		sleep.For(ctx, time.Until(next))
	}
}

func (m *monitor) round(ctx context.Context) {
	seconds := query.RecentSeconds(m.Now(), pulseSeconds)
	m.allowForDistance()
	asking, cancel := context.WithTimeout(ctx, stepWait+m.travel)
	began := time.Now()
	pulses := m.Cluster.Pulse(asking, &shard.PulseQuestion{Seconds: seconds, Work: true, Packed: true, Resting: m.events.resting()})
	cancel()
	m.cases.strained = time.Since(began) > slowPulse+m.travel
	m.cases.allAnswer = !slices.Contains(pulses, nil)
	m.cases.overloaded = m.Overloaded != nil && m.Overloaded() || cpubudget.ReportsAreBehind()
	relays := shard.SumRelays(pulses)

	reviews, start := make([]command.Review, len(pulses)), m.toStart(relays, len(pulses))
	m.events.step(ctx, began, pulses, reviews)
	m.cases.step(ctx, pulses, failing(relays, seconds), reviews)
	m.changes.step(ctx, pulses, reviews)
	m.series.show(relays, m.cases.openRelays())

	telling, cancel := context.WithTimeout(ctx, stepWait+m.travel)
	defer cancel()
	lease, failed := m.leaseAfter(pulses), make([]bool, len(pulses))
	var told sync.WaitGroup
	for id := range reviews {
		review := &reviews[id]
		review.Lease, review.Start = lease, start
		if m.Deliver != nil {
			review.Audience = m.Audience
		}
		told.Go(func() { failed[id] = pulses[id] == nil || m.Cluster.Review(telling, uint32(id), review) != nil })
	}
	told.Wait()
	m.cases.stored(reviews, failed)
	m.changes.told(failed)
	if !slices.Contains(failed, true) {
		for _, name := range start {
			m.inUse[name].started = len(pulses)
		}
	}
}

// allowForDistance widens the limits that were set for one site, or else distance would be taken for strain and cases would queue up.
func (m *monitor) allowForDistance() {
	if m.Regions == nil {
		return
	}
	distance := m.Regions.Distance()
	m.travel = stepTrips * distance
	m.cases.early.allowFor(distance)
	m.cases.overdue.allowFor(distance)
	m.cases.costly.allowFor(distance)
}

// inOneTrip returns a context in which reads that follow one another share a long round trip, if they need one.
func (m *monitor) inOneTrip(ctx context.Context) context.Context {
	if m.travel == 0 {
		return ctx
	}
	return m.Regions.AsOfNow(ctx)
}

// leaseAfter returns how far the relays' watermarks may go, or 0 while some shard has never answered.
// It goes by the shard that was heard longest ago. Of a hundred shards one may miss every round, and only one that stays silent must stop them.
func (m *monitor) leaseAfter(pulses []*shard.Pulse) int64 {
	for id, p := range pulses {
		if id == len(m.heard) {
			m.heard = append(m.heard, 0)
		}
		if p != nil {
			m.heard[id] = p.Now
		}
	}
	if len(pulses) == 0 || slices.Contains(m.heard, 0) {
		return 0
	}
	return slices.Min(m.heard) - watermark.Lag + leaseMs
}

// failing returns the cases of the relays that look as if they have just failed.
func failing(relays map[string][]relayvote.Result, seconds relayvote.Seconds) (cases []incident.Case) {
	for name, results := range relays {
		i := slices.IndexFunc(results, func(r relayvote.Result) bool { return r.Standing() == relayvote.Failed })
		if i < 0 {
			continue
		}
		for slice, last := incident.SlicesNear(seconds.First+int64(i), seconds.First+int64(i)); slice <= last; slice++ {
			cases = append(cases, incident.Case{Subject: incident.Subject{Relay: name}, Slice: slice})
		}
	}
	return cases
}

// toStart returns the relays that have been in use for a while, and that some shard may not have started.
// Starting them here spares the first ticket on each a write to every shard.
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
		m.inUse[name] = used
		if used.started < shards && time.Since(used.since) >= startAfter {
			start = append(start, name)
		}
	}
	return start
}
