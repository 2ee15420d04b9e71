package multiraft

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

func TestOnlyAppendsThatFollowOnAreJoined(t *testing.T) {
	log := []*pb.Entry{{Index: new(uint64(6))}, {Index: new(uint64(7))}, {Index: new(uint64(8))}}
	for name, test := range map[string]struct {
		change func(*message)
		joined bool
	}{
		"the next entry":   {func(*message) {}, true},
		"after a gap":      {func(m *message) { m.index++ }, false},
		"sent again":       {func(m *message) { m.index-- }, false},
		"in another term":  {func(m *message) { m.term++ }, false},
		"of another group": {func(m *message) { m.group++ }, false},
		"to another copy":  {func(m *message) { m.to++ }, false},
	} {
		box := outbox{messages: []message{{group: 1, kind: pb.MsgApp, term: 2, index: 5, entries: log[:1]}, {group: 9, kind: pb.MsgApp}}}
		next := message{group: 1, kind: pb.MsgApp, term: 2, index: 6, commit: 4, entries: []*pb.Entry{{Index: new(uint64(7))}}}
		test.change(&next)
		joined, first := box.extend(&next), &box.messages[0]
		if joined != test.joined || joined != (len(first.entries) == 2 && first.commit == 4) || first.index != 5 {
			t.Errorf("%s: joined is %v, and the first message %+v", name, joined, first)
		}
		if log[1] == next.entries[0] {
			t.Fatalf("%s: Raft's own slice was written to", name)
		}
	}
}
