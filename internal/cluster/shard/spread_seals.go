package shard

import "time"

// A crowded shard's seal would keep a core busy for seconds. On a node of five cores, two of those and the collector leave none for tickets,
// though most are idle at other times. So it rests between sessions, and a node's seals add up to a steady half a core.

const (
	// A seal is spread over one part in spreadShare of its stretch's length, which adds as much to the time that reports stay in memory.
	spreadShare = 4
	// A rest costs the coder its caches, so none is shorter than leastRest. One of mostRest is soon over if the seal is then awaited.
	leastRest, mostRest = 50 * time.Millisecond, 100 * time.Millisecond
)

// spreading is one seal's schedule. With the zero value it never rests.
type spreading struct {
	over, rested time.Duration
}

// restAt returns how long to rest when a share of the coding is done, so long after it began.
func (p *spreading) restAt(done float64, elapsed time.Duration) time.Duration {
	ahead := time.Duration(done*float64(p.over)) - elapsed
	if ahead < leastRest {
		return 0
	}
	return min(ahead, mostRest)
}

// mayRest reports whether nothing waits for a seal of so many bytes, and the reports since have less than half of the room that it leaves them.
func (s *Shard) mayRest(bytes int, done float64) bool {
	return !s.sealer.awaited.Load() && 2*(s.sealer.unsealed.Load()-int64(bytes)) < s.roomBeside(done)
}

// awaitsSeal reports whether the log has something that waits for the seal under way. A backup may be waiting at another copy.
func (s *Shard) awaitsSeal() bool { return s.changed.purge || s.changed.order != nil || s.frozen() }
