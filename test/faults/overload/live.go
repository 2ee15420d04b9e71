package overload

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	counted "example.com/freezeframe/internal/tools/load/tally"
)

// The live scenarios have clients that report by the clock, and keep what is not acknowledged. The benchmark plays them,
// and checks every answer: that each report is saved once, and that verdicts are those of diagnose.

// The terms of their promise.
const (
	// nearBest is the share of its best sustained rate that an overloaded cluster must still save.
	nearBest    = 0.9
	ticketsP99  = time.Second
	recoverIn   = 10.0 // seconds
	maxResent   = 0.1  // duplicates for each new report; the mix itself sends 2% twice
	minBorrowed = 0.65 // of the reports sealed: all that two followers of three copies can
)

// Times, in seconds.
const (
	sustainedFor = 10.0
	overloadFor  = 60.0
	cutFor       = 45.0
)

var liveScenarios = map[string]func(*trial, context.Context) error{"triple": (*trial).triple, "quarter": (*trial).quarter, "cut": (*trial).cut}

// audience is one run of the benchmark. Its times are seconds from the meter's start, and all but its ramp is measured.
type audience struct {
	participants, pack, tickets int
	from, ramp, to              float64
	url                         string // for its reports, or empty for the nodes
	flags                       []string

	result *counted.Result
}

func (t *trial) play(ctx context.Context, m *meter, c *audience) error {
	const slice = 5
	out := filepath.Join(t.cluster.Dir, fmt.Sprint("bench-", m.start.Unix(), "-", c.from))
	var nodes []string
	for _, node := range t.cluster.Nodes {
		nodes = append(nodes, node.URL)
	}
	flags := append([]string{
		"bench", "--out", out + ".json", "--keys", filepath.Join(t.cluster.Dir, "keys.json"), "--node-url", strings.Join(nodes, ","),
		"--start", strconv.FormatInt(m.start.Unix()+int64(c.from), 10), "--warmup=0s", "--drain=5m", "--timelines=0", "--check-reports=1000000",
		fmt.Sprint("--participants=", c.participants), fmt.Sprint("--keynote=", min(c.participants/10, 5000)), fmt.Sprint("--pack=", c.pack), fmt.Sprint("--tickets=", c.tickets),
		fmt.Sprint("--ramp=", c.ramp, "s"), fmt.Sprint("--duration=", int(c.to-c.from-c.ramp)/slice*slice, "s"),
	}, c.flags...)
	if c.url != "" {
		flags = append(flags, "--edge-url", c.url)
	}
	m.sleepUntil(c.from - 3)
	text, failed := exec.CommandContext(ctx, t.cluster.Binary, flags...).CombinedOutput()
	err := os.WriteFile(out+".txt", text, 0o600)
	if err == nil {
		c.result, err = counted.ReadFiles([]string{out + ".json"})
	}
	if err != nil {
		return errors.Join(failed, err)
	}
	r := c.result
	fmt.Fprintf(t.out, "  %d participants: %d of %d reports acknowledged; %d digests compared, and %d exported reports\n", c.participants, r.Reports.Acked, r.Reports.Offered, r.Checks.Digests, r.Checks.Exported)
	t.require(failed == nil, "the benchmark found that %v: see %s.txt", r.Err(), out)
	return nil
}

// playAll runs the audiences beside a script of faults.
func (t *trial) playAll(ctx context.Context, script func(*meter) error, audiences ...*audience) (*meter, error) {
	m, stop := t.watch(ctx, time.Now().Add(4*time.Second).Truncate(time.Second))
	defer stop()
	var all errgroup.Group
	for _, c := range audiences {
		all.Go(func() error { return t.play(ctx, m, c) })
	}
	all.Go(func() error { return script(m) })
	return m, all.Wait()
}

// lastCores names the last few of the allowed cores, as taskset reads them.
func lastCores(allowed []uint64, cores int) string {
	var names []string
	for _, core := range allowed[max(0, len(allowed)-cores):] {
		names = append(names, strconv.FormatUint(core, 10))
	}
	return strings.Join(names, ",")
}

