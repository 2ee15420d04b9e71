package node_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

// Node 2 restarts on its own disk, with one flipped bit in its log, and is cut off from the other two, which serve.
// It gets a vouch. The rooms that the other two acknowledged meanwhile must survive that.
func TestAVouchForOneNodeLosesNoRoomThatTheOtherTwoHave(t *testing.T) {
	t.Parallel()
	var cut atomic.Bool
	c := start(t, 3, node.Config{SealEvery: time.Second})
	c.down()
	for i := range c.configs {
		c.configs[i].Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			if cut.Load() && (i == 2 || addr == c.configs[2].Address) {
				return nil, errors.New("no route")
			}
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		}
	}
	c.up()
	time.Sleep(3 * time.Second) // some checkpoints
	check(t, c.nodes[2].Close())
	cut.Store(true)
	newest := slices.Max(must(filepath.Glob(filepath.Join(c.configs[2].Dir, "log", "*.log"))))
	data := must(os.ReadFile(newest))
	data[len(data)/3] ^= 1
	check(t, os.WriteFile(newest, data, 0o600))
	c.nodes[2] = must(node.Start(c.ctx, c.configs[2]))

	var rooms []string
	for i := range 20 {
		rooms = append(rooms, fmt.Sprint("room-", i))
		must(c.nodes[0].Router.Registrar.Register(c.ctx, rooms[i], []report.Session{{ID: "s", Participant: "u", JoinedAt: time.Now().UnixMilli()}}))
	}
	c.eventually("it waits for its peers", func() bool {
		return slices.ContainsFunc(must(c.nodes[2].Route.Status(c.ctx)).Nodes, func(n dispatch.NodeStatus) bool { return n.NeedsVouch })
	})
	must(c.nodes[2].Route.Vouch(c.ctx, c.configs[2].Address))
	cut.Store(false)
	c.hasRooms(rooms)
}

// hasRooms waits until every node is ready, and knows the rooms.
func (c *cluster) hasRooms(rooms []string) {
	c.t.Helper()
	for at, n := range c.nodes {
		c.eventually("the nodes are ready", func() bool { return n.Ready() == nil })
		for _, room := range rooms {
			var err error
			c.eventually("a node answers", func() bool {
				_, err = n.Router.Notes(c.ctx, room, "")
				return !apierr.Is(err, apierr.Unavailable)
			})
			if err != nil {
				c.t.Errorf("node %d says of an acknowledged room: %v", at, err)
			}
		}
	}
}

// A node runs alone, and its directory is copied after a clean stop. The cluster grows to three. Then the copy is put back.
func TestAFounderOnADirectoryFromBeforeTheClusterGrewLosesNothing(t *testing.T) {
	t.Parallel()
	c := start(t, 1, node.Config{})
	register := func(at int, room string, within time.Duration) error {
		ctx, cancel := context.WithTimeout(c.ctx, within)
		defer cancel()
		_, err := c.nodes[at].Router.Registrar.Register(ctx, room, []report.Session{{ID: "s", Participant: "u", JoinedAt: time.Now().UnixMilli()}})
		return err
	}
	check(t, register(0, "alone", patience))
	c.down()
	old := filepath.Join(t.TempDir(), "old")
	check(t, os.CopyFS(old, os.DirFS(c.configs[0].Dir)))
	c.up()
	c.join(node.Config{})
	c.join(node.Config{})
	c.eventually("every shard has three copies", func() bool {
		m, _ := c.nodes[0].Route.Map()
		for _, g := range m.Groups {
			if len(g.Members) < 3 || g.Moving() {
				return false
			}
		}
		return true
	})
	rooms := []string{"a", "b", "c", "d", "e", "f", "g", "h"}
	for _, room := range rooms {
		check(t, register(1, room, patience))
	}

	// All three stop, and the founder is the first to start again.
	c.down()
	check(t, os.RemoveAll(c.configs[0].Dir))
	check(t, os.Rename(old, c.configs[0].Dir))
	c.nodes = []*node.Node{must(node.Start(c.ctx, c.configs[0]))}
	ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
	defer cancel()
	if _, err := c.nodes[0].Router.Notes(ctx, rooms[0], ""); !apierr.Is(err, apierr.Unavailable) {
		t.Errorf("alone, the founder's readiness is %v, and it says of an acknowledged room: %v", c.nodes[0].Ready(), err)
	}
	if register(0, "acknowledged-alone", 3*time.Second) == nil {
		t.Fatal("alone, the founder acknowledged a registration")
	}
	for _, config := range c.configs[1:] {
		c.nodes = append(c.nodes, must(node.Start(c.ctx, config)))
	}
	c.hasRooms(rooms)
}

// Three of nine nodes, neighbours by address, share a time server that is five minutes ahead. Most clocks are right.
func TestAMinorityOfWrongClocksGivesNoTime(t *testing.T) {
	t.Parallel()
	c := start(t, 9, node.Config{})
	c.down()
	wrong := slices.Sorted(slices.Values(c.configs[0].Peers))[6:]
	c.nodes = make([]*node.Node, len(c.configs))
	for i := range c.configs {
		if slices.Contains(wrong, c.configs[i].Address) {
			c.configs[i].Now = func() time.Time { return time.Now().Add(5 * time.Minute) }
		}
		c.nodes[i] = must(node.Start(c.ctx, c.configs[i]))
	}
	c.eventually("just the right clocks are trusted", func() bool {
		return !slices.ContainsFunc(c.status().Nodes, func(n dispatch.NodeStatus) bool {
			return !n.Reachable || n.ClockTrusted == slices.Contains(wrong, n.Addr)
		})
	})
}
