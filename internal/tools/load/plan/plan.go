// Package plan describes one benchmark run. Every process of a run works out its own share
// from the same Plan, so that neither workers nor machines need to talk.
package plan

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	jsonv1 "github.com/go-json-experiment/json/v1"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/tools/sim/mix"
	"example.com/freezeframe/internal/tools/sim/world"
)

// ConnectionsPerProcess leaves room for churn below the 18,000 that an edge takes with 20,000 open files.
const ConnectionsPerProcess = 17_000

// closingLag keeps the rush of everybody's last report out of the measured time.
const closingLag = 2 * time.Second

// firstFailure is how far into the measured time a relay of the wide mix fails, so that even a short run has one.
const firstFailure = 3 * time.Second

// sessionsPerWorker bounds a worker that packs its sessions, by what one core can simulate during a keynote's fault.
const sessionsPerWorker = 50_000

// stormSeatsPerWorker is what one core can simulate while it plays ten minutes of a storm's past in one.
const stormSeatsPerWorker = 5000

// longestStormRamp leaves a margin to the default lateness allowance, which runs from the registrations at the start.
const longestStormRamp = 100 * time.Second

// JSON is the option with which a Load, and whatever holds one, is written and read.
var JSON = jsonv1.FormatDurationAsNano(true)

// Load is what a run offers. All its parts have the same.
//
// The rooms open during Ramp, which begins at Start. After Warmup comes the measured Duration, and then the rooms close.
type Load struct {
	Seed         uint64 `json:"seed"`
	Participants int    `json:"participants"`
	Keynote      int    `json:"keynote"`
	// Wide chooses the wide mix, and Relays, if set, how many relays its rooms share.
	Wide   bool `json:"wide"`
	Relays int  `json:"relays"`
	// Calls makes every room but the keynote a call of two or three.
	Calls bool `json:"calls,omitzero"`
	// Storm makes the keynote that of a real storm. Its Backfill is then played during the Ramp, in order of time,
	// and TicketsPerMinute is the rate of the busiest minute.
	Storm bool `json:"storm,omitzero"`
	// Twist, if set, makes one thing about the storm far more common.
	Twist mix.Twist `json:"twist,omitzero"`
	// Start is in Unix ms.
	Start    int64         `json:"start"`
	Ramp     time.Duration `json:"ramp_ns"`
	Warmup   time.Duration `json:"warmup_ns"`
	Duration time.Duration `json:"duration_ns"`
	// Slice is the length of the stretches that are counted apart.
	Slice time.Duration `json:"slice_ns"`
	// Drain is how long the last acks are waited for.
	Drain time.Duration `json:"drain_ns"`
	// Backfill is how much of the keynote lies before Start. Its viewers send that as they connect.
	Backfill time.Duration `json:"backfill_ns"`
	// JoinBurst, if set, opens the keynote as the measured time begins, and has its viewers join within this time.
	JoinBurst time.Duration `json:"join_burst_ns"`
	// JoinInRamp has the keynote's viewers join as they connect. Otherwise all have joined in the first second, and connect with their past.
	JoinInRamp bool `json:"join_in_ramp,omitzero"`
	// Reconnect is the percentage of connections that are cut at once, a third of the way through the measured time.
	Reconnect int `json:"reconnect,omitzero"`

	// PerMessage is how many reports go in one message. With 0 the server sets the pace, and trouble goes at once.
	PerMessage int `json:"per_message"`
	// Pack is how many sessions share one connection.
	Pack int `json:"pack"`
	// JSON posts reports over HTTP in place of the stream.
	JSON bool `json:"json"`
	// AckOnly says that the target only acknowledges: there is nothing to register, ask or check.
	AckOnly bool `json:"ack_only"`

	TicketsPerMinute   int `json:"tickets_per_minute"`
	TimelinesPerMinute int `json:"timelines_per_minute"`
	// CheckReports bounds the reports of one room that are judged again offline. With 0 none are.
	CheckReports int `json:"check_reports"`

	// Parts is how many machines share the load.
	Parts int `json:"parts"`
}

