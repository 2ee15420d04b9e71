package presence

import "time"

// sameEvent, in ms, is how far apart two nodes' times of one goodbye may be.
const sameEvent = 1000

// DatesVersion is the cluster version from which a count of edges goes with all its dates.
const DatesVersion = 4

// dates tell which of two nodes' counts of edges is out of date. Times are in Unix ms.
type dates struct {
	// Lowered is when an edge was last retired or given up on, but over sameEvent after the time before.
	// Many goodbyes carry it far ahead of the clock, so it decides only what the others leave open.
	Lowered int64 `cbor:"9,keyasint,omitempty"`
	// Fell is when that edge really left, and Full when all the edges that are expected were last heard.
	Fell int64 `cbor:"10,keyasint,omitempty"`
	Full int64 `cbor:"11,keyasint,omitempty"`
	// GaveUp says that it left with no goodbye, and so perhaps only this node's hearing.
	GaveUp bool `cbor:"12,keyasint,omitempty"`
}

// lower dates the loss of an edge. A clock that has gone back must not make the new count look older.
func (d *dates) lower(now, left time.Time, gaveUp bool) {
	d.Lowered, d.Fell, d.GaveUp = max(now.UnixMilli(), d.Lowered+sameEvent+1), max(left.UnixMilli(), d.Fell, d.Full), gaveUp
}

// asInRelease3 returns the part that releases up to 3.0.0 keep.
func (d dates) asInRelease3() dates { return dates{Lowered: d.Lowered} }

// outdates reports whether one count has fallen since another was last known to be right.
func (d dates) outdates(other dates) bool {
	lead := d.Fell - max(other.Fell, other.Full)
	if d.Fell == 0 || other.Fell == 0 && other.Full == 0 {
		lead = 0
	}
	return lead > sameEvent || lead >= -sameEvent && d.Lowered-other.Lowered > sameEvent
}
