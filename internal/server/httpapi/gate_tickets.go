package httpapi

import (
	"context"
	"runtime"
	"time"

	"example.com/freezeframe/internal/cluster/fanout"
)

// A turn stands for a share of the CPU. So a ticket holds none while it only waits for the network: before it is heard, for
// the other regions to say how far their logs are, and afterwards, for its final verdict to be stored.
// One that asks something dear of a large room gives its turn up too. The nodes' queue for such questions then bounds it.
// So does one that has waited long for other rooms' votes or cohorts, which are gathered once for all tickets.

type turnKey struct{}

// admitTicket runs a ticket's work in its turn, under a context whose reads include all that was acknowledged before the call.
func (s *Server) admitTicket(ctx context.Context, room string, work func(context.Context) error) error {
	return s.gates.tickets.wait(room, func() error {
		ctx := s.Rooms.AsOfNow(ctx)
		return s.gates.tickets.passUntil(ctx, room, func(leave func()) error {
			return work(fanout.OnDearRounds(context.WithValue(ctx, turnKey{}, leave), leave))
		})
	})
}

// endTurn lets the next ticket in while this one goes on, unless the CPU is what it would wait for. More tickets would then
// only slow the log that must store this one's final, until most were judged in vain.
func endTurn(ctx context.Context) {
	if leave, has := ctx.Value(turnKey{}).(func()); has && hasSpareCPU() {
		leave()
	}
}

// hasSpareCPU reports whether a goroutine that gives way is soon run again.
func hasSpareCPU() bool {
	const soon = time.Millisecond
	began := time.Now()
	runtime.Gosched()
	return time.Since(began) < soon
}
