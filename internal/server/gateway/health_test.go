package gateway

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/server/node"
)

func TestAProcessWhoseClockHasJustJumpedIsNotReady(t *testing.T) {
	var ahead atomic.Int64
	// With no seeds it calls nobody, so nothing confirms its clock.
	client := dispatch.New(dispatch.Config{Peers: new(rpc.Client), Now: func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }})
	t.Cleanup(func() { _ = client.Close() })
	h := &health{member: &node.Node{Route: client}, joined: time.Now().Add(-time.Hour)}
	for errors.Is(h.ready(), errClockUnknown) {
		time.Sleep(50 * time.Millisecond)
	}
	ahead.Store(int64(time.Minute))
	if err := h.ready(); !errors.Is(err, errClockUnknown) {
		t.Errorf("just after a jump: %v", err)
	}
}
