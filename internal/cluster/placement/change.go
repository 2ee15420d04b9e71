package placement

import (
	"slices"

	"example.com/freezeframe/internal/lib/apierr"
)

// Action is something that an operator, or a new node, asks of the cluster.
type Action string

// The actions.
const (
	Join    Action = "join"
	Rezone  Action = "rezone"
	Drain   Action = "drain"
	Resume  Action = "resume" // undoes Drain, or a Remove that has not finished
	Remove  Action = "remove"
	Replace Action = "replace"
	// Configure changes the cluster's settings, and concerns no one node.
	Configure Action = "configure"
)

// Change is an action on the node at Addr. Each is safe to repeat.
type Change struct {
	// Cluster is the one that the sender means, as its map may have an address that another has taken since.
	Cluster uint64 `cbor:",omitempty"`
	// ID, if set, is the same in all copies of one request, and in no other.
	ID     uint64 `cbor:",omitempty"`
	Action Action
	Addr   string
	Zone   string `cbor:",omitempty"` // for Join and Rezone
	Heir   string `cbor:",omitempty"` // for Replace
	// Settings are those that Configure changes. DeleteOlder confirms a shorter retention.
	Settings    Settings `cbor:",omitzero"`
	DeleteOlder bool     `cbor:",omitempty"`
	// Seen, if set, is a Version of the map from before the operator sent this. A change may be held up for any time on its way.
	Seen uint64 `cbor:",omitempty"`
	// Guessed says that the operator gave none, and Seen is only from when a process read the request.
	Guessed bool `cbor:",omitempty"`
	// Now is the time at which the directory takes the change, in Unix ms.
	Now int64 `cbor:"-"`
}

// madeKept is how many ids of changes a map keeps. That is far more than operators make in the seconds for which one is repeated.
const madeKept = 64

// Apply returns the map after the change, or nil if that has been made already.
func (m *Map) Apply(c Change) (*Map, error) {
	// A change whose answer was lost comes again. Judged anew, it could be refused for what it has brought about, or undo a later one.
	if slices.Contains(m.Made, c.ID) {
		return nil, nil
	}
	next, err := m.changed(c)
	if c.Action == Join || c.Action == Rezone {
		return next, err
	}
	if err == nil && c.Guessed {
		if err := m.againstUnversioned(next, c.Now); err != nil {
			return nil, err
		}
	}
	// One that alters nothing may be a second copy, or may call off a change that is still on its way.
	if c.Seen == 0 || c.Seen >= m.Commanded || err == nil && next.Settings == m.Settings && slices.Equal(next.Nodes, m.Nodes) {
		if err == nil {
			next.Commanded, next.Decided, next.Made = next.Version, m.decidedAfter(&c), m.madeAfter(&c)
		}
		return next, err
	}
	return nil, apierr.New(apierr.Conflict, "the cluster has taken another change since this one was sent, so this one was not made; send it again if it is still wanted")
}

func (m *Map) madeAfter(c *Change) []uint64 {
	if c.ID == 0 {
		return m.Made
	}
	return append([]uint64{c.ID}, m.Made[:min(len(m.Made), madeKept-1)]...)
}

func (m *Map) changed(c Change) (*Map, error) {
	if c.Action == Configure {
		return m.configure(c)
	}
	next := m.Next()
	node := next.NodeAt(c.Addr)
	if node == nil && c.Action != Join {
		return nil, apierr.New(apierr.NotFound, "the cluster has no node %s", c.Addr)
	}
	switch c.Action {
	case Join, Rezone:
		if node != nil {
			node.Zone = c.Zone
			break
		}
		next.LastNode++
		next.Nodes = append(next.Nodes, Node{ID: next.LastNode, Addr: c.Addr, Zone: c.Zone, State: Active})
	case Resume:
		node.State, node.Heir = Active, 0
	case Drain:
		node.State = Draining
	case Remove:
		node.State = Removing
	case Replace:
		heir := next.NodeAt(c.Heir)
		if heir == nil || heir == node || heir.State != Active {
			return nil, apierr.New(apierr.Invalid, "%s is not another active node: start it and let it join first", c.Heir)
		}
		node.State, node.Heir = Removing, heir.ID
	default:
		return nil, apierr.New(apierr.Invalid, "unknown action %q", c.Action)
	}
	if left, copies := next.active(), len(m.Directory.Members); left < m.active() && left < copies {
		return nil, apierr.New(apierr.Invalid, "that would leave %d active nodes for %d copies: add a node first", left, copies)
	}
	return next, nil
}

func (m *Map) active() (count int) {
	for _, n := range m.Nodes {
		if n.State == Active {
			count++
		}
	}
	return count
}
