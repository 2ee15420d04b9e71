package wal

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// cacheBytes bounds a group's entries that stay in memory after they are written.
	cacheBytes = 16 << 20
	// entryOverhead is charged for each entry, so that limits in bytes also bound floods of tiny ones.
	entryOverhead = 128
)

// State is all that a group keeps besides its entries.
type State struct {
	// Owner is the Raft id of the replica.
	Owner              uint64
	Term, Vote, Commit uint64
	// Base is the index before the first entry that is kept.
	Base, BaseTerm uint64
	// Lossy means that the replica is known to lack things that it may once have promised.
	Lossy bool
	// AnchoredAt is the node that the replica may have told that it ignores the third, or 0.
	AnchoredAt uint64
	// Members is the group's membership, in the caller's encoding.
	Members string
}

// slot is what stays in memory of an entry.
type slot struct {
	index, term uint64
	kind        pb.EntryType
	size        int
	total       int64     // the weight of this entry and all before it
	cached      *pb.Entry // nil once evicted
	segment     *segment  // nil until written
	offset      int64
	sum         sums
}

func (s *slot) weight() int64 { return int64(s.size) + entryOverhead }

// Log is one group's part of the WAL. What is saved can be read back at once, and is durable when AfterSync says so.
type Log struct {
	wal   *WAL
	group uint32

	// All guarded by wal.mu.
	state     State
	slots     []*slot // from state.Base+1
	unwritten []placed
	dirty     bool
	dropped   bool
	needs     uint64 // the batch that must finish before this log may promise anything
	evicted   uint64 // no entry up to here is cached
	released  uint64
	damagedAt uint64
	// unreadAt is the first entry that the disk has refused to read, which may be whole.
	unreadAt uint64
}

func (l *Log) last() uint64 { return l.state.Base + uint64(len(l.slots)) }

func (l *Log) at(index uint64) *slot {
	if index <= l.state.Base || index > l.last() {
		return nil
	}
	return l.slots[index-l.state.Base-1]
}

// State returns what was last saved.
func (l *Log) State() State {
	l.wal.mu.Lock()
	defer l.wal.mu.Unlock()
	return l.state
}

// Last returns the index and term of the last entry, or of the base if there is none.
func (l *Log) Last() (index, term uint64) {
	l.wal.mu.Lock()
	defer l.wal.mu.Unlock()
	return l.last(), l.lastTerm()
}

func (l *Log) lastTerm() uint64 {
	if s := l.at(l.last()); s != nil {
		return s.term
	}
	return l.state.BaseTerm
}

// Term returns the term of an entry or of the base, or Raft's error for an index outside the log.
func (l *Log) Term(index uint64) (uint64, error) {
	l.wal.mu.Lock()
	defer l.wal.mu.Unlock()
	switch {
	case index < l.state.Base:
		return 0, raft.ErrCompacted
	case index == l.state.Base:
		return l.state.BaseTerm, nil
	case index > l.last():
		return 0, raft.ErrUnavailable
	}
	return l.at(index).term, nil
}

// Save replaces the state, and writes entries over any from the same index on, in one atomic step.
// A higher Base cuts the log, and empties it if it has no such entry. Save never waits for the disk.
func (l *Log) Save(state State, entries []*pb.Entry) {
	l.wal.mu.Lock()
	defer l.wal.mu.Unlock()
	if l.dropped || state == l.state && len(entries) == 0 {
		return
	}
	// A lost commit index or cut is learned again, so alone they wait for the next write.
	lazy := l.state
	lazy.Commit = state.Commit
	if state.Base > l.state.Base {
		n := len(l.slots)
		if s := l.at(state.Base); s != nil && s.term == state.BaseTerm {
			n = int(state.Base - l.state.Base)
			lazy.Base, lazy.BaseTerm = state.Base, state.BaseTerm
		}
		l.forget(l.slots[:n])
		l.slots = l.slots[n:]
	}
	// An election takes four fsyncs in a row, and reads wait for it.
	electing := state.Term != l.state.Term || state.Vote != l.state.Vote
	l.state = state
	if len(entries) > 0 {
		l.truncate(entries[0].GetIndex())
		electing = electing || entries[len(entries)-1].GetTerm() != l.lastTerm()
	}
	if electing {
		l.wal.Rush()
	}
	for _, e := range entries {
		s := &slot{index: e.GetIndex(), term: e.GetTerm(), kind: e.GetType(), size: len(e.GetData()), cached: e}
		l.push(s)
		l.unwritten = append(l.unwritten, placed{slot: s, data: e.GetData()})
		l.wal.backlog.Add(s.weight())
	}
	l.touch(state != lazy || len(entries) > 0)
}

func (l *Log) push(s *slot) {
	if s.index != l.last()+1 {
		panic(fmt.Sprintf("entry %d of group %d does not follow %d", s.index, l.group, l.last()))
	}
	s.total = s.weight()
	if before := l.at(l.last()); before != nil {
		s.total += before.total
	}
	l.slots = append(l.slots, s)
}

