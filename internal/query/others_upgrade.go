package query

import (
	"context"
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
)

// Release 4.0.0 counted no vote for somebody who never reached their relay, and a cluster adds those only some time after its upgrade.
// Without them, each such person seems to be the only one. So their verdict is not final until then. No other verdict waits.

// triesMs after its first report, a session that is going to connect has done so.
const triesMs = 8000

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
		if relay := unreachedBy(&own); relay != "" {
			relays = append(relays, relay)
		}
	}
	if len(relays) == 0 || upgrading.LacksVotesUntil(ctx) <= max(0, h.reads().From) {
		return nil
	}
	h.inputs.unstamped = true // no stamp shows when the wait is over
	return relays
}

// unreachedBy returns the relay that a session had still not reached when it should have, if there is one.
func unreachedBy(own *scan.Packed) string {
	// Nearly all sessions have a round trip in every report, and need not be unpacked.
	if !slices.ContainsFunc(own.Rows, func(row account.Row) bool { return row.Layout.Shape.RTT == 0 }) {
		return ""
	}
	whole := account.Account{Session: own.Session, Reports: own.Rows.Unpack()}
	if first := &whole.Reports[0]; episode.NeverConnected(&whole, clock.Instant(first.At.End+triesMs)) {
		return first.Relay
	}
	return ""
}

// awaitVotes keeps some relays open, if the verdict has compared anybody with their newcomers.
func (o *others) awaitVotes(relays []string) {
	for _, relay := range relays {
		if len(o.surveyed) > 0 && !slices.Contains(o.open, relay) {
			o.open = append(o.open, relay)
		}
	}
}
