// Package load is the benchmark: it drives the standard mix at a cluster, asks tickets meanwhile,
// and then checks the answers and that every acknowledged report is there once.
//
// This package conducts one machine's part of a run. Package plan says who does what,
// package crowd plays the participants in worker processes, and package tally counts.
package load

import (
	"context"
	"fmt"
	"io"
	"runtime/debug"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/tools/load/balancer"
	"example.com/freezeframe/internal/tools/load/crowd"
	"example.com/freezeframe/internal/tools/load/plan"
	"example.com/freezeframe/internal/tools/load/tally"
	"example.com/freezeframe/internal/tools/sim/mix"
	"example.com/freezeframe/internal/tools/sim/world"
	"example.com/freezeframe/report"
)

const stormGCPercent = 400

// Options say how a part is run on this machine.
type Options struct {
	// Worker is the command that runs Work.
	Worker []string
	// Progress hears of each stage.
	Progress io.Writer
	// KeepWrong, if set, is the directory in which wrongly answered tickets are kept.
	KeepWrong string
	// Profiles, if set, is the directory to which the nodes' CPU profiles of the measured time are written.
	Profiles string
	// OneTry has a caller put each call to one node, and bear its wait or refusal. Otherwise it hedges: it soon tries another.
	OneTry bool
	// CheckTime bounds the checks after the run.
	CheckTime time.Duration
	// Unchecked, if set, is given the run's figures before the checks begin.
	Unchecked func(*tally.Result)
	// away is the time for which a process of the cluster is killed or paused, if one is.
	away world.Span
}

// conductor runs everything of a part but its participants.
type conductor struct {
	Options
	plan  *plan.Plan
	rooms *mix.Mix
	nodes *balancer.Nodes
	// config is that of a client of all the nodes.
	config apiclient.Config
	// unanswered has a place for each ticket that is on its way.
	unanswered *semaphore.Weighted
	// finalBy is until when the checks wait for verdicts to turn final.
	finalBy time.Time

	mu      sync.Mutex
	result  *tally.Result
	asked   []*ticket
	storm   []*stormTicket
	wrong   []*wrongTicket
	workers []io.Writer
	delayed []crowd.Delayed
}

// Run runs one part of a benchmark against the plan's target, and ends by itself.
// What the cluster does wrong is in the result, and is not an error.
func Run(ctx context.Context, p *plan.Plan, options Options) (*tally.Result, error) {
	if err := p.Validate(); err != nil {
		return nil, err
	}
	if time.Now().After(p.Measured()) {
		return nil, fmt.Errorf("the measured time began at %s, which has passed", p.Measured().Format(time.TimeOnly))
	}
	rooms, err := p.Mix()
	if err != nil {
		return nil, err
	}
	config, err := p.Target.ClientConfig()
	if err != nil {
		return nil, err
	}
	c := &conductor{Options: options, plan: p, rooms: rooms, config: config, nodes: balancer.NewNodes(config), unanswered: semaphore.NewWeighted(mostUnanswered), result: tally.New(p.Load)}
	defer c.nodes.Close()
	if err := c.reach(ctx); err != nil {
		return nil, err
	}
	c.result.Parts = []int{p.Part}
	c.result.Setting = fmt.Sprintf("%d nodes, %d edges, TLS %t", len(p.Target.Nodes), len(p.Target.Edges), p.Target.UsesTLS())
	if c.OneTry {
		c.result.Setting += "; callers do not hedge"
	}
	if err := c.run(ctx); err != nil {
		return nil, err
	}
	return c.result, nil
}

// reach finds a wrong address, certificate or key before the run, and not after it.
func (c *conductor) reach(ctx context.Context) error {
	if c.plan.AckOnly {
		return nil
	}
	_, err := c.nodes.Client().Register(ctx, c.plan.Prefix()+"-probe", []report.Session{{ID: "s-1", Participant: "u-1", JoinedAt: c.plan.Start - 60_000, LeftAt: c.plan.Start - 60_000}})
	if err != nil {
		return fmt.Errorf("the cluster takes no registration: %w", err)
	}
	return nil
}

