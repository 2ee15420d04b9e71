package node_test

import (
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/ingest"
	"example.com/freezeframe/internal/server/node"
)

func TestAnEdgeWritesToALeaderThatItHasNoLinkTo(t *testing.T) {
	t.Parallel()
	c := start(t, 3, node.Config{})
	var lost atomic.Value
	edge := c.edge(dialUnless(func(to string) bool { return lost.Load() == to }))
	batcher := ingest.New(edge.Route, ingest.Options{Timeout: patience, AwaitOwners: edge.Router.AwaitOwners})
	defer batcher.Close()
	s := simulate(1, 6, time.Minute, 0)
	addresses := c.register(s)
	batches := s.batches(rand.New(rand.NewPCG(1, 1)))
	// The edge loses each node in turn, so it does not matter which of them leads.
	for i, config := range c.configs {
		lost.Store(config.Address)
		check(t, c.despiteStalls(func() error {
			_, err := edge.Router.Registrar.Register(c.ctx, s.room, s.sessions)
			return err
		}))
		c.postAt(batcher, addresses, batches[i*len(batches)/len(c.configs):(i+1)*len(batches)/len(c.configs)])
	}
	lines, want := must(c.export(s.room)), len(slices.Concat(s.reports...))
	if got := strings.Count(strings.Join(lines, ""), `"seq":`); got != want {
		t.Errorf("the room has %d reports of %d", got, want)
	}
}

// The monitor runs on the leader of shard 0, and the link to another shard's leader is broken. Both still have a majority.
func TestIncidentsBackupsAndErasuresCrossABrokenLinkBetweenTwoLeaders(t *testing.T) {
	t.Parallel()
	rooms := []string{"room-a", "room-b", "room-c", "room-d", "room-e", "room-f", "room-g", "room-h"}
	var heard sync.Map
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		for _, room := range rooms {
			if strings.Contains(string(body), room) {
				heard.Store(room, true)
			}
		}
	}))
	t.Cleanup(receiver.Close)
	c := plan(t, 3, node.Config{Lateness: time.Second, Webhook: receiver.URL, WebhookLeastRoom: 3})
	var apart sync.Map
	for i := range c.configs {
		self := c.configs[i].Address
		c.configs[i].Dial = dialUnless(func(to string) bool {
			_, cut := apart.Load([2]string{self, to})
			return cut
		})
	}
	check(t, c.found("", nil))

	m := call{relay: "fra-3", opened: time.Now().Add(-10 * time.Minute).UnixMilli(), people: 6, hit: true, uplink: true}
	leaderOf := func(shard uint32) int {
		return slices.Index(c.configs[0].Peers, must(c.nodes[0].Route.Status(c.ctx)).Shards[shard].Leader)
	}
	var monitor, other int
	c.eventually("some room's shard is led by another node than the monitor", func() bool {
		for _, m.id = range rooms {
			home := must(c.nodes[0].Router.Registrar.Register(c.ctx, m.id, m.sessions()))[0].Shard
			monitor, other = leaderOf(0), leaderOf(home)
			if monitor >= 0 && other >= 0 && monitor != other {
				return true
			}
		}
		return false
	})
	addresses := must(c.nodes[0].Router.Registrar.Register(c.ctx, m.id, m.sessions()))
	one, another := c.configs[monitor].Address, c.configs[other].Address
	apart.Store([2]string{one, another}, true)
	apart.Store([2]string{another, one}, true)
	defer apart.Clear()

	var all []batch
	for i := range m.people {
		all = append(all, batch{i, m.reports(i, 0, callSeconds)})
	}
	c.post(addresses, all)
	c.eventually("the webhook hears of the host's uplink", func() bool {
		_, told := heard.Load(m.id)
		return told
	})
	check(t, c.backUp(monitor, io.Discard))
	check(t, c.despiteStalls(func() error { return c.nodes[monitor].Router.Erasures.EraseRoom(c.ctx, m.id) }))
}

// Every shard ends up with a copy at each end of the broken link.
func TestADrainEndsBesideABrokenLink(t *testing.T) {
	t.Parallel()
	c := plan(t, 4, node.Config{})
	var apart atomic.Value
	for i := range c.configs {
		self := c.configs[i].Address
		c.configs[i].Dial = dialUnless(func(to string) bool {
			return apart.Load() == [2]string{self, to} || apart.Load() == [2]string{to, self}
		})
	}
	check(t, c.found("", nil))
	apart.Store([2]string{c.configs[1].Address, c.configs[2].Address})
	drained := c.configs[3].Address
	c.eventually("the drain is accepted", func() bool {
		return c.nodes[0].Change(c.ctx, placement.Change{Action: placement.Drain, Addr: drained}) == nil
	})
	c.eventually("every copy has left the node", func() bool {
		layout, _ := c.nodes[0].Route.Map()
		for _, group := range layout.Groups {
			if group.Moving() || group.On(layout.NodeAt(drained).ID) != 0 {
				return false
			}
		}
		return true
	})
	for _, n := range c.nodes[:3] {
		c.eventually("the nodes that stay are ready", func() bool { return n.Ready() == nil })
	}
}
