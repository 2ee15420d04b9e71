package fanout

import (
	"context"
	"slices"
	"time"

	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/window"
)

// On a large room, a timeline or the host's own ticket costs a hundred times what a viewer's ticket does. Such dear questions
// share nothing with the others: no batch, no place in a node's queue and no turn at the gateway.

// dear reports whether a question's cost grows with the room's sessions or relays.
func dear(q *scan.Question) bool {
	const longestMs, mostListed = 15 * 60_000, 256
	switch {
	case q.Everyone, q.Extent, q.Suggest != nil, q.Crowd != nil, q.Uplink != nil, q.Toll != nil:
		return true
	case q.Late == nil: // it is no round of a verdict
		return q.Windows != nil || q.Accounts != nil
	case q.Late.Length() > longestMs:
		return true
	case q.Windows == nil:
		return false
	}
	return len(q.Windows.Attached) > 0 ||
		slices.ContainsFunc(q.Windows.Grids, func(g window.Grid) bool { return g.Relay == "" }) ||
		slices.ContainsFunc(q.Windows.Probes, func(p window.Probe) bool { return p.Witnesses > mostListed })
}

// apart reports whether a request is a dear question on a large room.
func (r *askRequest) apart() bool {
	q := r.Questions[0]
	ofFewPeople := r.Only != nil && q.Late == nil && q.Windows == nil
	// While reports are behind, many a panel is too thin. Probes of everybody would then take all the places of the tickets that need none.
	return batched(&r.Room) && dear(q) && !ofFewPeople || r.besidePanel()
}

type stepAsideKey struct{}

// OnDearRounds returns a context under which stepAside is called before each dear round on a large room, and during a long wait for other rooms.
func OnDearRounds(ctx context.Context, stepAside func()) context.Context {
	return context.WithValue(ctx, stepAsideKey{}, stepAside)
}

// isTicket reports whether a context comes from OnDearRounds.
func isTicket(ctx context.Context) bool { return ctx.Value(stepAsideKey{}) != nil }

// othersWait is more than other rooms' votes or cohorts take if they have been gathered already.
const othersWait = 50 * time.Millisecond

// stepAsideIfSlow is for a wait for other rooms, which tickets share and which has bounds of its own. A ticket that kept its turn
// meanwhile would keep out those that need no other room, and its slowness would be taken for an overload of its own.
func stepAsideIfSlow(ctx context.Context) (stop func() bool) {
	return time.AfterFunc(othersWait, func() { stepAside(ctx) }).Stop
}

func stepAside(ctx context.Context) {
	if do, wanted := ctx.Value(stepAsideKey{}).(func()); wanted {
		do()
	}
}