func (c *conductor) run(ctx context.Context) error {
	p := c.plan
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer cancel()
	c.say("%d workers; ramp from %s, measuring from %s to %s", p.Workers(),
		time.UnixMilli(p.Start).Format(time.TimeOnly), p.Measured().Format(time.TimeOnly), p.End().Format(time.TimeOnly))
	watching.Go(func() { c.nodes.Watch(ctx, balancer.CheckEvery, c.announce) })
	// A storm makes much garbage beside a small heap, and each collection would take cores from the servers.
	usualGC := debug.SetGCPercent(stormGCPercent)
	var beside sync.WaitGroup
	beside.Go(func() {
		own := tally.MeterSelf(ctx, &p.Load)
		c.count(func() { _ = c.result.Merge(own) }) // of the same load, so it cannot fail
	})
	if p.Part == 0 {
		beside.Go(func() { c.meterServers(ctx) })
	}
	if c.Profiles != "" {
		beside.Go(func() { c.profileNodes(ctx) })
	}
	if p.Storm {
		beside.Go(func() { c.askStorm(ctx) })
	} else if !p.AckOnly {
		beside.Go(func() { c.openLoop(ctx, p.TicketsPerMinute, c.askTicket) })
		beside.Go(func() { c.openLoop(ctx, p.TimelinesPerMinute, c.askTimeline) })
		beside.Go(func() { c.openLoop(ctx, finalityProbesPerMinute, c.probeFinality) })
		beside.Go(func() { c.probeFaults(ctx) })
	}
	samples, err := c.runWorkers(ctx)
	if err != nil {
		cancel()
	}
	beside.Wait()
	debug.SetGCPercent(usualGC)
	if err == nil && !p.AckOnly {
		c.gradeAll()
		c.showUnchecked()
		c.say("checking, for %v at most", c.CheckTime)
		c.check(ctx, samples)
		c.countTickets(c.result)
	}
	if err != nil {
		return err
	}
	return ctx.Err()
}

// showUnchecked hands out the figures so far, so that checks which are cut short cannot lose them. They do not pass for a checked run's.
func (c *conductor) showUnchecked() {
	if c.Unchecked == nil {
		return
	}
	early := tally.New(c.plan.Load)
	c.count(func() { _ = early.Merge(c.result) }) // of the same load, so it cannot fail
	c.countTickets(early)
	early.Checks.Undone++
	early.Complain("these figures were taken before the checks")
	c.Unchecked(early)
}

// countTickets adds the graded tickets to a result.
func (c *conductor) countTickets(to *tally.Result) {
	c.countStorm(to)
	to.Premature = countPremature(c.asked, c.delayed)
	for _, t := range c.asked {
		to.Ticket(t.due, t.wait, t.outcome)
	}
}

// openLoop makes this part's share of the calls, each at its own time in the measured time, however slow the others are.
// A call is begun a little early, so that it can prepare and then wait until it is due.
func (c *conductor) openLoop(ctx context.Context, perMinute int, call func(ctx context.Context, n int64, due time.Time)) {
	const early = 50 * time.Millisecond
	var calls sync.WaitGroup
	for n := int64(c.plan.Part); perMinute > 0; n += int64(c.plan.Parts) {
		due := c.plan.Measured().Add(time.Duration(n) * time.Minute / time.Duration(perMinute))
		if !due.Before(c.plan.End()) || !tally.Sleep(ctx, due.Add(-early)) {
			break
		}
		calls.Go(func() { call(ctx, n, due) })
	}
	calls.Wait()
}

func (c *conductor) count(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
}

func (c *conductor) complain(format string, args ...any) {
	c.count(func() { c.result.Complain(format, args...) })
}

func (o *Options) say(format string, args ...any) {
	fmt.Fprintf(o.Progress, "%s %s\n", time.Now().Format(time.TimeOnly), fmt.Sprintf(format, args...))
}