// truncate drops the entries from index on.
func (l *Log) truncate(index uint64) {
	if l.at(index) != nil {
		keep := index - l.state.Base - 1
		l.forget(l.slots[keep:])
		l.slots = l.slots[:keep]
		l.evicted = min(l.evicted, index-1)
	}
}

func (l *Log) forget(slots []*slot) {
	for _, s := range slots {
		if s.segment != nil {
			s.segment.live -= s.weight()
		}
		if s.index == l.damagedAt {
			l.damagedAt = 0
		}
		if s.index == l.unreadAt {
			l.unreadAt = 0
		}
	}
	clear(slots)
}

func (l *Log) touch(urgent bool) {
	if !l.dirty {
		l.dirty = true
		l.wal.dirty = append(l.wal.dirty, l)
	}
	if urgent {
		l.needs = l.wal.hurry()
	}
}

// AfterSync has fn called, on the WAL's goroutine and in order, once all that
// was saved is durable. If it already is, AfterSync returns false and never calls fn.
func (l *Log) AfterSync(fn func()) bool {
	l.wal.mu.Lock()
	defer l.wal.mu.Unlock()
	if l.needs <= l.wal.finished {
		return false
	}
	if l.needs == l.wal.started && l.wal.failure == nil {
		l.wal.late = append(l.wal.late, fn)
	} else {
		l.wal.callbacks = append(l.wal.callbacks, fn)
		l.needs = l.wal.hurry()
	}
	return true
}

// Entries returns the entries in [lo, hi): at least one, and no more than fit in maxBytes.
func (l *Log) Entries(lo, hi, maxBytes uint64) ([]*pb.Entry, error) {
	l.wal.files.RLock()
	defer l.wal.files.RUnlock()
	entries, onDisk, err := l.locate(lo, hi, maxBytes)
	for _, s := range onDisk {
		data, err := l.read(&s)
		if err != nil {
			return nil, err
		}
		entries[s.index-lo] = &pb.Entry{Index: new(s.index), Term: new(s.term), Type: new(s.kind), Data: data}
	}
	return entries, err
}

// locate returns the cached entries, with gaps for the slots that must be read.
func (l *Log) locate(lo, hi, maxBytes uint64) (entries []*pb.Entry, onDisk []slot, err error) {
	l.wal.mu.Lock()
	defer l.wal.mu.Unlock()
	if lo <= l.state.Base {
		return nil, nil, raft.ErrCompacted
	} else if hi > l.last()+1 {
		return nil, nil, raft.ErrUnavailable
	}
	for index, bytes := lo, uint64(0); index < hi; index++ {
		s := l.at(index)
		bytes += uint64(s.weight())
		if bytes > maxBytes && index > lo {
			break
		}
		entries = append(entries, s.cached)
		if s.cached == nil {
			onDisk = append(onDisk, *s)
		}
	}
	return entries, onDisk, nil
}

// Changes returns the indexes of the log's membership changes.
func (l *Log) Changes() (indexes []uint64) {
	l.wal.mu.Lock()
	defer l.wal.mu.Unlock()
	for _, s := range l.slots {
		if s.kind != pb.EntryNormal {
			indexes = append(indexes, s.index)
		}
	}
	return indexes
}

// BytesAfter returns the size of the entries after index.
func (l *Log) BytesAfter(index uint64) int64 {
	l.wal.mu.Lock()
	defer l.wal.mu.Unlock()
	return l.bytesAfter(index)
}

func (l *Log) bytesAfter(index uint64) int64 {
	first := l.at(max(index, l.state.Base) + 1)
	if first == nil {
		return 0
	}
	return l.at(l.last()).total - first.total + first.weight()
}

// Release says that the entries up to index are unlikely to be read again, so they need not stay in memory.
func (l *Log) Release(index uint64) {
	l.wal.mu.Lock()
	defer l.wal.mu.Unlock()
	l.released = index
	l.evict()
}

func (l *Log) evict() {
	for l.evicted = max(l.evicted, l.state.Base); ; l.evicted++ {
		s := l.at(l.evicted + 1)
		if s == nil || s.segment == nil || s.index > l.released && l.bytesAfter(l.evicted) <= cacheBytes {
			return
		}
		s.cached = nil
	}
}

// Drop deletes the group's log. Later saves do nothing.
func (l *Log) Drop() {
	l.wal.mu.Lock()
	defer l.wal.mu.Unlock()
	l.forget(l.slots)
	l.slots, l.dropped = nil, true
	delete(l.wal.logs, l.group)
	l.touch(true)
}

// take returns what the log has to write, less the entries that have been cut or overwritten meanwhile.
func (l *Log) take() record {
	entries := slices.DeleteFunc(l.unwritten, func(e placed) bool {
		gone := l.at(e.slot.index) != e.slot
		if gone {
			l.wal.backlog.Add(-e.slot.weight())
		}
		return gone
	})
	l.unwritten, l.dirty = nil, false
	return record{group: l.group, dropped: l.dropped, state: l.state, last: l.last(), entries: entries}
}
