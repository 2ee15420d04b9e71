package shard

import (
	"encoding/binary"

	"example.com/freezeframe/internal/storage/history"
)

// pageBytes is the size of the values in which a list that only grows is stored. A checkpoint rewrites the last one, and no other.
// A roster's are larger, as the first ticket on an old keynote waits for all of them.
func pageBytes(prefix string) int {
	if prefix == rosterPrefix {
		return 32 << 10
	}
	return 1024
}

func pageKey(prefix string, id uint64, page int) []byte {
	return binary.BigEndian.AppendUint32([]byte(laneKey(prefix, id)), uint32(page))
}

// pagedList is one of a lane's lists at a checkpoint. Its first kept bytes are stored already.
type pagedList struct {
	bytes []byte
	kept  int
}

// put stores the list. Pages beyond its end may remain from a longer one.
func (l pagedList) put(commit *history.Commit, prefix string, id uint64) {
	if l.kept == len(l.bytes) {
		return
	}
	size := pageBytes(prefix)
	for page := l.kept / size; page*size < len(l.bytes); page++ {
		commit.Put(pageKey(prefix, id, page), l.bytes[page*size:min(len(l.bytes), (page+1)*size)])
	}
}

// getPages returns a list, which is expected to have so many bytes.
func (s *Shard) getPages(prefix string, id uint64, expected int) (list []byte, err error) {
	list = make([]byte, 0, max(0, expected))
	err = s.store.Scan([]byte(laneKey(prefix, id)), func(_, page []byte) error {
		list = append(list, page...)
		return nil
	})
	return list, err
}

// dropLane removes a lane's blocks and pages. Checkpoints are written one at a time, so all of them are in the store.
func (s *Shard) dropLane(commit *history.Commit, id uint64) error {
	commit.DropLane(id)
	for _, prefix := range [...]string{departedPrefix, overflowPrefix, rosterPrefix} {
		err := s.store.Scan([]byte(laneKey(prefix, id)), func(key, _ []byte) error {
			commit.Delete(key)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
