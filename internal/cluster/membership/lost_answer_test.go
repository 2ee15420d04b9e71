package membership_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/lib/apierr"
)

// behindRelays returns a client whose calls reach the nodes, and whose changes' answers pass through answer.
func (c *cluster) behindRelays(answer func(error) error) *dispatch.Client {
	relays := &network{listening: map[string]string{}}
	onward := must(rpc.NewClient(rpc.ClientConfig{Secrets: secrets, Dial: c.net.dialer("relay")}))
	for _, n := range c.nodes {
		relay := must(rpc.Listen(rpc.ServerConfig{Listener: must(relays.listen(n.name)), Advertise: n.name, Secrets: secrets}))
		c.t.Cleanup(func() { _ = relay.Close() })
		relay.Handle(dispatch.MethodPoll, rpc.Answer(func(ctx context.Context, poll *dispatch.Poll) (*dispatch.Health, error) {
			return rpc.Ask[dispatch.Health](ctx, onward, n.name, dispatch.MethodPoll, poll)
		}))
		relay.Handle(dispatch.MethodChange, rpc.Answer(func(ctx context.Context, change *placement.Change) (*placement.Map, error) {
			m, err := rpc.Ask[placement.Map](ctx, onward, n.name, dispatch.MethodChange, change)
			return m, answer(err)
		}))
	}
	peers := must(rpc.NewClient(rpc.ClientConfig{Secrets: secrets, Dial: relays.dialer("operator")}))
	m, _ := c.route.Map()
	route := dispatch.New(dispatch.Config{Peers: peers, Map: m})
	c.t.Cleanup(func() { _ = errors.Join(route.Close(), peers.Close(), onward.Close()) })
	return route
}

// Every answer is lost until the node has left the map.
func TestARemovalWhoseAnswerWasLostSucceeds(t *testing.T) {
	t.Parallel()
	for _, versioned := range []bool{true, false} {
		t.Run(fmt.Sprint("with a version: ", versioned), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4, 1, nil)
			leaver := c.nodes[3]
			var mended atomic.Bool
			operator := c.behindRelays(func(err error) error {
				if !mended.Load() {
					return apierr.New(apierr.Unavailable, "the link broke")
				}
				return err
			})
			removal := placement.Change{Action: placement.Remove, Addr: leaver.name}
			if versioned {
				removal.Seen = c.status().Version
			}
			answer := make(chan error, 1)
			go func() { answer <- operator.Change(t.Context(), removal) }()
			c.forgotten(leaver)
			mended.Store(true)
			c.eventually(func() error {
				if len(answer) == 0 {
					return errors.New("the removal has no answer yet")
				}
				return nil
			})
			if err := <-answer; err != nil {
				t.Errorf("the removal that was made gave %v", err)
			}
			if err := operator.Change(c.ctx(patience), placement.Change{Action: placement.Remove, Addr: leaver.name}); !apierr.Is(err, apierr.NotFound) {
				t.Errorf("another removal gave %v", err)
			}
		})
	}
}
