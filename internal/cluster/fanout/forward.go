package fanout

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/lib/panics"
)

// Any gateway can hear any ticket, but two kinds are better heard by a node that holds the room's home shard, its judge.
// Those on a large room then meet at a few processes, where their rounds share batches, however many gateways take them.
// And one whose gateway is far from every copy makes one long round trip, in place of one for each round.
//
// A judge is only a short cut. If it fails or falls silent, the gateway hears the ticket itself.

const ticketMethod = "ticket.v1"

const (
	// A judge is silent once it has answered none of this gateway's tickets for a silentShare of a ticket's time, so for a quarter of a second
	// as a rule. One that is merely busy goes on answering or refusing, and to hear its tickets twice would only add to the load.
	silentShare = 7
	// passOverFor is how long a judge that has failed or been silent gets no tickets, unless it answers one after all.
	passOverFor = 2 * time.Second
)

// Hearing judges one ticket. The ticket and its answer are bytes of the caller's own format.
type Hearing = func(context.Context) ([]byte, error)

type forwardedTicket struct {
	Ticket   []byte
	Patience time.Duration
}

// ServeTickets lets this node be a judge. Call it before JudgeFor.
func (r *Router) ServeTickets(on *rpc.Server, gate Gate, hear func(ctx context.Context, ticket []byte) ([]byte, error)) {
	r.judges.self = on.Addr()
	on.Handle(ticketMethod, answering(gate, func(ctx context.Context, t *forwardedTicket) ([]byte, error) {
		ctx, cancel := context.WithTimeout(Begin(ctx), t.Patience)
		defer cancel()
		return hear(ctx, t.Ticket)
	}))
}

// JudgeFor returns the node that should hear a ticket on a room, or nothing if this process should.
func (r *Router) JudgeFor(room string) string {
	info := r.guess(room)
	if !batched(&info) && r.peers.Farthest() == 0 {
		return ""
	}
	near := r.cluster.Quick(r.peers.Nearest(r.inWholeRegions(room, &info)))
	if huge(&info) && r.peers.Farthest() == 0 {
		m, _ := r.cluster.Map()
		if apart := judgesBeside(m, room, r.cluster.Replicas(info.ShardOf(0))); len(apart) > 0 {
			near = apart
		}
	}
	if len(near) == 0 || slices.Contains(near, r.judges.self) || !batched(&info) && r.peers.RoundTrip(near[0]) == 0 {
		return ""
	}
	return r.judges.choose(near)
}

// Forward has a judge hear a ticket before the deadline of ctx. If the judge does not, it hears the ticket here.
func (r *Router) Forward(ctx context.Context, judge string, ticket []byte, here Hearing) ([]byte, error) {
	deadline, _ := ctx.Deadline()
	left, trip := time.Until(deadline), r.peers.RoundTrip(judge)
	// The judge gives up early enough to find out why, and to say so.
	request := forwardedTicket{ticket, max(left/2, left-trip-conditionWait*3/2)}
	there := func(ctx context.Context) ([]byte, error) {
		answer, err := rpc.Ask[[]byte](ctx, r.peers, judge, ticketMethod, r.address(request))
		if err != nil {
			return nil, err
		}
		return *answer, nil
	}
	// Between regions the judge may need a round trip for its read, and two for a first final.
	return r.judges.hear(ctx, judge, left/silentShare+trip+r.trips(3), there, here)
}

// judges is what a gateway knows of the nodes that it has sent tickets to.
type judges struct {
	self string

	mu    sync.Mutex
	nodes map[string]judgeState
}

type judgeState struct {
	pending          int
	answered, failed time.Time
}

func (j *judges) edit(addr string, change func(*judgeState)) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.nodes == nil {
		j.nodes = map[string]judgeState{}
	}
	state := j.nodes[addr]
	change(&state)
	j.nodes[addr] = state
}

// choose returns the node that has the fewest of this gateway's tickets, of those that are not passed over.
func (j *judges) choose(addrs []string) (chosen string) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, i := range rand.Perm(len(addrs)) {
		state := j.nodes[addrs[i]]
		usable := time.Since(state.failed) > passOverFor || state.answered.After(state.failed)
		if usable && (chosen == "" || state.pending < j.nodes[chosen].pending) {
			chosen = addrs[i]
		}
	}
	return chosen
}

func (j *judges) silentFor(addr string) time.Duration {
	j.mu.Lock()
	defer j.mu.Unlock()
	return time.Since(j.nodes[addr].answered)
}

// hear returns the judge's answer or refusal. If it fails, or is silent for too long, the first of that and of a hearing here counts.
func (j *judges) hear(ctx context.Context, addr string, silence time.Duration, there, here Hearing) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ruled, failed := make(chan outcome[[]byte], 1), make(chan error, 1)
	j.edit(addr, func(s *judgeState) { s.pending++ })
	go func() {
		answer, err := guarded(ctx, there)
		j.edit(addr, func(s *judgeState) {
			s.pending--
			if !outOfOrder(err) {
				s.answered = time.Now()
			}
		})
		if outOfOrder(err) {
			failed <- err
			return
		}
		ruled <- outcome[[]byte]{answer, err}
		if err == nil {
			cancel()
		}
	}()

	for wait := silence; wait > 0; {
		select {
		case got := <-ruled:
			return got.value, got.err
		case err := <-failed:
			if ctx.Err() != nil {
				return nil, err
			}
			wait = 0
		case <-time.After(wait):
			wait = silence - j.silentFor(addr)
		}
	}
	j.edit(addr, func(s *judgeState) { s.failed = time.Now() })
	answer, err := here(ctx)
	if err != nil && len(ruled) > 0 {
		got := <-ruled
		return got.value, got.err
	}
	return answer, err
}

func guarded(ctx context.Context, hear Hearing) (_ []byte, err error) {
	defer panics.Panic(ticketMethod, &err)
	return hear(ctx)
}