// Target is the cluster under test.
type Target struct {
	Nodes, Edges []string
	// Nearby, if set, are the only servers to which this part sends its reports.
	Nearby                            []string
	BackendKey, AgentKey, OperatorKey string
	CAFile                            string
}

// Plan is one machine's part of a run.
type Plan struct {
	Load
	Target Target
	// Part counts from 0.
	Part int
}

// Validate says what is wrong with the load, if anything.
func (l *Load) Validate() error {
	switch {
	case l.Participants < 2 || l.Keynote < 0 || l.Keynote == 1 || l.Keynote > l.Participants:
		return errors.New("a run needs at least 2 participants, and its keynote none, or from 2 to all of them")
	case l.Slice < time.Second || l.Duration < max(l.Slice, 5*time.Second) || l.Duration%l.Slice != 0:
		return errors.New("the duration must be at least 5s and a whole number of slices, each of at least 1s")
	case min(l.Ramp, l.Warmup, l.Drain, l.Backfill, l.JoinBurst) < 0 || min(l.PerMessage, l.TicketsPerMinute, l.TimelinesPerMinute, l.CheckReports) < 0:
		return errors.New("times and counts cannot be negative")
	case l.Relays != 0 && (!l.Wide || l.Relays < 2):
		return errors.New("only the wide mix takes a number of relays, of at least 2")
	case l.Storm && (l.Keynote < mix.SmallestStorm || l.Wide || l.JoinInRamp || l.JoinBurst > 0 || l.AckOnly):
		return fmt.Errorf("a storm needs a keynote of at least %d who join in its own way, a cluster to ask, and not the wide mix", mix.SmallestStorm)
	case l.Twist != "" && (!l.Storm || !slices.Contains(mix.Twists, l.Twist)):
		return fmt.Errorf("only a storm takes a twist, which is one of %s", mix.Twists)
	case l.Storm && (l.Ramp < time.Second || l.Ramp > longestStormRamp):
		return fmt.Errorf("a storm's ramp takes from 1s to %s, or the reports of its past would be late", longestStormRamp)
	case l.Backfill > 0 && l.JoinBurst > 0:
		return errors.New("a keynote cannot have both a past to backfill and a join burst")
	case l.JoinInRamp && l.Backfill+l.JoinBurst > 0:
		return errors.New("a keynote that joins in the ramp has neither a past to backfill nor a join burst")
	case l.JoinBurst > l.Duration:
		return errors.New("the join burst must fit in the duration")
	case l.Reconnect < 0 || l.Reconnect > 100 || l.JSON && l.Reconnect > 0:
		return errors.New("from 0 to 100 percent of the streams can reconnect, and posts cannot")
	case l.PerMessage > 60:
		return errors.New("a message holds at most 60 reports")
	case l.Pack < 1 || l.Pack > 1000 || l.JSON && l.Pack > 1:
		return errors.New("a stream packs 1 to 1000 sessions, and JSON only 1")
	case l.Parts < 1:
		return errors.New("a run has at least one part")
	}
	return nil
}

// Measured is when the measured time begins.
func (l *Load) Measured() time.Time { return time.UnixMilli(l.Start).Add(l.Ramp + l.Warmup) }

// Upset is when the run's fault comes, or its connections are cut.
func (l *Load) Upset() time.Time { return l.Measured().Add(l.Duration / 3) }

// End is when the measured time ends.
func (l *Load) End() time.Time { return l.Measured().Add(l.Duration) }

// Closes is when the rooms close.
func (l *Load) Closes() time.Time { return l.End().Add(closingLag) }

// Slices is how many slices the measured time has.
func (l *Load) Slices() int { return int(l.Duration / l.Slice) }

// KeynoteStart is when the keynote opens.
func (l *Load) KeynoteStart() time.Time {
	if l.JoinBurst > 0 {
		return l.Measured()
	}
	return time.UnixMilli(l.Start).Add(-l.Backfill)
}

