package query

import (
	"context"
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
)

// Release 4.0.0 counted no vote for somebody who never reached their relay, and a cluster adds those only some time after its upgrade.
// Without them, each such person seems to be the only one. So their verdict has the votes of its own minutes added first, and is not final
// until then. No other verdict waits.

// triesMs after its first report, a session that is going to connect has done so.
const triesMs = 8000

// Upgrading is a Rooms that may lack such votes.
type Upgrading interface {
	// LacksVotes reports whether it may in a span, as of the call. If so, it adds those before any others.
	LacksVotes(ctx context.Context, span clock.Span) bool
}

// relaysLackingVotes returns the relays that the person could not reach, if the votes of others like them may be missing.
// It must come before the votes are read.
func (d *Service) relaysLackingVotes(ctx context.Context, h *hearing) (relays []string) {
	upgrading, may := d.rooms.(Upgrading)
	if !may {
		return nil
	}
	var trying clock.Span
	for _, own := range h.first.Accounts.Of(h.participant) {
		if relay := unreachedBy(&own); relay != "" {
			relays, trying = append(relays, relay), trying.Cover(untilAnswered(own.Rows))
		}
	}
	const surveyMs = relayvote.ChronicSeconds*1000 + triesMs
	if len(relays) == 0 || !upgrading.LacksVotes(ctx, trying.Widen(surveyMs, surveyMs).Intersect(h.reads())) {
		return nil
	}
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

// untilAnswered returns the time of a session's reports before the first with a round trip.
func untilAnswered(rows account.Rows) (span clock.Span) {
	for _, row := range rows {
		span = span.Cover(clock.Instant(row.At.End))
		if row.Layout.Shape.RTT != 0 {
			break
		}
	}
	return span
}

// awaitVotes keeps some relays open, if the verdict has compared anybody with their newcomers.
func (o *others) awaitVotes(relays []string) {
	for _, relay := range relays {
		if o.surveyed && !slices.Contains(o.open, relay) {
			o.open = append(o.open, relay)
		}
	}
}
