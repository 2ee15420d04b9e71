package multiraft

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/lib/varint"
)

// members is a committed Raft configuration. Each change carries the whole
// result, so a replica may take a newer one from a peer ahead of its own log.
type members struct {
	// seq counts the changes. It is 0 in a replica that has not yet learned any members.
	seq uint64
	// epoch is that of the placement that was being followed. A leader with an older map must not undo it.
	epoch            uint64
	voters, learners []placement.ReplicaID
}

func (m *members) votes(id placement.ReplicaID) bool { return slices.Contains(m.voters, id) }

func (m *members) all() []placement.ReplicaID { return slices.Concat(m.voters, m.learners) }

func (m *members) majority() int { return len(m.voters)/2 + 1 }

func (m *members) encode() []byte {
	dst := binary.AppendUvarint(binary.AppendUvarint(nil, m.seq), m.epoch)
	for _, ids := range [][]placement.ReplicaID{m.voters, m.learners} {
		dst = binary.AppendUvarint(dst, uint64(len(ids)))
		for _, id := range ids {
			dst = binary.AppendUvarint(dst, uint64(id))
		}
	}
	return dst
}

// decodeMembers returns no members for bytes that are not whole.
func decodeMembers(data []byte) members { return readMembers(varint.NewReader(data)) }

func readMembers(in *varint.Reader) members {
	m := members{seq: in.Uint(), epoch: in.Uint()}
	for _, ids := range []*[]placement.ReplicaID{&m.voters, &m.learners} {
		for n := in.Uint(); n > 0 && in.Err() == nil; n-- {
			*ids = append(*ids, placement.ReplicaID(in.Uint()))
		}
	}
	if in.Err() != nil {
		return members{}
	}
	return m
}

func (m *members) confState() *raftpb.ConfState {
	state := new(raftpb.ConfState)
	for _, id := range m.voters {
		state.Voters = append(state.Voters, uint64(id))
	}
	for _, id := range m.learners {
		state.Learners = append(state.Learners, uint64(id))
	}
	return state
}

// change returns the entry that makes one change. With id 0 it changes only the epoch.
func (m *members) change(kind raftpb.ConfChangeType, id placement.ReplicaID, epoch uint64) *raftpb.ConfChange {
	without := func(ids []placement.ReplicaID) []placement.ReplicaID {
		return slices.DeleteFunc(slices.Clone(ids), func(other placement.ReplicaID) bool { return other == id })
	}
	next := members{seq: m.seq + 1, epoch: epoch, voters: without(m.voters), learners: without(m.learners)}
	switch kind {
	case raftpb.ConfChangeAddNode:
		next.voters = append(next.voters, id)
	case raftpb.ConfChangeAddLearnerNode:
		next.learners = append(next.learners, id)
	default:
	}
	return &raftpb.ConfChange{Type: &kind, NodeId: new(uint64(id)), Context: next.encode()}
}

// match reports whether the members are exactly the wanted ones.
func (m *members) match(want *placement.Group) bool {
	return len(m.learners) == 0 && len(m.voters) == len(want.Members) &&
		!slices.ContainsFunc(want.Members, func(id placement.ReplicaID) bool { return !m.votes(id) })
}
