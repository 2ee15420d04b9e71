package dispatch

import (
	"encoding/binary"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/lib/apierr"
)

// The methods that every node serves for routing and for operators.
const (
	MethodPoll       = "cluster.poll"        // Poll gives Health
	MethodPropose    = "cluster.propose"     // a cluster, a shard and a command give the command's result
	MethodProposeNow = "cluster.propose-now" // the same, with an fsync of its own
	MethodCommit     = "cluster.commit"      // the same, but it gives the entry's mark once that is committed
	MethodChange     = "cluster.change"      // placement.Change gives placement.Map
	MethodDescribe   = "cluster.describe"    // a cluster's id gives Description
	MethodVouch      = "cluster.vouch"       // Vouch gives the numbers of the groups that were waiting
)

// Vouch is an operator's word that a node's disk is the one that it stopped with.
type Vouch struct {
	// AcceptLoss also gives up what the node has lost, and only absent nodes hold.
	AcceptLoss bool `cbor:",omitempty"`
	// Stopped are absent nodes whose processes the operator knows to have ended.
	Stopped []placement.NodeID `cbor:",omitempty"`
}

// Poll asks a node how it is.
type Poll struct {
	_ struct{} `cbor:",toarray"`
	// Cluster and Version identify the asker's map, and are 0 if it has none.
	Cluster, Version uint64
	// From is the asker's address, if it is a node.
	From string
}

// Health is a node's account of itself.
type Health struct {
	_                struct{} `cbor:",toarray"`
	Cluster, Version uint64
	// Map is set if it is newer than the asker's, or of another cluster.
	Map          *placement.Map
	WallMicros   int64
	ClockTrusted bool
	// Problem is why the node is not ready, or empty.
	Problem  string
	LogBytes int64
	Copies   []Copy
	// SuccessorAt is where it has seen a cluster that was restored from its own, or empty.
	SuccessorAt string
}

// copyOf returns the zero Copy if h is nil or has none of the group.
func (h *Health) copyOf(group uint32) Copy {
	if h != nil {
		for _, c := range h.Copies {
			if c.Group == group {
				return c
			}
		}
	}
	return Copy{}
}

// Copy is the state of one replica.
type Copy struct {
	_     struct{} `cbor:",toarray"`
	Group uint32
	Term  uint64
	Leads bool
	// Current means that it follows a leader closely, so that a read will not wait for it.
	Current bool
	Applied uint64
	// Settled is the last placement epoch that the group's membership has reached.
	Settled uint64
}

// AppendProposal appends the body of MethodPropose.
func AppendProposal(body []byte, cluster uint64, shard uint32, command []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(body, cluster), shard), command...)
}

// SplitProposal reads the body of MethodPropose.
func (c *Client) SplitProposal(body []byte) (shard uint32, command []byte, err error) {
	shard, command = Proposed(body)
	if command == nil {
		return 0, nil, apierr.New(apierr.Invalid, "a proposal names no shard")
	}
	return shard, command, c.Admit(binary.LittleEndian.Uint64(body))
}

// Proposed returns what the body of MethodPropose holds, whichever cluster it is for. The command is nil if it is too short.
func Proposed(body []byte) (shard uint32, command []byte) {
	if len(body) < 8+4 {
		return 0, nil
	}
	return binary.LittleEndian.Uint32(body[8:]), body[8+4:]
}

// Admit refuses a call from another cluster, whose map may list this node's address for an earlier holder.
// It refuses every call once a restore has replaced this cluster.
func (c *Client) Admit(cluster uint64) error {
	if cluster != c.Cluster() {
		return apierr.New(apierr.Unavailable, "node %s belongs to another cluster", c.config.Self)
	}
	return c.Superseded()
}
