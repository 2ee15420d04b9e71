package node_test

import (
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/ingest/ingesttest"
	"example.com/freezeframe/internal/server/node"
)

// --token-life may be a year. Here sessions of a further lane report for 32 hours, under a short retention, and nobody joins meanwhile.
func TestARoomIsKnownWhileItsReportsAreAcknowledged(t *testing.T) {
	t.Parallel()
	var ahead atomic.Int64
	now := func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
	c := start(t, 1, node.Config{Now: now, LaneSize: 2, Retention: 3 * time.Second, Lateness: time.Second})
	m := call{id: "control-room", relay: "fra-3", opened: now().UnixMilli(), people: 4}
	staying := must(c.nodes[0].Router.Registrar.Register(c.ctx, m.id, m.sessions()))[3]
	batcher := c.batcher(0)
	defer batcher.Close()
	for seq := range 4 {
		ahead.Add(int64(8 * time.Hour))
		time.Sleep(6 * time.Second) // for the jump to count toward the retention
		current := m
		current.opened = now().UnixMilli() - int64(seq+1)*1000
		saved, _, err := ingesttest.Save(c.ctx, batcher, staying, current.reports(3, seq, seq+1))
		if err != nil {
			t.Fatalf("after %d hours the report is refused: %v", 8*(seq+1), err)
		}
		if _, err := c.export(m.id); err != nil {
			t.Fatalf("after %d hours, %d report is acknowledged as saved, and then: %v", 8*(seq+1), saved, err)
		}
	}
}