// Prefix starts the id of each of the run's rooms, so that runs on one cluster never meet.
func (l *Load) Prefix() string { return strconv.FormatInt(l.Start/1000%1_000_000, 10) }

// Mix returns the rooms and people.
func (l *Load) Mix() (*mix.Mix, error) {
	config := mix.Config{
		Seed: l.Seed, Start: l.Start, Length: l.Closes().Sub(time.UnixMilli(l.Start)), Seats: l.Participants, Keynote: l.Keynote, Prefix: l.Prefix(),
		Ramp: l.Ramp, KeynoteStart: l.KeynoteStart().UnixMilli(), KeynoteJoin: l.JoinBurst,
		Calls: l.Calls, Wide: l.Wide, Relays: l.Relays, Failure: l.Measured().Add(firstFailure).UnixMilli(),
	}
	if l.JoinInRamp {
		config.KeynoteJoin, config.KeynoteWaits = l.Ramp, true
	}
	if l.Storm {
		config.Storm = world.Span{From: l.Measured().UnixMilli(), To: l.End().UnixMilli()}
		config.HostFlaps, config.Twist = true, l.Twist
	}
	return mix.New(config)
}

// FastForward returns when a storm's keynote does what the simulation has it do at time t. Both are in Unix ms.
// Its past and the ramp's own time are played within the ramp. From then on it is live.
func (l *Load) FastForward(t int64) int64 {
	ramp := l.Ramp.Milliseconds()
	live := l.Start + ramp
	if t >= live {
		return t
	}
	return live - (live-t)*ramp/(ramp+l.Backfill.Milliseconds())
}

// Connections is how many connections the whole run holds.
func (l *Load) Connections() int { return ceilDiv(l.Participants, l.Pack) }

// Workers is how many worker processes each part has.
func (l *Load) Workers() int {
	workers := ceilDiv(l.Participants, l.Parts*min(ConnectionsPerProcess*l.Pack, sessionsPerWorker))
	if l.Storm {
		return max(workers, ceilDiv(l.Keynote, l.Parts*stormSeatsPerWorker))
	}
	return workers
}

// Seats returns the seats of one of the part's workers. The keynote is dealt out to all workers,
// as its shared faults are costly to simulate. Other rooms stay together, so that each registers at once.
func (p *Plan) Seats(worker int) (seats []int) {
	all := p.Parts * p.Workers()
	me, others := p.Part*p.Workers()+worker, p.Participants-p.Keynote
	for seat := me; seat < p.Keynote; seat += all {
		seats = append(seats, seat)
	}
	for seat := others * me / all; seat < others*(me+1)/all; seat++ {
		seats = append(seats, p.Keynote+seat)
	}
	return seats
}

func ceilDiv(a, b int) int { return (a + b - 1) / b }

// ReportURLs returns where reports go.
func (t *Target) ReportURLs() []string {
	if len(t.Nearby) > 0 {
		return t.Nearby
	}
	return t.gateways()
}

// SpareURLs returns where reports go once all of ReportURLs are lost.
func (t *Target) SpareURLs() []string {
	return slices.DeleteFunc(slices.Clone(t.gateways()), func(url string) bool { return slices.Contains(t.ReportURLs(), url) })
}

func (t *Target) gateways() []string {
	if len(t.Edges) > 0 {
		return t.Edges
	}
	return t.Nodes
}

// ClientConfig returns what a client of the nodes needs.
func (t *Target) ClientConfig() (apiclient.Config, error) {
	trust, err := apiclient.Trust(t.CAFile)
	return apiclient.Config{URLs: t.Nodes, BackendKey: t.BackendKey, AgentKey: t.AgentKey, OperatorKey: t.OperatorKey, TLS: trust}, err
}

// UsesTLS reports whether reports travel over TLS.
func (t *Target) UsesTLS() bool { return strings.HasPrefix(t.ReportURLs()[0], "https:") }
