package multiraft

import (
	"encoding/binary"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/lib/varint"
)

// The messages that Raft does not see: of a restart, of an anchor, and of a new era.
// docs/formats/peer.md says what each type puts in each field.
const (
	msgInquiry pb.MessageType = 100 + iota
	msgTestimony
	msgAnchorRequest
	msgAnchorOffer
	msgAnchor
	msgAnchorRelease
	msgAnchorState
	msgCompare
	msgCompared
)

// message is a Raft message without the pointers. It has an encoding of its own
// because protobuf's copies every entry, and allocates for every field.
type message struct {
	group                              uint32
	kind                               pb.MessageType
	to, from                           placement.ReplicaID
	term, logTerm, index, commit, hint uint64
	reject                             bool
	context                            []byte
	entries                            []*pb.Entry
}

func fromRaft(m *pb.Message) message {
	out := message{
		kind: m.GetType(), to: placement.ReplicaID(m.GetTo()), from: placement.ReplicaID(m.GetFrom()),
		term: m.GetTerm(), logTerm: m.GetLogTerm(), index: m.GetIndex(), commit: m.GetCommit(), hint: m.GetRejectHint(),
		reject: m.GetReject(), context: m.GetContext(), entries: m.GetEntries(),
	}
	if snapshot := m.GetSnapshot(); snapshot != nil {
		out.index, out.logTerm, out.context = snapshot.GetMetadata().GetIndex(), snapshot.GetMetadata().GetTerm(), snapshot.GetData()
	}
	return out
}

func (m *message) raft() *pb.Message {
	return &pb.Message{
		Type: &m.kind, To: (*uint64)(&m.to), From: (*uint64)(&m.from), Term: &m.term, LogTerm: &m.logTerm, Index: &m.index,
		Commit: &m.commit, RejectHint: &m.hint, Reject: &m.reject, Context: m.context, Entries: m.entries,
	}
}

func (m *message) append(dst []byte) []byte {
	kind := uint64(m.kind) << 1
	if m.reject {
		kind |= 1
	}
	for _, n := range [...]uint64{uint64(m.group), kind, uint64(m.to), uint64(m.from), m.term, m.logTerm, m.index, m.commit, m.hint, uint64(len(m.context))} {
		dst = binary.AppendUvarint(dst, n)
	}
	dst = binary.AppendUvarint(append(dst, m.context...), uint64(len(m.entries)))
	for _, e := range m.entries {
		for _, n := range [...]uint64{e.GetTerm(), uint64(e.GetType()), uint64(len(e.GetData()))} {
			dst = binary.AppendUvarint(dst, n)
		}
		dst = append(dst, e.GetData()...)
	}
	return dst
}

// readMessage returns a message whose bytes are the reader's. It is whole only if the reader has no error.
func readMessage(in *varint.Reader) *message {
	group, kind := in.Uint(), in.Uint()
	m := &message{
		group: uint32(group), kind: pb.MessageType(kind >> 1), reject: kind&1 != 0,
		to: placement.ReplicaID(in.Uint()), from: placement.ReplicaID(in.Uint()),
		term: in.Uint(), logTerm: in.Uint(), index: in.Uint(), commit: in.Uint(), hint: in.Uint(), context: in.Bytes(),
	}
	for i, n := uint64(1), in.Uint(); i <= n && in.Err() == nil; i++ {
		m.entries = append(m.entries, &pb.Entry{Index: new(m.index + i), Term: new(in.Uint()), Type: new(pb.EntryType(in.Uint())), Data: in.Bytes()})
	}
	return m
}
