// Package crowd is one worker process of a benchmark: some thousands of simulated participants,
// each with its own connection.
//
// The load is open-loop. A report is due when the simulation says so, however the servers are
// doing, and its wait counts from then. A report that cannot be sent yet is not made yet, so
// memory stays bounded under any overload.
package crowd

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/lib/outbox"
	"example.com/freezeframe/internal/tools/load/balancer"
	"example.com/freezeframe/internal/tools/load/plan"
	"example.com/freezeframe/internal/tools/load/tally"
	"example.com/freezeframe/internal/tools/sim/mix"
	"example.com/freezeframe/internal/tools/sim/world"
	"example.com/freezeframe/report"
)

const (
	// registerEvery is how long the simulated backend gathers joins before it registers them.
	registerEvery = 100 * time.Millisecond
	// A worker makes so many requests at once, and one more for every roomsPerRegistrar of its rooms, as each room needs its own.
	registrars, roomsPerRegistrar = 32, 32
	// keptUpMillis: a cluster that has acknowledged everything this soon after the rooms close had no backlog to speak of.
	keptUpMillis = 2000
	// A worker follows up this many rooms of at most this size, whose exports are quick.
	sampledRooms    = 3
	sampledRoomSize = 100
)

// Result is what a worker counted, and how far some of its sessions were acknowledged.
type Result struct {
	Tally   *tally.Result
	Samples []Sample
	Delayed []Delayed
}

// Sample says that the first Acked reports of a seat's Nth session were acknowledged.
type Sample struct {
	Seat, Nth int
	Acked     int64
}

// session is one simulated participant's stay.
type session struct {
	Sample
	stream *world.Stream
	joins  int64 // when it registers
	// connects is when it then connects, if that is not at once.
	connects int64
	keynote  bool
	token    string
	// registered is when that was acknowledged, or 0.
	registered int64

	// putOffUntil is when the reports that it only gathers are to be made.
	putOffUntil int64
	// unheld has the unacknowledged seqs of a prompt session that did not wait for the pace. Only their acks time the service.
	unheld []int64

	box     outbox.Outbox
	backoff outbox.Backoff
	link    *link
	channel uint64
	made    int64 // reports
	// nextDue is when its next report is sent, or never. It spares each ack a wait for the simulation's memory.
	nextDue int64
	alarm   int64 // the time of its one live alarm
	resting int64 // no Hello before this time
	askTime bool
	// vanishes says that it has made all its reports, and none says that it is the last. It asks for its acks at once, as its connection should end.
	vanishes bool
	queued   bool // it is on its link's list of those with something to say
}

type crowd struct {
	plan     *plan.Plan
	closes   int64
	sessions []*session // in order of joining
	nodes    *balancer.Nodes
	trust    *tls.Config

	mu    sync.Mutex
	tally *tally.Result
}

// Run plays one worker's share of the plan. It returns when all is acknowledged, or the time to drain is over.
func Run(ctx context.Context, p *plan.Plan, worker int, nodes *balancer.Nodes) (*Result, error) {
	rooms, err := p.Mix()
	if err != nil {
		return nil, err
	}
	config, err := p.Target.ClientConfig()
	if err != nil {
		return nil, err
	}
	c := &crowd{plan: p, closes: p.Closes().UnixMilli(), nodes: nodes, trust: config.TLS, tally: tally.New(p.Load)}
	c.cast(rooms, p.Seats(worker))

	timed, cancel := context.WithDeadline(ctx, p.Closes().Add(p.Drain))
	defer cancel()
	var own *tally.Result
	var helpers sync.WaitGroup
	arrivals := make(chan *session, len(c.sessions))
	helpers.Go(func() { own = tally.MeterSelf(ctx, &p.Load) })
	helpers.Go(func() { c.register(timed, rooms.Rooms()/(p.Parts*p.Workers()), arrivals) })
	if p.JSON {
		c.postAll(timed, arrivals)
	} else {
		err = c.streamAll(timed, arrivals)
	}
	cancel()
	helpers.Wait()
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return nil, err
	}
	c.countUnsent()
	return &Result{Tally: c.tally, Samples: c.samples(rooms), Delayed: c.delayed()}, c.tally.Merge(own)
}

// cast lists every session that the seats will hold.
func (c *crowd) cast(rooms *mix.Mix, seats []int) {
	p := c.plan
	for _, seat := range seats {
		for nth := 0; ; nth++ {
			stream := rooms.Stream(seat, nth)
			if stream == nil {
				break
			}
			s := &session{Sample: Sample{Seat: seat, Nth: nth}, stream: stream, joins: stream.Person.JoinedAt, keynote: seat < p.Keynote}
			s.box.Phase, s.nextDue = outbox.AnyPhase(), c.nextDue(s)
			switch {
			case !s.keynote:
				// A room's first sessions join within a second, and are registered in one request.
				s.joins = max(s.joins, stream.Room.Stage[0].JoinedAt+1000)
			case p.Storm:
				// All of the room's past is registered at the start. Any later, it would be late, and no verdict would turn final.
				s.joins, s.connects = max(s.joins, p.Start), p.FastForward(s.joins)
			case !p.JoinInRamp:
				s.joins = max(s.joins, p.Start+p.Ramp.Milliseconds()*int64(seat)/int64(p.Keynote))
			}
			c.sessions = append(c.sessions, s)
		}
	}
	// A packed link is dialled for its first session, so those that connect together must be neighbours.
	slices.SortStableFunc(c.sessions, func(a, b *session) int {
		return cmp.Or(cmp.Compare(a.joins, b.joins), cmp.Compare(a.connects, b.connects))
	})
}

