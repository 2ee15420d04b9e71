package multiraft

import (
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// storage is a group's log as Raft sees it. Raft calls it with the group's lock held.
type storage struct{ *Group }

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(s.state.Term), Vote: new(s.state.Vote), Commit: new(s.state.Commit)}, s.members.confState(), nil
}

func (s storage) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	return s.log.Entries(lo, hi, maxSize)
}

func (s storage) Term(index uint64) (uint64, error) { return s.log.Term(index) }
func (s storage) FirstIndex() (uint64, error)       { return s.state.Base + 1, nil }
func (s storage) LastIndex() (uint64, error)        { return s.last().index, nil }

// Snapshot holds no data. It tells a follower where this log starts, and the follower fetches a machine that reaches that far.
func (s storage) Snapshot() (*pb.Snapshot, error) {
	if s.state.Base == 0 {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return snapshotAt(position{s.state.BaseTerm, s.state.Base}, &s.members), nil
}

func snapshotAt(at position, m *members) *pb.Snapshot {
	return &pb.Snapshot{Data: m.encode(), Metadata: &pb.SnapshotMetadata{Index: &at.index, Term: &at.term, ConfState: m.confState()}}
}

// raftLogger keeps Raft's errors and panics, and drops its commentary. Groups log their own changes of leader.
type raftLogger struct{ log *slog.Logger }

func (raftLogger) Debug(...any)                     {}
func (raftLogger) Debugf(string, ...any)            {}
func (raftLogger) Info(...any)                      {}
func (raftLogger) Infof(string, ...any)             {}
func (raftLogger) Warning(...any)                   {}
func (raftLogger) Warningf(string, ...any)          {}
func (l raftLogger) Error(v ...any)                 { l.log.Error("raft", "err", fmt.Sprint(v...)) }
func (l raftLogger) Errorf(format string, v ...any) { l.Error(fmt.Sprintf(format, v...)) }
func (l raftLogger) Fatal(v ...any)                 { l.Panic(v...) }
func (l raftLogger) Fatalf(format string, v ...any) { l.Panicf(format, v...) }
func (raftLogger) Panic(v ...any)                   { panic(fmt.Sprint(v...)) }
func (raftLogger) Panicf(format string, v ...any)   { panic(fmt.Sprintf(format, v...)) }
