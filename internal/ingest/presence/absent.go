package presence

import (
	"time"

	"example.com/freezeframe/internal/lane/watermark"
)

// nodeAbsence outlasts the 50 s for which a node that hangs can keep its clients, and pause the allowance.
const nodeAbsence = time.Minute

// awaitAbsent has every room wait for the registrations that fail at a gateway which is away, and so cannot tell of them.
// That lasts while it is away and as long again, up to the time for a retry, but ends within a limit of when it was last heard.
func (w *Watch) awaitAbsent(now time.Time, allowance time.Duration) {
	retry := min(refusedFor, allowance)
	await := func(joinedAt int64, away, least, limit time.Duration) {
		if away < limit {
			w.awaited.add(watermark.EveryRoom, wait{joinedAt, now.Add(min(max(away, least), retry, limit-away))})
		}
	}
	for _, f := range w.gateways {
		switch from, away := f.heard.Add(-beaconEvery).UnixMilli(), now.Sub(f.heard); {
		case f.hearsay:
		case f.Goodbye:
			await(from, away, reconnectTime, retry)
		case away <= overdueAfter:
		case f.Stateless:
			await(from, away, 0, min(allowance, strandedTime))
		default:
			await(from, away, 0, min(allowance, nodeAbsence))
		}
	}
	// A node that has started since an edge fell silent never heard it. Those that ran on know when none was missing.
	if from := time.UnixMilli(w.toldFull); w.liveEdges(now) < w.edges && from.Before(w.started) && now.Sub(from) > silentAfter {
		await(from.Add(-beaconEvery).UnixMilli(), now.Sub(from), 0, min(allowance, strandedTime))
	}
}
