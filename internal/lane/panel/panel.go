// Package panel says which sessions of a large room stand for its audience. docs/large-rooms.md has the whole rule.
//
// Findings depend on all that is here, so a change needs a new rules.Version. Rooms are also placed by it, so a change
// that picks any further session needs a new cluster version too, and makes every lane so far a mixed one.
package panel

import (
	"math"

	"github.com/cespare/xxhash/v2"

	"example.com/freezeframe/report"
)

const (
	// From is the audience above which a verdict compares only the panel.
	From = 65_536
	// OneIn viewers is picked. A million then have a panel of 31,000, and a relay of 1,500 has about 47 in it.
	OneIn = 32
)

// Has reports whether a session is in its room's panel: it is a host's or a speaker's, or the XXH64 of its id
// is among the lowest of all. A smaller panel would so be a part of this one, and would find its sessions in the same lanes.
func Has(session string, role report.Role) bool {
	return OnStage(role) || xxhash.Sum64String(session) <= math.MaxUint64/OneIn
}

// OnStage reports whether a role is in the panel whatever the session's id.
func OnStage(role report.Role) bool { return role == report.Host || role == report.Speaker }
