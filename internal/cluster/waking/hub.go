package waking

import (
	"context"
	"sync/atomic"
	"time"

	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/lib/cborenc"
)

// An edge that has a hub uses these in place of AlarmMethod and CallsMethod. They are for the lanes of the whole cluster.
const (
	HubAlarmMethod = "hub-alarm.v1"
	HubCallsMethod = "hub-calls.v1"
)

// Hub stands in for all the edges that hand their traffic to one node. To the boards it is one gateway, and to those edges the only board.
type Hub struct {
	// gateway has no sessions, and only adds up the alarms. board weighs nothing, and only keeps the calls.
	gateway *Sleepers
	board   *Board
	askedAt atomic.Pointer[time.Time]
}

// ServeHub answers the edges. Nothing is passed on unless the hub runs.
func ServeHub(on *rpc.Server) *Hub {
	h := &Hub{gateway: NewSleepers(), board: NewBoard(nil)}
	on.Handle(HubCallsMethod, rpc.Answer(func(ctx context.Context, after *uint64) (news, error) {
		h.askedAt.Store(new(time.Now()))
		return h.board.await(ctx, after)
	}))
	on.HandleMessage(HubAlarmMethod, func(body []byte) {
		var raised alarms
		if cborenc.Unmarshal(body, &raised) == nil {
			h.gateway.raise(raised)
		}
	})
	return h
}

// Run passes on the alarms, and listens to every node while some edge listens here, until ctx ends.
func (h *Hub) Run(ctx context.Context, cluster Cluster) {
	cluster.restPerNode = hubsRestPerNode
	cluster.exchange(ctx, h.gateway, h.hasEdges, h.repost)
}

func (h *Hub) hasEdges(now time.Time) bool {
	at := h.askedAt.Load()
	return at != nil && now.Sub(*at) < 2*longestWait
}

// repost hurries, as the board that made the calls has kept them for as long as they could wait.
func (h *Hub) repost(calls []call, now time.Time) {
	b := h.board
	b.mu.Lock()
	defer b.mu.Unlock()
	b.forget(now)
	for _, c := range calls {
		b.posts = append(b.posts, post{c, now})
	}
	b.ring()
}
