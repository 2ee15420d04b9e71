package placement

import (
	"cmp"
	"math"
)

// Lineage says where a cluster comes from. It is zero in a cluster that was founded before release 4.0.0.
//
// A restore makes a new cluster, with an id of its own, so that no node of the old one can take part in it.
// What else it is depends on whether the old one still runs, which the restore finds out and records once:
//
//   - A replacement is the same cluster as before for its clients, so it inherits the old one's origin. The clusters of
//     one origin are a line. They take each other's tokens and repeat each other's erasures, and a later one stops an earlier.
//   - A trial begins a line of its own. So nothing that is meant for the running cluster holds there, and nothing that is
//     done there counts for the running cluster.
type Lineage struct {
	// Founded is the time of the founding, in Unix ms.
	Founded int64 `cbor:",omitempty"`
	// Inherited is the origin of the backup's cluster, if this one has replaced it.
	Inherited uint64 `cbor:",omitempty"`
	// RestoredFrom is zero unless the cluster was founded from a backup.
	RestoredFrom Source `cbor:",omitzero"`
	// Trial says that the backup's cluster still ran at the founding.
	Trial bool `cbor:",omitempty"`
	// TokenOrigin, if set, stands for the origin in tokens. It is the id of the line's last cluster that release 4.0.0 restored while its predecessor may have run on.
	TokenOrigin uint64 `cbor:",omitempty"`
	// FormerTokenOrigin, if set, is that of an earlier restore of the backup, whose tokens this cluster takes too.
	FormerTokenOrigin uint64 `cbor:",omitempty"`
}

// Purpose is an operator's word on what a restore is for. Without it, the restore finds that out, or refuses.
type Purpose string

// The purposes.
const (
	Trial       Purpose = "trial"
	Replacement Purpose = "replacement"
)

// Valid reports whether the purpose is one of those, or empty.
func (p Purpose) Valid() bool { return p == "" || p == Trial || p == Replacement }

// UnknownOrigin is that of a backup from before release 4.0.0, which names no cluster.
//
// Its cluster may have been upgraded since, and have put its id into tokens, so this origin stands for any that is that old.
// Their ids are all odd. NewClusterID gives only even ones, so a cluster that is founded today is never taken for one of them.
const UnknownOrigin uint64 = math.MaxUint64

// NewClusterID makes the id of a new cluster of a random number. It is even, and not 0.
func NewClusterID(random uint64) uint64 { return max(random&^1, 2) }

// SameLine reports whether two origins are to be taken for one.
func SameLine(a, b uint64) bool {
	return a == b || max(a, b) == UnknownOrigin && min(a, b)%2 == 1
}

// Source names a backup.
type Source struct {
	// Cluster is 0 for a backup from before release 4.0.0.
	Cluster uint64
	// Taken is in Unix ms.
	Taken int64
}

// Restoring is the work that a restored cluster has to do before it serves.
type Restoring struct {
	// Erasures are those that the backup may lack, in an encoding that the map does not read.
	Erasures []byte `cbor:",omitempty"`
}

// Origin returns the id of the first cluster in the line of restores that has led to this one.
func (m *Map) Origin() uint64 { return cmp.Or(m.Lineage.Inherited, m.Cluster) }

// Tokens returns the origin that the cluster's tokens name, and whether it refuses those from before release 4.0.0, which name none.
func (m *Map) Tokens() (origin uint64, namedOnly bool) {
	return cmp.Or(m.Lineage.TokenOrigin, m.Origin()), m.Lineage.Trial || m.Lineage.TokenOrigin != 0
}

// Succeeds reports whether the map is of a cluster that comes after the other's in one line.
func (m *Map) Succeeds(other *Map) bool {
	return m != nil && other != nil && SameLine(m.Origin(), other.Origin()) && m.Lineage.Founded > other.Lineage.Founded
}
