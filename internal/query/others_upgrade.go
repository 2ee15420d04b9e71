package query

import (
	"context"
	"slices"

	"example.com/freezeframe/internal/diagnosis/relaysign"
)

// Release 4.0.0 counted no vote for somebody who never reached their relay, and a cluster adds those only some time after its upgrade.
// Without them, each such person seems to be the only one. So their verdict is not final until then. No other verdict waits.

// Upgrading is a Rooms that may lack such votes.
type Upgrading interface {
	// LacksVotesUntil returns the time before which it may, as of the call, or 0.
	LacksVotesUntil(ctx context.Context) int64
}

// relaysLackingVotes returns the relays that the person could not reach, if the votes of others like them may be missing.
// It must come before the votes are read.
func (d *Service) relaysLackingVotes(ctx context.Context, h *hearing) (relays []string) {
	upgrading, may := d.rooms.(Upgrading)
	if !may {
		return nil
	}
	for _, own := range h.first.Accounts.Of(h.participant) {
		for _, row := range own.Rows {
			if relay := row.Layout.Shape.Relay; relaysign.Unconnected(row.Layout) && h.span.Contains(row.At.End) && !slices.Contains(relays, relay) {
				relays = append(relays, relay)
			}
		}
	}
	if len(relays) == 0 || upgrading.LacksVotesUntil(ctx) <= max(0, h.reads().From) {
		return nil
	}
	h.inputs.unstamped = true // no stamp shows when the wait is over
	return relays
}

// awaitVotes keeps some relays open, if the verdict has compared anybody with their newcomers.
func (o *others) awaitVotes(relays []string) {
	for _, relay := range relays {
		if len(o.surveyed) > 0 && !slices.Contains(o.open, relay) {
			o.open = append(o.open, relay)
		}
	}
}
