package shard

import (
	"encoding/binary"

	"example.com/freezeframe/internal/storage/history"
)

// pageBytes is the size of the values in which a list that only grows is stored. A checkpoint rewrites the last one, and no other.
const pageBytes = 1024

// putPages stores a lane's list, whose first kept bytes are stored already. Pages beyond its end may remain from a longer list.
func putPages(commit *history.Commit, prefix string, id uint64, list []byte, kept int) {
	if kept == len(list) {
		return
	}
	for page := kept / pageBytes; page*pageBytes < len(list); page++ {
		key := binary.BigEndian.AppendUint32([]byte(laneKey(prefix, id)), uint32(page))
		commit.Put(key, list[page*pageBytes:min(len(list), (page+1)*pageBytes)])
	}
}

func (s *Shard) getPages(prefix string, id uint64) (list []byte, err error) {
	err = s.store.Scan([]byte(laneKey(prefix, id)), func(_, page []byte) error {
		list = append(list, page...)
		return nil
	})
	return list, err
}

// dropLane removes a lane's blocks and pages. Checkpoints are written one at a time, so all of them are in the store.
func (s *Shard) dropLane(commit *history.Commit, id uint64) error {
	commit.DropLane(id)
	return s.store.Scan([]byte(laneKey(departedPrefix, id)), func(key, _ []byte) error {
		commit.Delete(key)
		return nil
	})
}
