package node_test

import (
	"context"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/server/node"
)

// A restore repeats the erasure of a room that the backup lacks. Its command is held up while shards are added.
func TestARepeatedErasureGivesNoRoomASecondHome(t *testing.T) {
	t.Parallel()
	c := start(t, 3, node.Config{Lateness: time.Second})
	connect := func(config node.Config) *node.Node {
		config.Peers, config.Secrets = c.configs[0].Peers, c.configs[0].Secrets
		n := must(node.Connect(c.ctx, config))
		t.Cleanup(func() { _ = n.Close() })
		return n
	}
	links := new(cutLinks)
	cutOff := connect(node.Config{Dial: links.dial})
	m := call{id: movingRoom("weekly-"), relay: "fra-3", opened: time.Now().Add(-10 * time.Minute).UnixMilli(), people: 5, hit: true, uplink: true}
	_ = cutOff.Router.PutNote(c.ctx, m.id, "none", nil) // so it has its connections
	time.Sleep(2 * time.Second)
	_ = links.cutDuring(c, time.Second, func(ctx context.Context) error {
		return cutOff.Router.Erasures.EraseAgain(ctx, m.id, "", time.Now().Add(-day).UnixMilli())
	})
	c.grow(4, 6)
	first := c.hold(m)
	final := c.finalOn(m)
	links.cut.Unlock()
	time.Sleep(time.Second)

	// The backend renews a token, through processes that have not seen the room yet.
	for range 20 {
		edge := connect(node.Config{})
		again := must(edge.Router.Registrar.Register(c.ctx, m.id, m.sessions()[1:2]))[0]
		if again == first[1] {
			continue
		}
		t.Errorf("one session has two places: %+v and %+v", first[1], again)
		c.post([]command.Address{again}, []batch{{0, m.reports(1, 0, callSeconds)}})
		var v *verdict.Verdict
		within(10*time.Second, func() bool {
			v = must(query.New(edge.Router, time.Now).Verdict(c.ctx, m.id, "u-1", m.span(), query.Options{}))
			return v.Status != verdict.Provisional
		})
		if v.Digest != final.Digest {
			t.Errorf("one process says %q (%s), and another %q (%s)", final.Sentence, final.Status, v.Sentence, v.Status)
		}
		return
	}
}
