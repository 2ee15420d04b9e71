package votes

import (
	"maps"

	"example.com/freezeframe/internal/lane/watermark"
)

// A session that falls silent without an end may come back for as long as its token works, and its room's watermark stays an allowance behind.
// Every crash leaves one, which is too many claims to keep. So after silentFor only the room's relays remember it, as deserted.

// mostDeserted bounds what invented names can cost. Beyond it all relays count as deserted.
const mostDeserted = 4096

// noteDeserted must come before the claims are pruned.
func (b *Book) noteDeserted(logTime watermark.LogTime) {
	for _, h := range b.holds {
		if b.overdue == 0 || !h.hasSilent(logTime) { // nothing lapses as a new shard's allowance first runs out
			continue
		}
		for r, until := range h.relays {
			// The claim of a room that was replayed long after it stopped had lapsed before it was made.
			if lapses := min(h.changed, until*1000) + silentFor; r.name != anyRelay && b.overdue < lapses && lapses <= logTime.Overdue {
				b.deserted[r.name] = max(b.deserted[r.name], h.changed)
			}
		}
	}
	maps.DeleteFunc(b.deserted, func(_ string, since int64) bool { return since+watermark.TokenLife <= logTime.Overdue })
	if len(b.deserted) > mostDeserted {
		var latest int64
		for _, since := range b.deserted {
			latest = max(latest, since)
		}
		b.deserted = map[string]int64{anyRelay: latest}
	}
}

// holdDeserted is part of Advance.
func (b *Book) holdDeserted(logTime watermark.LogTime) {
	for name := range b.deserted {
		r := b.named(name)
		r.limit = min(logTime.Horizon(), b.lease, logTime.Overdue)
	}
}
