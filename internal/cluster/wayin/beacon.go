package wayin

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/lib/cborenc"
)

const (
	signalEvery = time.Second
	// fanout is how many nodes get each signal, so that its cost does not grow with the cluster.
	fanout = 5
	// An edge asks for the other gateways in one signal of askOthersEvery.
	askOthersEvery = 4
	// lostAfter is how many signals in a row may go unanswered.
	lostAfter = 3
)

// Health is how a gateway is doing.
type Health struct {
	// Serves says that a client which came now could deliver.
	Serves bool `cbor:"1,keyasint,omitempty"`
	// InUse says that it has lately had clients, or is an edge that has just taken a registration.
	InUse bool `cbor:"2,keyasint,omitempty"`
	// Overloaded says that it tells some of them to wait.
	Overloaded bool `cbor:"3,keyasint,omitempty"`
	// SilentFor is how many ms ago a client last sent it anything, and SilentStreams counts the streams that should have.
	SilentFor     int64 `cbor:"8,keyasint,omitempty"`
	SilentStreams int   `cbor:"9,keyasint,omitempty"`
	// Speed is its median, as package cpuspeed has it.
	Speed float64 `cbor:"12,keyasint,omitempty"`
}

type signal struct {
	Health
	Edge      bool   `cbor:"4,keyasint,omitempty"`
	Gateway   string `cbor:"5,keyasint"`
	URL       string `cbor:"6,keyasint,omitempty"`
	AskOthers bool   `cbor:"7,keyasint,omitempty"`
	// Leaves is a goodbye. The gateway has been taken out of service, so its silence is no hang.
	Leaves bool `cbor:"11,keyasint,omitempty"`
	// Version is the latest cluster version that the gateway knows. It is 0 before release 6.0.0.
	Version int `cbor:"13,keyasint,omitempty"`
}

// Caller reaches a node. It is the peer client.
type Caller interface {
	Call(ctx context.Context, addr, method string, body []byte) ([]byte, error)
}

// Beacon signals for one gateway.
type Beacon struct {
	// Gateway names this process: its host and port will do.
	Gateway string
	// URL is where other gateways may find its public port.
	URL string
	// Watch is this node's own, and nil in an edge.
	Watch  *Watch
	Caller Caller
	// Nodes returns the peer addresses of all nodes, this one included.
	Nodes  func() []string
	Health func() Health
	// Contact learns whether the nodes answer.
	Contact *Contact
	// Knock, if set, tries another gateway's public port until ctx ends.
	Knock func(ctx context.Context, at Other) Finding
}

// Run signals until ctx ends. Start it once the gateway takes reports, and end it when the gateway starts to send its clients away.
func (b Beacon) Run(ctx context.Context) {
	next := rand.IntN(1 << 20) //nolint:gosec // only spreads the gateways over the nodes
	var background sync.WaitGroup
	defer background.Wait()
	for round := 0; ctx.Err() == nil; round, next = round+1, next+fanout {
		// All gateways signal on the second, so that a node wakes once for many of them.
		tick := time.After(signalEvery - time.Duration(time.Now().UnixNano())%signalEvery)
		nodes := b.Nodes()
		if b.Watch != nil {
			b.Watch.tend((len(nodes) + fanout - 1) / fanout)
			background.Go(b.Watch.storePorts) // as a slow disk must delay no signal
		}
		if b.Watch != nil && b.Knock != nil {
			b.Watch.knock(ctx, &background, b.Knock)
		}
		// A few nodes that do not answer say little, so after such a round all are asked.
		if len(nodes) > fanout && b.Contact.outvoted.Load() == 0 {
			nodes = some(nodes, next)
		}
		b.signal(ctx, nodes, signal{
			Health: b.Health(), Edge: b.Watch == nil, Gateway: b.Gateway, URL: b.URL, AskOthers: round%askOthersEvery == 0,
			Version: placement.LatestClusterVersion,
		})
		select {
		case <-tick:
		case <-ctx.Done():
		}
	}
}

// Leave tells all nodes that the gateway has stopped on purpose. Call it after Run.
func (b Beacon) Leave(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), signalEvery/2)
	defer cancel()
	body := cborenc.Marshal(signal{Gateway: b.Gateway, Leaves: true})
	var calls sync.WaitGroup
	for _, node := range b.Nodes() {
		calls.Go(func() { _, _ = b.Caller.Call(ctx, node, Method, body) }) // One that misses it finds the port closed.
	}
	calls.Wait()
}

// some returns fanout of the nodes, from some place on.
func some(nodes []string, from int) []string {
	chosen := make([]string, fanout)
	for i := range chosen {
		chosen[i] = nodes[(from+i)%len(nodes)]
	}
	return chosen
}

func (b Beacon) signal(ctx context.Context, nodes []string, s signal) {
	body, sent := cborenc.Marshal(s), time.Now()
	// A node that does not answer must not delay the next signal to the others.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), signalEvery)
	defer cancel()
	var calls sync.WaitGroup
	var answered atomic.Int32
	for _, node := range nodes {
		calls.Go(func() {
			var a answer
			reply, err := b.Caller.Call(ctx, node, Method, body)
			if err != nil || cborenc.Unmarshal(reply, &a) != nil {
				return
			}
			answered.Add(1)
			if b.Watch != nil {
				b.Watch.learn(&a, sent)
			} else if a.Others != nil {
				b.Contact.others.Store(a.Others)
			}
		})
	}
	calls.Wait()
	count(&b.Contact.unanswered, answered.Load() == 0)
	count(&b.Contact.outvoted, 2*int(answered.Load()) <= len(nodes))
}

func count(inARow *atomic.Int32, again bool) {
	if again {
		inARow.Add(1)
	} else {
		inARow.Store(0)
	}
}

// Contact is whether a gateway can reach the cluster at all. The zero value has not lost it.
type Contact struct {
	// The signals in a row that no node answered, and that at most half did.
	unanswered, outvoted atomic.Int32
	others               atomic.Pointer[[]Other]
}

var errLost = errors.New("no node answers")

// Err is nil unless the cluster is out of reach. Clients are then better off at another gateway.
func (c *Contact) Err() error {
	if c.unanswered.Load() >= lostAfter {
		return errLost
	}
	return nil
}

// LostFor is about how long no node has answered.
func (c *Contact) LostFor() time.Duration { return time.Duration(c.unanswered.Load()) * signalEvery }

// CutOff reports whether most nodes are out of reach. A node always reaches itself, so only this shows that it is alone.
func (c *Contact) CutOff() bool { return c.outvoted.Load() >= lostAfter }

// Others returns what the nodes last told an edge of the other gateways, and whether they have told it anything.
func (c *Contact) Others() (others []Other, known bool) {
	if told := c.others.Load(); told != nil {
		return *told, true
	}
	return nil, false
}
