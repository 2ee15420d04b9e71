package node_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

// A node that has lost its disk can be told to found a second cluster at its old address. There it is a majority by itself.
func TestANodeOfAnotherClusterAnswersForNothing(t *testing.T) {
	t.Parallel()
	c := start(t, 3, node.Config{LaneSize: 4})
	s := simulate(9, 16, time.Minute, time.Minute)
	c.play(s)
	check(t, c.nodes[0].Router.PutNote(c.ctx, s.room, "issued/1", []byte("kept")))
	want := must(c.export(s.room))

	c.down()
	other := plan(t, 1, node.Config{LaneSize: 4})
	other.configs[0].Address, other.configs[0].Peers = c.configs[2].Address, nil
	check(t, other.found("", nil))
	other.down()
	alone := other.configs[0]
	c.up()
	router := c.nodes[0].Router
	register := func(stage string) (rooms []string) {
		for i := range 32 { // enough to reach every shard
			rooms = append(rooms, fmt.Sprint(stage, i))
			must(router.Registrar.Register(c.ctx, rooms[i], []report.Session{{ID: "s", Participant: "u"}}))
		}
		return rooms
	}
	c.eventually("the node leads a shard", func() bool {
		return slices.ContainsFunc([]uint32{0, 1, 2, 3}, func(shard uint32) bool { return c.nodes[2].Route.Replicas(shard)[0] == alone.Address })
	})
	register("before-")
	check(t, c.nodes[2].Close())
	c.nodes[2] = must(node.Start(c.ctx, alone))
	c.eventually("the other cluster is ready", func() bool { return c.nodes[2].Ready() == nil })

	for _, room := range register("after-") {
		if _, err := c.nodes[2].Router.Notes(c.ctx, room, ""); err == nil {
			t.Errorf("the other cluster took the registration of %s", room)
		}
	}
	for range 20 {
		if notes, err := router.Notes(c.ctx, s.room, "issued/"); err != nil || len(notes) != 1 {
			t.Fatalf("the notes are %v, with error %v", notes, err)
		}
		if got, err := c.export(s.room); err != nil || !slices.Equal(got, want) {
			t.Fatalf("the recording has %d lines of %d, with error %v", len(got), len(want), err)
		}
	}
}

// The founders have been restored, and a later member has kept its directory.
func TestNoVouchRevivesAClusterBesideTheOneThatWasRestoredFromIt(t *testing.T) {
	t.Parallel()
	c := start(t, 2, node.Config{})
	c.join(node.Config{})
	backup, leftOver := c.backupFile(), c.configs[2]
	c.down()
	c.configs = c.configs[:2]
	for _, founder := range c.configs {
		check(t, os.RemoveAll(founder.Dir))
	}
	check(t, c.found(backup, nil))
	old := must(node.Start(c.ctx, leftOver))
	defer old.Close()
	c.eventually("its vouch is refused, with the way out", func() bool {
		_, err := old.Route.Vouch(c.ctx, leftOver.Address)
		return apierr.Is(err, apierr.Conflict) && strings.Contains(err.Error(), "empty their directories")
	})
	c.down()
	if why := must(old.Route.Status(c.ctx)).AgainstVouching(); why != "" {
		t.Errorf("once the other cluster has stopped, the status says %q", why)
	}
	if _, err := old.Route.Vouch(c.ctx, leftOver.Address); !apierr.Is(err, apierr.Conflict) {
		t.Errorf("while the restored cluster is down, the vouch gives %v", err)
	}
}