// confine holds all the nodes together to the last few of the cores that the trial was given.
func (t *trial) confine(ctx context.Context, cores int) error {
	self, err := procfs.Self()
	if err != nil {
		return err
	}
	status, err := self.NewStatus()
	if err != nil {
		return err
	}
	list := lastCores(status.CpusAllowedList, cores)
	for _, node := range t.cluster.Nodes {
		if text, err := exec.CommandContext(ctx, "taskset", "--all-tasks", "--pid", "--cpu-list", list, strconv.Itoa(node.PID())).CombinedOutput(); err != nil {
			return fmt.Errorf("taskset: %w: %s", err, text)
		}
	}
	return nil
}

// best is the highest rate that the cluster sustained in a span.
func (m *meter) best(from, to float64) float64 {
	return most(from, to-sustainedFor, func(second float64) float64 { return m.rate(savedMetric, second, second+sustainedFor) })
}

// estimate is the rate that would fill one core, by what a light load costs.
func (t *trial) estimate(ctx context.Context, light audience) (int, error) {
	light.ramp, light.to = 5, 20
	m, err := t.playAll(ctx, func(*meter) error { return t.confine(ctx, 1) }, &light)
	if err != nil {
		return 0, err
	}
	cores := light.result.Figures().Nodes.Cores
	fmt.Fprintf(t.out, "  %.0f reports a second took %.2f cores\n", m.rate(savedMetric, light.ramp+1, light.to), cores)
	return int(float64(light.participants) / cores), nil
}

// triple has three nodes on one core hold their clients themselves, of which ever more join, until they send three times its capacity.
func (t *trial) triple(ctx context.Context) error {
	usual := audience{participants: 30_000, pack: 20, tickets: 300, flags: []string{"--wide"}}
	capacity, err := t.estimate(ctx, usual)
	if err != nil {
		return err
	}
	const begins, full, ends = 10, 50, 50 + overloadFor
	surge := audience{participants: capacity * (2*overloadBy + 1) / 2, pack: 20, from: begins, ramp: full - begins, to: ends, flags: usual.flags}
	usual.participants, usual.ramp, usual.to = capacity/4, 5, ends+40
	m, err := t.playAll(ctx, func(*meter) error { return nil }, &usual, &surge)
	if err != nil {
		return err
	}
	best := max(m.best(0, full), float64(capacity))
	offered := float64(usual.participants+surge.participants) / best
	fmt.Fprintf(t.out, "  offered: %.1f times the best rate\n", offered)
	t.require(offered >= overloadBy, "the surge was only %.1f times the best rate", offered)
	t.judgeOverload(m, &usual, best, full, ends)
	t.judgeRecovery(m, best, ends)
	return nil
}

// quarter has an edge hold the clients of three nodes on four cores, and then leaves the nodes one.
func (t *trial) quarter(ctx context.Context) error {
	usual := audience{participants: 50_000, pack: 100, tickets: 300, url: t.cluster.EdgeURL()}
	capacity, err := t.estimate(ctx, usual)
	if err != nil {
		return err
	}
	// The load first grows past what one core can save, which shows its best rate.
	const full, begins, ends = 40, 70, 70 + overloadFor
	usual.participants, usual.ramp, usual.to = 4*capacity, full, ends+60
	m, err := t.playAll(ctx, func(m *meter) error {
		m.sleepUntil(full)
		err := t.confine(ctx, 4)
		m.sleepUntil(begins)
		err = errors.Join(err, t.confine(ctx, 1))
		m.sleepUntil(ends)
		return errors.Join(err, t.confine(ctx, 4))
	}, &usual)
	if err != nil {
		return err
	}
	t.require(m.rate(savedMetric, begins, ends) < nearBest*float64(usual.participants), "one core was no overload")
	t.judgeOverload(m, &usual, max(m.best(0, full), float64(capacity)), begins, ends)
	// The full rate is what four cores saved before, or all that there is to save.
	due := float64(usual.participants)*(ends+recoverIn+sustainedFor-begins) - (m.at(savedMetric, ends+recoverIn) - m.at(savedMetric, begins))
	t.judgeRecovery(m, min(m.best(full, begins), due/sustainedFor), ends)
	return nil
}

