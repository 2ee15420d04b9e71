package node_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/fanout"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

// grow adds nodes, and waits until all the shards that come with them take rooms and nothing moves.
func (c *cluster) grow(nodes, shards int) {
	for len(c.nodes) < nodes {
		c.join(node.Config{})
	}
	c.eventually("the cluster has grown", func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *node.Node) bool {
			m, _ := n.Route.Map()
			return m.RoomShards() != shards || m.Moving()
		})
	})
	time.Sleep(time.Second) // for the shards' logs
}

func shardsOf(addresses []command.Address) (shards []uint32) {
	for _, a := range addresses {
		shards = append(shards, a.Shard)
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

func TestAGrownClusterFindsEveryRoomAndUsesEveryShard(t *testing.T) {
	t.Parallel()
	c := start(t, 3, node.Config{LaneSize: 8})
	// Each show has half of its sessions registered before the cluster grows.
	var shows []*show
	var early [][]command.Address
	for seed := range uint64(10) {
		s := simulate(100+seed, 6, time.Minute, time.Minute)
		shows, early = append(shows, s), append(early, must(c.nodes[0].Router.Registrar.Register(c.ctx, s.room, s.sessions[:3])))
		check(t, c.nodes[0].Router.PutNote(c.ctx, s.room, "issued/1", []byte("kept")))
	}
	c.grow(6, 8)

	moved := 0
	for i, s := range shows {
		addresses := must(c.nodes[5].Router.Registrar.Register(c.ctx, s.room, s.sessions))
		if !slices.Equal(addresses[:3], early[i]) {
			t.Fatalf("sessions of %s have moved", s.room)
		}
		if addresses[3].Shard != addresses[0].Shard {
			moved++
		}
		c.post(addresses, s.batches(rand.New(rand.NewPCG(1, 1))))
	}
	if moved == 0 || moved == len(shows) {
		t.Errorf("%d of %d rooms gave their new sessions a lane on a new shard", moved, len(shows))
	}
	keynote := simulate(120, 64, time.Minute, time.Minute)
	if shards := shardsOf(c.register(keynote)); len(shards) != 8 {
		t.Errorf("a room of eight lanes is on the shards %v", shards)
	}
	c.play(keynote)
	shows = append(shows, keynote)

	var archive bytes.Buffer
	check(t, c.backUp(1, &archive))
	path := filepath.Join(t.TempDir(), "backup.zip")
	check(t, os.WriteFile(path, archive.Bytes(), 0o600))
	restored := restore(t, path, nil, 1, node.Config{})
	for i, s := range shows {
		ask := func(c *cluster, node int) string {
			return must(c.service(node).Verdict(c.ctx, s.room, s.sessions[0].Participant, s.span, query.Options{})).Digest
		}
		lines := must(c.export(s.room))
		if want := len(s.sessions) + len(slices.Concat(s.reports...)); len(lines) != want {
			t.Errorf("%s has %d sessions and reports of %d", s.room, len(lines), want)
		}
		if !slices.Equal(must(restored.export(s.room)), lines) || ask(c, 3) != ask(restored, 0) {
			t.Errorf("%s differs once it is restored", s.room)
		}
		if notes := must(c.nodes[4].Router.Notes(c.ctx, s.room, "issued/")); s != keynote && len(notes) != 1 {
			t.Errorf("%s has the notes %v", s.room, notes)
		}
		check(t, c.nodes[i%6].Router.Erasures.EraseRoom(c.ctx, s.room))
		if _, err := c.export(s.room); !apierr.Is(err, apierr.UnknownRoom) {
			t.Errorf("%s was erased, and its export gives %v", s.room, err)
		}
	}
	if idle := slices.IndexFunc(c.status().Nodes, func(n dispatch.NodeStatus) bool { return n.Copies != 4 }); idle >= 0 {
		t.Errorf("copies are uneven: %+v", c.status().Nodes)
	}
}

func TestAProcessWithAnOldMapRefusesRatherThanLeaveAShardOut(t *testing.T) {
	t.Parallel()
	c := start(t, 3, node.Config{})
	old, _ := c.nodes[0].Route.Map()
	frozen := dispatch.New(dispatch.Config{Peers: c.nodes[0].Peers, Map: old})
	check(t, frozen.Close()) // it polls no more
	stale := fanout.New(frozen, c.nodes[0].Peers, 0, time.Now)
	c.grow(4, 6)

	var room string
	session := []report.Session{{ID: "s", Participant: "u", JoinedAt: time.Now().UnixMilli()}}
	for i := 0; room == "" || must(c.nodes[0].Router.Registrar.Register(c.ctx, room, session))[0].Shard < 4; i++ {
		room = fmt.Sprint("room-", i)
	}
	_, stays := stale.Stays(c.ctx, &scan.StaysQuestion{Participant: "u", Span: clock.Span{From: session[0].JoinedAt - 1, To: session[0].JoinedAt + 1}, Limit: 1000})
	_, notes := stale.Notes(c.ctx, room, "")
	for what, err := range map[string]error{
		"stays": stays, "notes": notes,
		"votes":  must(stale.Votes(c.ctx, &query.VotesQuestion{Whole: true})).Gap,
		"export": stale.Export(c.ctx, room, clock.Always, io.Discard),
	} {
		if !apierr.Is(err, apierr.Unavailable) || !strings.Contains(err.Error(), "added") {
			t.Errorf("%s: %v", what, err)
		}
	}
}

// While shards are added, two processes register the same session of each new room at once. Both must get the same place.
func TestNoRoomIsMadeTwiceWhileShardsAreAdded(t *testing.T) {
	t.Parallel()
	c := start(t, 3, node.Config{})
	routers, grown := slices.Clone(c.nodes), make(chan struct{})
	var places []command.Address
	var racing sync.WaitGroup
	session := []report.Session{{ID: "s", Participant: "u", JoinedAt: time.Now().UnixMilli()}}
	racing.Go(func() {
		for {
			room := fmt.Sprint("room-", len(places))
			var got [2]command.Address
			var both sync.WaitGroup
			for i := range got {
				both.Go(func() { got[i] = must(routers[i].Router.Registrar.Register(c.ctx, room, session))[0] })
			}
			both.Wait()
			if got[0] != got[1] {
				t.Errorf("%s is at %+v and at %+v", room, got[0], got[1])
			}
			places = append(places, got[0])
			select {
			case <-grown:
				if len(shardsOf(places)) == 8 || t.Failed() {
					return
				}
			default:
			}
		}
	})
	c.grow(4, 6)
	c.grow(6, 8)
	close(grown)
	racing.Wait()
	for i, want := range places {
		if got := must(c.nodes[5].Router.Registrar.Register(c.ctx, fmt.Sprint("room-", i), session))[0]; got != want {
			t.Fatalf("room-%d was at %+v, and is now at %+v", i, want, got)
		}
	}
}
