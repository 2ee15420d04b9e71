package placement

import (
	"cmp"
	"fmt"
	"time"

	"example.com/freezeframe/internal/lib/apierr"
)

// The settings of a cluster whose founders gave none.
const (
	DefaultLateness  = 120 * time.Second
	DefaultRetention = 7 * 24 * time.Hour
	// DefaultLaneSize is in sessions. Each round of a ticket waits for its slowest lane,
	// so few are better than many, while one is still a small part of a shard's load.
	// See journal/storm-on-a-million.md.
	DefaultLaneSize = 16384
	// MaxLaneSize keeps one lane's share of a keynote within what one core can apply.
	MaxLaneSize = 65536
)

// Settings decide what is kept and how it is judged, so they belong to the cluster and not to a process. Zero means not given.
type Settings struct {
	Lateness, Retention time.Duration
	LaneSize            int
}

// Or fills in what s does not give.
func (s Settings) Or(other Settings) Settings {
	return Settings{cmp.Or(s.Lateness, other.Lateness), cmp.Or(s.Retention, other.Retention), cmp.Or(s.LaneSize, other.LaneSize)}
}

// Max takes the greater of each, which is the one that loses no data and closes no window early.
func (s Settings) Max(other Settings) Settings {
	return Settings{max(s.Lateness, other.Lateness), max(s.Retention, other.Retention), max(s.LaneSize, other.LaneSize)}
}

// FirstSettings returns the settings of a cluster that has none yet, from its nodes' flags and from what its data
// was kept under, if it was upgraded or restored.
//
// Stored settings are the operator's last word, while flags stay on a command line long after a command has overruled them.
// Only release 1.0.0 stored none, and went by its flags. Even there no flag shortens the retention of the data.
func FirstSettings(flags, inherited Settings) Settings {
	if inherited.stored() {
		return inherited
	}
	flags.Retention = max(flags.Retention, inherited.Retention)
	return flags.Or(inherited).Or(Settings{DefaultLateness, DefaultRetention, DefaultLaneSize})
}

// stored reports whether the settings that a shard was kept under are its cluster's, and not worked out from its ticks.
func (s Settings) stored() bool { return s.LaneSize != 0 }

// UnknownRetention keeps everything, in a cluster whose backup does not show how long it should. No operator would choose this number.
const UnknownRetention = 49_999 * 24 * time.Hour

// RetentionWasBuildingUp reports whether the retention that a shard was kept under is only the least that it can have been.
// Release 1.0.0 stored no settings, so it is worked out from what had expired. That gives the round number of a flag, unless
// the flag had been raised since, or nothing had ever expired.
func (s Settings) RetentionWasBuildingUp() bool {
	const sinceTheEpoch = 50 * 365 * 24 * time.Hour
	return !s.stored() && s.Retention%time.Second != 0 && s.Retention < sinceTheEpoch
}

// Warnings says what an operator should put right, given a process's flags.
func (s Settings) Warnings(flags Settings) []string {
	if s.Retention != UnknownRetention {
		return s.Ignored(flags)
	}
	return append(s.Ignored(flags), "nothing expires, as the backup does not show its retention: run \"freezeframe settings --set-retention TIME --delete-older\"")
}

// Ignored describes each of a process's flags that the cluster's settings overrule.
func (s Settings) Ignored(flags Settings) (warnings []string) {
	note := func(flag string, given, used any) {
		if given != used {
			warnings = append(warnings, fmt.Sprintf("--%s %v is ignored: the cluster's is %v, and only \"freezeframe settings\" changes it", flag, given, used))
		}
	}
	if s != (Settings{}) {
		flags = flags.Or(s)
		note("lateness", FormatDuration(flags.Lateness), FormatDuration(s.Lateness))
		note("retention", FormatDuration(flags.Retention), FormatDuration(s.Retention))
		note("lane-size", flags.LaneSize, s.LaneSize)
	}
	return warnings
}

// FormatDuration writes whole days as 30d, and anything else as Go does.
func FormatDuration(d time.Duration) string {
	const day = 24 * time.Hour
	if d%day != 0 {
		return d.String()
	}
	return fmt.Sprintf("%dd", d/day)
}

// Unsettled reports whether the cluster is new, restored or of release 1.0.0, and has yet to take its first settings.
func (m *Map) Unsettled() bool { return m.Settings == Settings{} }

func (m *Map) configure(c Change) (*Map, error) {
	wanted := c.Settings.Or(m.Settings)
	switch {
	case m.Settings == Settings{}:
		return nil, apierr.New(apierr.Unavailable, "the cluster is still starting")
	case min(wanted.Lateness, wanted.Retention) < time.Millisecond:
		return nil, apierr.New(apierr.Invalid, "lateness and retention must be at least 1ms")
	case wanted.LaneSize < 1 || wanted.LaneSize > MaxLaneSize:
		return nil, apierr.New(apierr.Invalid, "the lane size must be from 1 to %d", MaxLaneSize)
	case wanted.Retention < m.Settings.Retention && !c.DeleteOlder:
		return nil, apierr.New(apierr.Invalid, "that shortens retention from %s to %s, and deletes what is older for good: confirm with --delete-older (in the API, delete_older=true)",
			FormatDuration(m.Settings.Retention), FormatDuration(wanted.Retention))
	}
	next := m.Next()
	next.Settings = wanted
	return next, nil
}
