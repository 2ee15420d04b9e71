package placement

import (
	"slices"
	"time"

	"example.com/freezeframe/internal/lib/apierr"
)

// Nothing says when a request without a version was sent, and a proxy or a stopped node may have held it. So for a while
// it cannot undo what a change with a version has decided. Two without one cannot be ordered, and both are taken,
// unless they would lose data: none shortens the retention.

// heldFor is longer than proxies keep a request waiting.
const heldFor = 10 * time.Minute

var errMayBeHeld = apierr.New(apierr.Invalid, "this would undo a change of the last %s, and may have been sent before it, so it was not made; "+
	"give the map_version of /v1/status, as the commands do, or send it again later", FormatDuration(heldFor))

var errUnorderedLoss = apierr.New(apierr.Invalid, "a shorter retention needs the map_version of /v1/status, so that a request that was held up on its way deletes nothing; "+
	"give it, or use the settings command")

// againstUnversioned says why a change without a version must not make the next map.
func (m *Map) againstUnversioned(next *Map, now int64) error {
	switch {
	case next.Settings.Retention < m.Settings.Retention:
		return errUnorderedLoss
	case m.undoesDecision(next, now):
		return errMayBeHeld
	}
	return nil
}

// Decision is what a change was about: some settings, or the node at Addr.
type Decision struct {
	At       int64
	Addr     string   `cbor:",omitempty"`
	Settings Settings `cbor:",omitzero"`
	// Spared marks a drain that has called off the node's removal.
	Spared bool `cbor:",omitempty"`
}

func (d Decision) lapsed(now int64) bool { return max(now-d.At, d.At-now) > heldFor.Milliseconds() }

func (m *Map) decidedAfter(c *Change) []Decision {
	next := Decision{At: c.Now, Addr: c.Addr, Settings: c.Settings}
	if node := m.NodeAt(c.Addr); node != nil && c.Action == Drain {
		next.Spared = node.State == Removing || slices.ContainsFunc(m.Decided, func(d Decision) bool { return d.Addr == c.Addr && d.Spared && !d.lapsed(c.Now) })
	}
	versioned := c.Seen != 0 && !c.Guessed
	decided := slices.DeleteFunc(slices.Clone(m.Decided), func(d Decision) bool {
		return d.lapsed(c.Now) || versioned && d.Addr == next.Addr && d.Settings == next.Settings
	})
	if versioned {
		return append(decided, next)
	}
	return decided
}

// undoesDecision reports whether the next map differs in anything that has been decided of late.
func (m *Map) undoesDecision(next *Map, now int64) bool {
	was, is := m.Settings, next.Settings
	return slices.ContainsFunc(m.Decided, func(d Decision) bool {
		if d.lapsed(now) {
			return false
		}
		if node := m.NodeAt(d.Addr); node != nil {
			// To remove a node that has been drained goes on the way that the drain began, and undoes nothing.
			carriesOn := node.State == Draining && next.NodeAt(d.Addr).State == Removing && !d.Spared
			return *node != *next.NodeAt(d.Addr) && !carriesOn
		}
		// A decision covers only the settings that it gave.
		retention := d.Settings.Retention != 0 && is.Retention != was.Retention
		lateness := d.Settings.Lateness != 0 && is.Lateness != was.Lateness
		laneSize := d.Settings.LaneSize != 0 && is.LaneSize != was.LaneSize
		return retention || lateness || laneSize
	})
}
