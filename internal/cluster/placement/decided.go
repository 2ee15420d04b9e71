package placement

import (
	"slices"
	"time"

	"example.com/freezeframe/internal/lib/apierr"
)

// Nothing says when a request without a version was sent, and a proxy or a stopped node may have held it. So for a while
// it cannot undo what a change with a version has decided. Two without one cannot be ordered, and both are taken,
// unless they would lose data: none shortens the retention.

const (
	// decidedVersion is the cluster version from which a map has Decided.
	decidedVersion = 4
	// heldFor is longer than proxies keep a request waiting.
	heldFor = 10 * time.Minute
)

var errMayBeHeld = apierr.New(apierr.Invalid, "this would undo a change of the last %s, and may have been sent before it, so it was not made; "+
	"give the map_version of /v1/status, as the commands do from release 3.0.0, or send it again later", FormatDuration(heldFor))

var errUnorderedLoss = apierr.New(apierr.Invalid, "a shorter retention needs the map_version of /v1/status, so that a request that was held up on its way deletes nothing; "+
	"give it, or use the settings command of release 3.0.0 or later")

// againstUnversioned says why a change without a version must not make the next map.
func (m *Map) againstUnversioned(next *Map, now int64) error {
	switch {
	case m.ClusterVersion() < decidedVersion: // an earlier process may have dropped the version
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
}

func (d Decision) lapsed(now int64) bool { return max(now-d.At, d.At-now) > heldFor.Milliseconds() }

func (m *Map) decidedAfter(c *Change) []Decision {
	if m.ClusterVersion() < decidedVersion {
		return nil
	}
	next := Decision{At: c.Now, Addr: c.Addr, Settings: c.Settings}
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
			return *node != *next.NodeAt(d.Addr)
		}
		return d.Settings.Retention != 0 && is.Retention != was.Retention || d.Settings.Lateness != 0 && is.Lateness != was.Lateness ||
			d.Settings.LaneSize != 0 && is.LaneSize != was.LaneSize
	})
}
