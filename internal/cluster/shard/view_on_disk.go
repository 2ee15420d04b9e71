package shard

import (
	"errors"

	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/storage/history"
)

// WindowsOnDisk makes the view a scan.Archiving.
func (v *view) WindowsOnDisk(need *summary.Need) (sets []*summary.Set, whole bool, _ error) {
	blocks, err := v.held.blocks(v.shard.store, need.Ends)
	_, unlisted := errors.AsType[*history.NotListed](err)
	if err != nil && !unlisted {
		return nil, false, err
	}
	whole = !unlisted
	for _, b := range blocks {
		if b.Archived {
			whole = false
		} else {
			sets = append(sets, v.sealedWindows(b, need))
		}
	}
	if len(v.wanted) > 0 {
		return nil, false, nil
	}
	return append(sets, v.unsealedWindows(need.Ends)...), whole, nil
}