// register is the platform's backend. It passes on each session once it has a token.
func (c *crowd) register(ctx context.Context, rooms int, arrivals chan<- *session) {
	defer close(arrivals)
	var requests errgroup.Group
	requests.SetLimit(registrars + rooms/roomsPerRegistrar)
	for waiting := c.sessions; len(waiting) > 0 && tally.Sleep(ctx, time.UnixMilli(waiting[0].joins).Add(registerEvery)); {
		due := time.UnixMilli(waiting[0].joins).Add(registerEvery)
		byRoom := map[string][]*session{}
		for now := time.Now().UnixMilli(); len(waiting) > 0 && waiting[0].joins <= now; waiting = waiting[1:] {
			room := waiting[0].stream.Room.ID
			byRoom[room] = append(byRoom[room], waiting[0])
		}
		for room, joiners := range byRoom {
			requests.Go(func() error {
				for i, token := range c.tokens(ctx, room, joiners, due) {
					joiners[i].token, joiners[i].registered = token, time.Now().UnixMilli()
					arrivals <- joiners[i]
				}
				return nil
			})
		}
	}
	_ = requests.Wait()
}

// tokens registers sessions, and tries until it has or ctx ends.
func (c *crowd) tokens(ctx context.Context, room string, joiners []*session, due time.Time) []string {
	if c.plan.AckOnly {
		return slices.Repeat([]string{"none"}, len(joiners))
	}
	sessions := make([]report.Session, len(joiners))
	for i, s := range joiners {
		sessions[i] = s.stream.Person.Session
	}
	for backoff := outbox.Backoff(0); ; {
		tokens, err := c.nodes.Client().Register(ctx, room, sessions)
		if err == nil {
			now := time.Now()
			c.count(func() { c.tally.Registered(len(sessions), due, now) })
			return tokens
		}
		if !c.retry(ctx, &backoff, "registering", err) {
			return nil
		}
	}
}

// retry notes a failed request, and waits until it may be made again. It returns false if it may not.
func (c *crowd) retry(ctx context.Context, backoff *outbox.Backoff, doing string, err error) bool {
	c.count(func() { c.tally.Complain("%s: %s", doing, tally.Reason(err)) })
	var retryAfter time.Duration
	if refused, ok := errors.AsType[*apiclient.Error](err); ok {
		retryAfter = refused.RetryAfter
	}
	wait := time.Duration(backoff.Fail(retryAfter.Milliseconds())) * time.Millisecond
	return apiclient.Temporary(err) && tally.Sleep(ctx, time.Now().Add(wait))
}

func (c *crowd) count(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
}

// Blank returns a report for a stream to write into. Its lists are empty, not absent, as they would be
// after any earlier use, so that a report is the same whichever buffer it was made in.
func Blank() report.Report {
	return report.Report{Clock: []report.Exchange{}, Sent: []report.Sent{}, Received: []report.Received{}}
}

// due is when a report is sent. As the rooms close, stragglers send all that they have.
func (c *crowd) due(s *session, d world.Delivery) int64 {
	live := c.plan.Start + c.plan.Ramp.Milliseconds()
	if !c.plan.Storm || !s.keynote || d.At >= live {
		return min(d.At, c.closes)
	}
	// While the past is played, a session sends once a second all that has come due. That costs far less than a wake for each report.
	const second = 1000
	due := c.plan.FastForward(d.At)
	return min(due+second-(due+int64(s.Seat))%second, live)
}

const never = math.MaxInt64

func (c *crowd) nextDue(s *session) int64 {
	if d, more := s.stream.Peek(); more {
		return c.due(s, d)
	}
	return never
}

// offer and ack count one report, and refused one refusal of reports. The caller holds mu.

func (c *crowd) refused(now int64) {
	c.tally.Reports.Refusals++
	if slice := c.tally.At(now); slice != nil {
		slice.Reports.Refusals++
	}
}

func (c *crowd) offer(s *session, due int64) {
	c.tally.Reports.Offered++
	if s.keynote {
		c.tally.Keynote.Offered++
	}
	if slice := c.tally.At(due); slice != nil {
		slice.Reports.Offered++
	}
}

func (c *crowd) ack(s *session, seq, due int64, now time.Time, prompt bool) {
	if seq < s.Acked {
		return
	}
	s.Acked, s.backoff = seq+1, 0
	c.tally.Reports.Acked++
	if s.keynote {
		c.tally.Keynote.Acked++
	}
	if slice := c.tally.At(now.UnixMilli()); slice != nil {
		slice.Reports.Acked++
	}
	if slice := c.tally.At(due); slice != nil {
		wait := now.Sub(time.UnixMilli(due))
		slice.Acks.Add(wait)
		if now.UnixMilli() <= c.closes+keptUpMillis {
			slice.Timely++
		}
		if prompt {
			slice.PromptAcks.Add(wait)
		}
	}
}

// countUnsent counts as offered the reports that were due, but never had their turn.
func (c *crowd) countUnsent() {
	var r report.Report
	for _, s := range c.sessions {
		for d, ok := s.stream.Next(&r); ok; d, ok = s.stream.Next(&r) {
			c.offer(s, c.due(s, d))
		}
	}
}

func (c *crowd) samples(rooms *mix.Mix) (samples []Sample) {
	var chosen []*mix.Room
	for _, s := range c.sessions {
		room := rooms.RoomOf(s.Seat)
		if room.Size <= sampledRoomSize && len(chosen) < sampledRooms && !slices.Contains(chosen, room) {
			chosen = append(chosen, room)
		}
		if slices.Contains(chosen, room) {
			samples = append(samples, s.Sample)
		}
	}
	return samples
}
