package multiraft

import (
	"bytes"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/lib/varint"
)

// The groups themselves are tested through whole clusters, in package membership.

func sample() *message {
	return &message{
		group: placement.Directory, kind: pb.MsgApp, to: 1<<32 | 2, from: 3, term: 4, logTerm: 5, index: 6, commit: 7, hint: 8, reject: true, context: []byte("c"),
		entries: []*pb.Entry{
			{Index: new(uint64(7)), Term: new(uint64(4)), Type: pb.EntryNormal.Enum(), Data: []byte("command")},
			{Index: new(uint64(8)), Term: new(uint64(4)), Type: pb.EntryConfChange.Enum()},
		},
	}
}

func TestMessageSurvivesTheWire(t *testing.T) {
	sent := fromRaft(sample().raft())
	in := varint.NewReader(sent.append(nil))
	if got := readMessage(in); in.Err() != nil || in.More() || !proto.Equal(got.raft(), sample().raft()) {
		t.Errorf("got %v and %v", got.raft(), in.Err())
	}
}

func FuzzReadMessage(f *testing.F) {
	f.Add(sample().append(nil))
	f.Add((&members{seq: 2, epoch: 1, voters: []placement.ReplicaID{1, 2}, learners: []placement.ReplicaID{3}}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		first := readMessage(varint.NewReader(data)).append(nil)
		if second := readMessage(varint.NewReader(first)).append(nil); !bytes.Equal(first, second) {
			t.Errorf("the message %x became %x", first, second)
		}
		once := decodeMembers(data)
		if twice := decodeMembers(once.encode()); !bytes.Equal(once.encode(), twice.encode()) {
			t.Errorf("the members %v became %v", once, twice)
		}
	})
}
