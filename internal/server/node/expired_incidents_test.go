package node_test

import (
	"testing"
	"time"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/server/node"
)

func TestAListOfIncidentsInAPartlyExpiredSpanSaysSo(t *testing.T) {
	t.Parallel()
	c := start(t, 1, node.Config{Lateness: time.Second, Retention: time.Hour, SealEvery: 200 * time.Millisecond})
	expiredSince := func(ago time.Duration) int64 {
		span := clock.Span{From: time.Now().Add(-ago).UnixMilli(), To: clock.Always.To}
		list, _ := c.nodes[0].Router.ListIncidents(c.ctx, &incident.Filter{Span: span, Limit: 1}, false)
		return list.ExpiredBefore
	}
	c.eventually("a list of two hours says what has expired", func() bool { return expiredSince(2*time.Hour) > 0 })
	if got := expiredSince(time.Minute); got != 0 {
		t.Errorf("a list of the last minute lacks what began before %d", got)
	}
}
