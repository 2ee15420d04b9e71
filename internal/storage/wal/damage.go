package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io"
)

// readTries ride out a disk that fails a read now and then.
const readTries = 3

// read needs wal.files held, and a slot of the caller's own. Only bytes that were read and do not match show damage.
func (l *Log) read(s *slot) ([]byte, error) {
	data := make([]byte, s.size)
	n, err := s.segment.file.ReadAt(data, s.offset)
	failed := func() bool { return n < len(data) && !errors.Is(err, io.EOF) }
	for try := 1; failed() && try < readTries; try++ {
		n, err = s.segment.file.ReadAt(data, s.offset)
	}
	if n == len(data) && s.sum.match(data) {
		return data, nil
	}
	mark := &l.damagedAt
	if failed() {
		mark, err = &l.unreadAt, fmt.Errorf("%w: %w", ErrUnreadable, err)
	} else {
		err = ErrDamaged
	}
	damage.Inc()
	l.wal.mu.Lock()
	defer l.wal.mu.Unlock()
	if l.at(s.index) != nil {
		*mark = min(s.index, cmp.Or(*mark, s.index))
	}
	return nil, fmt.Errorf("%w: entry %d of group %d, in %s", err, s.index, l.group, segmentName(s.segment.number))
}

// Faults reports whether an entry that is still in the log has read back changed, and whether one has failed to be read at all.
func (l *Log) Faults() (damaged, unreadable bool) {
	l.wal.mu.Lock()
	defer l.wal.mu.Unlock()
	return l.damagedAt != 0, l.unreadAt != 0
}

// Reread tries the entry that could not be read again, and reports whether the disk has given it.
func (l *Log) Reread() bool {
	l.wal.mu.Lock()
	index := l.unreadAt
	l.unreadAt = 0
	l.wal.mu.Unlock()
	if index == 0 {
		return true
	}
	_, err := l.Entries(index, index+1, 0)
	return !errors.Is(err, ErrUnreadable)
}

// Salvage drops the log from its first damaged entry on, or with none from the first that cannot be read, and marks it Lossy.
func (l *Log) Salvage() {
	l.wal.mu.Lock()
	defer l.wal.mu.Unlock()
	if from := cmp.Or(l.damagedAt, l.unreadAt); from != 0 {
		l.truncate(from)
		l.state.Commit, l.state.Lossy = min(l.state.Commit, l.last()), true
		l.touch(true)
	}
}