// cut parts an edge from all the nodes. Its clients have a connection each.
func (t *trial) cut(ctx context.Context) error {
	const begins, ends = 20, 20 + cutFor
	usual := audience{participants: 10_000, pack: 1, tickets: 300, ramp: 5, to: ends + 30, url: t.cluster.EdgeURL()}
	m, err := t.playAll(ctx, func(m *meter) error {
		m.sleepUntil(begins)
		heal := t.cluster.CutEdges()
		m.sleepUntil(ends)
		heal()
		return nil
	}, &usual)
	if err != nil {
		return err
	}
	// A session that has ended cannot leave before its reports are saved, so the count falls only if a connection is closed.
	closed := most(begins+1, ends-1, func(second float64) float64 { return m.at(streamsMetric, begins+1) - m.at(streamsMetric, second) })
	for reason, times := range usual.result.Complaints {
		if strings.Contains(reason, "went silent") || strings.Contains(reason, "EOF") {
			closed += float64(times)
		}
	}
	fmt.Fprintf(t.out, "  %.0f of %.0f connections were closed\n", closed, m.at(streamsMetric, begins))
	t.require(closed == 0, "the cut closed %.0f connections", closed)
	t.judgeWaste(m, begins, usual.to)
	t.judgeTickets(&usual, begins, usual.to)
	t.judgeRecovery(m, float64(usual.participants), ends)
	return nil
}

func (t *trial) judgeOverload(m *meter, usual *audience, best, from, to float64) {
	saved := m.rate(savedMetric, from, to)
	fmt.Fprintf(t.out, "  saved: %.0f a second, %.0f%% of the best rate before it\n", saved, 100*saved/best)
	t.require(saved >= nearBest*best, "only %.0f%% of the best rate was saved", 100*saved/best)

	third := (to - from) / 3
	var memory [3]float64
	for i := range memory {
		memory[i] = most(from+float64(i)*third, from+float64(i+1)*third, func(second float64) float64 { return m.at(memoryMetric, second) }) / (1 << 20)
	}
	fmt.Fprintf(t.out, "  all processes' memory, by thirds: %.0f MiB\n", memory)
	t.require(memory[2] <= flatMemory*memory[1], "memory grew: %.0f MiB", memory)
	t.judgeWaste(m, 0, usual.to)
	t.judgeTickets(usual, from, to)
}

// judgeWaste looks for the work by which an overload feeds itself.
func (t *trial) judgeWaste(m *meter, from, to float64) {
	elections := m.at(electionsMetric, to) - m.at(electionsMetric, from)
	resent := m.rate(duplicateMetric, from, to) / m.rate(savedMetric, from, to)
	// A seal counts what it borrows before what it writes, so the two are compared once the load is over.
	const over = 1e6
	borrowed := m.at(borrowedMetric, over) / m.at(sealedMetric, over)
	fmt.Fprintf(t.out, "  %.0f elections; %.1f%% of reports came again; %.1f%% of sealed reports were coded by another copy\n", elections, 100*resent, 100*borrowed)
	t.require(elections == 0, "there were %.0f elections", elections)
	t.require(resent <= maxResent, "%.0f%% of reports were sent again", 100*resent)
	t.require(borrowed >= minBorrowed, "followers coded their own blocks: only %.0f%% were borrowed", 100*borrowed)
}

func (t *trial) judgeTickets(c *audience, from, to float64) {
	var answers counted.Waits
	for i, slice := range c.result.Slices {
		if at := c.from + c.ramp + float64(i)*c.result.Load.Slice.Seconds(); at >= from && at < to {
			answers.Merge(slice.Answers)
		}
	}
	outcomes, spread := c.result.Outcomes, answers.Spread()
	fmt.Fprintf(t.out, "  tickets meanwhile: %v; in all: %v\n", spread, outcomes)
	t.require(spread.P99 < float64(ticketsP99.Milliseconds()), "tickets took %.0f ms at p99", spread.P99)
	missed := outcomes[counted.Refused] + outcomes[counted.Failed] - c.result.Premature
	t.require(missed == 0, "%d tickets were refused or failed, beside %d that came before their registration", missed, c.result.Premature)
}

// judgeRecovery wants the full rate soon after the cause has ended. A backlog is drained at no less.
func (t *trial) judgeRecovery(m *meter, full, ended float64) {
	saved := m.rate(savedMetric, ended+recoverIn, ended+recoverIn+sustainedFor)
	fmt.Fprintf(t.out, "  from %.0f s after its end: %.0f a second, %.0f%% of the full rate\n", recoverIn, saved, 100*saved/full)
	t.require(saved >= nearBest*full, "%.0f s after the end only %.0f%% of the full rate was saved", recoverIn, 100*saved/full)
}
