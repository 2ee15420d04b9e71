package votes

import (
	"maps"

	"example.com/freezeframe/internal/lane/watermark"
)

// A room whose clients fall silent without an end may come back for as long as their tokens work, and its own watermark stays an allowance behind.
// Every crash leaves one, which is too many claims to keep. So after silentFor only its relays remember it, as deserted.

// mostDeserted bounds what invented names can cost. Beyond it all relays count as deserted.
const mostDeserted = 4096

// noteDeserted must come before the claims are pruned.
func (b *Book) noteDeserted(logTime watermark.LogTime) {
	maps.DeleteFunc(b.deserted, func(_ string, since int64) bool { return since+watermark.TokenLife <= logTime.Overdue })
	for _, h := range b.lanes {
		if !h.Unended || h.changed > logTime.Overdue {
			continue
		}
		for r, until := range h.relays {
			wasOwed := h.owes(r, until, watermark.LogTime{Overdue: h.changed})
			if wasOwed && min(h.changed, until*1000) <= logTime.Overdue-silentFor && h.changed+watermark.TokenLife > logTime.Overdue {
				b.deserted[r.name] = max(b.deserted[r.name], h.changed)
			}
		}
	}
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
