// Package presence tells a shard's leader whether clients can deliver their reports.
//
// The lateness allowance runs only while they can: a session that is silent
// because the service is down or refusing has done nothing to be given up on.
// Every gateway, which is a node or an edge, runs a Beacon. Every node keeps a Watch.
package presence

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"example.com/freezeframe/internal/lib/cborenc"
)

// Method is the peer method that a node gives to Watch.Handle.
const Method = "presence.v1"

const beaconEvery = time.Second

// Trouble is what a gateway could not do for its clients in the last few seconds.
type Trouble struct {
	// Overloaded lists the shards whose clients were told to wait.
	Overloaded []uint32 `cbor:"1,keyasint,omitempty"`
	// Unreachable lists the shards whose clients were sent elsewhere.
	Unreachable []uint32 `cbor:"2,keyasint,omitempty"`
	// TurningAway says that clients of any shard were sent elsewhere.
	TurningAway bool `cbor:"3,keyasint,omitempty"`
	// Hushed says that no client at all has sent anything for longer than their pace explains.
	// Waiting is then how many sessions still have a stream open.
	Hushed  bool `cbor:"4,keyasint,omitempty"`
	Waiting int  `cbor:"5,keyasint,omitempty"`
	// Patience is how long its streams' clients would stay if it hung, in ms. It is told from DatesVersion.
	Patience int64 `cbor:"6,keyasint,omitempty"`
}

type signal struct {
	Gateway   string  `cbor:"1,keyasint"`
	Stateless bool    `cbor:"2,keyasint,omitempty"`
	Goodbye   bool    `cbor:"3,keyasint,omitempty"`
	Trouble   Trouble `cbor:"4,keyasint,omitempty"`
	Edges     int     `cbor:"5,keyasint,omitempty"` // how many the sending node expects
	URL       string  `cbor:"6,keyasint,omitempty"`
	AskOthers bool    `cbor:"7,keyasint,omitempty"`
	// Left has the edges that Edges leaves out, as they have just said goodbye.
	Left []string `cbor:"8,keyasint,omitempty"`
	dates
}

// Caller reaches a node. It is the peer client.
type Caller interface {
	Call(ctx context.Context, addr, method string, body []byte) ([]byte, error)
}

// Beacon tells every node how this gateway is doing.
type Beacon struct {
	// Gateway names this process, and is the same after a restart: its host and port will do.
	Gateway string
	// URL is where other gateways may find its public port.
	URL string
	// Watch is this node's own, and nil in a stateless edge.
	Watch  *Watch
	Caller Caller
	// Nodes returns the peer addresses of all nodes, this one included.
	Nodes   func() []string
	Trouble func() Trouble
	// ClusterVersion, if nil, is taken to be the latest.
	ClusterVersion func() int
	// Contact, if set, learns whether any node answers.
	Contact *Contact
}

// Contact is whether a gateway can reach the cluster at all. The zero value has not lost it.
type Contact struct {
	// The signals in a row that no node answered, and that at most half did.
	unanswered, outvoted atomic.Int32
	others               atomic.Pointer[[]Other]
}

// lostAfter is how many signals in a row may go unanswered.
const lostAfter = 3

var errLost = errors.New("no node answers")

// Err is nil unless the cluster is out of reach. Clients are then better off at another gateway.
func (c *Contact) Err() error {
	if c.unanswered.Load() >= lostAfter {
		return errLost
	}
	return nil
}

// LostFor is about how long no node has answered.
func (c *Contact) LostFor() time.Duration { return time.Duration(c.unanswered.Load()) * beaconEvery }

// CutOff reports whether most nodes are out of reach. A node always reaches itself, so only this shows that it is alone.
func (c *Contact) CutOff() bool { return c.outvoted.Load() >= lostAfter }

func count(inARow *atomic.Int32, again bool) {
	if again {
		inARow.Add(1)
	} else {
		inARow.Store(0)
	}
}

// Run signals until ctx ends, and then says goodbye. Start it once the gateway
// takes reports, and end it when the gateway starts to send its clients away.
func (b Beacon) Run(ctx context.Context) {
	for round := 0; ctx.Err() == nil; round++ {
		// All gateways signal on the second, so that a node wakes once for many of them.
		tick := time.After(beaconEvery - time.Duration(time.Now().UnixNano())%beaconEvery)
		b.tellAll(context.WithoutCancel(ctx), signal{AskOthers: b.Watch == nil && b.Contact != nil && round%askOthersEvery == 0})
		select {
		case <-tick:
		case <-ctx.Done():
		}
	}
	b.tellAll(context.WithoutCancel(ctx), signal{Goodbye: true})
}

func (b Beacon) tellAll(ctx context.Context, s signal) {
	s.Gateway, s.URL, s.Stateless, s.Trouble = b.Gateway, b.URL, b.Watch == nil, b.Trouble()
	upgraded := b.ClusterVersion == nil || b.ClusterVersion() >= DatesVersion
	if !upgraded {
		s.Trouble.Patience = 0
	}
	if b.Watch != nil {
		if s.Edges, s.Left, s.dates = b.Watch.expectedEdges(upgraded); s.Goodbye {
			b.Watch.stop()
		}
	}
	body := cborenc.Marshal(s)
	// A node that does not answer must not delay the next signal to the others.
	ctx, cancel := context.WithTimeout(ctx, beaconEvery)
	defer cancel()
	var calls sync.WaitGroup
	var answered atomic.Int32
	nodes := b.Nodes()
	for _, node := range nodes {
		calls.Go(func() {
			answer, err := b.Caller.Call(ctx, node, Method, body)
			if err != nil {
				return
			}
			if answered.Add(1); s.AskOthers {
				b.Contact.learnOthers(answer)
			}
		})
	}
	calls.Wait()
	if b.Contact != nil {
		count(&b.Contact.unanswered, answered.Load() == 0)
		count(&b.Contact.outvoted, 2*int(answered.Load()) <= len(nodes))
	}
}
