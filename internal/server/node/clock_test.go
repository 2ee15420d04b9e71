package node_test

import (
	"encoding/json"
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

// A jump leaves things as an outage does: no clock is trusted, and the shard's last tick is old.
func TestASessionNeverJoinsAtAnOldTick(t *testing.T) {
	var ahead atomic.Int64
	now := func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
	c := start(t, 1, node.Config{Now: now, Lateness: time.Second, Retention: time.Hour})
	router := c.nodes[0].Router
	must(router.Registrar.Register(c.ctx, "r", []report.Session{{ID: "first", Participant: "u"}}))
	c.eventually("the shard has had a tick", func() bool {
		at := now().UnixMilli()
		v, err := c.service(0).Verdict(c.ctx, "r", "u", clock.Span{From: at - 1000, To: at}, query.Options{})
		return err == nil && v.Watermark > 0
	})

	ahead.Store(int64(time.Minute))
	asked := now().UnixMilli()
	c.eventually("the session is registered", func() bool {
		_, err := router.Registrar.Register(c.ctx, "r", []report.Session{{ID: "second", Participant: "u"}})
		if !apierr.Is(err, apierr.Unavailable) {
			check(t, err)
		}
		return err == nil
	})
	var second report.Session
	check(t, json.Unmarshal([]byte(must(c.export("r"))[1]), &second))
	if second.ID != "second" || second.JoinedAt < asked {
		t.Errorf("%+v was registered after %d", second, asked)
	}
}
