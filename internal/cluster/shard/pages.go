package shard

import (
	"encoding/binary"
	"slices"

	"example.com/freezeframe/internal/storage/history"
)

// pageBytes is the size of the values in which a list that only grows is stored. A checkpoint rewrites the last one, and no other.
const pageBytes = 1024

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
	for page := l.kept / pageBytes; page*pageBytes < len(l.bytes); page++ {
		commit.Put(pageKey(prefix, id, page), l.bytes[page*pageBytes:min(len(l.bytes), (page+1)*pageBytes)])
	}
}

func (s *Shard) getPages(prefix string, id uint64) (list []byte, err error) {
	err = s.store.Scan([]byte(laneKey(prefix, id)), func(_, page []byte) error {
		if len(page) > cap(list)-len(list) {
			// Doubling copies a keynote's roster twice, and append's own growth five times.
			list = slices.Grow(list, max(len(page), len(list)))
		}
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
