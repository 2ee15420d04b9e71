package votes

import (
	"maps"

	"example.com/freezeframe/internal/lane/watermark"
)

// A session that falls silent without an end may come back for as long as its token works, and its room's watermark stays an allowance behind.
// Every crash leaves one, which is too many claims to keep. So after silentFor only the names of its lane's relays are kept, as deserted.

// mostDeserted bounds the names. Beyond it they lose their lanes, and if they are still too many, all relays count as deserted.
const mostDeserted = 4096

// anyLane has the deserted relays that no lane's end can release. It is no lane's id.
const anyLane = 0

// deserted has, by lane and relay, the time from which the silence counts.
type deserted map[uint64]map[string]int64

func (d deserted) add(lane uint64, relay string, since int64) {
	if d[lane] == nil {
		d[lane] = map[string]int64{}
	}
	d[lane][relay] = max(d[lane][relay], since)
}

func (d deserted) clone() deserted {
	all := make(deserted, len(d))
	for lane, relays := range d {
		all[lane] = maps.Clone(relays)
	}
	return all
}

// merged returns them without their lanes, and under the names that rename gives.
func (d deserted) merged(rename func(relay string) string) deserted {
	all := deserted{}
	for _, relays := range d {
		for relay, since := range relays {
			all.add(anyLane, rename(relay), since)
		}
	}
	return all
}

// noteDeserted must come before the claims are pruned.
func (b *Book) noteDeserted(logTime watermark.LogTime) {
	for _, h := range b.holds {
		if b.overdue == 0 || !b.hasSilent(h, logTime) { // nothing lapses as a new shard's allowance first runs out
			continue
		}
		for r, until := range h.relays {
			// The claim of a room that was replayed long after it stopped had lapsed before it was made.
			if lapses := min(h.changed, until*1000) + silentFor; r.name != anyRelay && b.overdue < lapses && lapses <= logTime.Overdue {
				b.deserted.add(h.lane, r.name, h.changed)
			}
		}
	}
	var names int
	for lane, relays := range b.deserted {
		maps.DeleteFunc(relays, func(_ string, since int64) bool { return since+watermark.TokenLife <= logTime.Overdue })
		if h := b.lanes[lane]; len(relays) == 0 || h != nil && !b.hasSilent(h, logTime) {
			delete(b.deserted, lane)
		} else {
			names += len(relays)
		}
	}
	if names > mostDeserted {
		b.deserted = b.deserted.merged(func(relay string) string { return relay })
	}
	if len(b.deserted[anyLane]) > mostDeserted {
		b.deserted = b.deserted.merged(func(string) string { return anyRelay })
	}
}

// eachDeserted may visit a relay twice.
func (b *Book) eachDeserted(visit func(*relay)) {
	for _, relays := range b.deserted {
		for name := range relays {
			visit(b.named(name))
		}
	}
}
