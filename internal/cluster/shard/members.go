package shard

import (
	"fmt"

	"example.com/freezeframe/internal/core/roster"
	"example.com/freezeframe/internal/pack"
	"example.com/freezeframe/internal/storage/history"
)

// members is what a lane's roster has beside its records. Those are in pages, so that a checkpoint writes only the newcomers'.
type members struct {
	_           struct{} `cbor:",toarray"`
	RecordBytes int
	Leavings    []byte
}

// storedRoster is what the checkpoints so far hold of a lane's roster.
type storedRoster struct {
	bytes int
	// outdated says that a name has been erased since, so the roster has not merely grown.
	outdated bool
}

// sealedRoster is a lane's roster at a checkpoint.
type sealedRoster struct {
	records, leavings []byte
	before            storedRoster
}

func (h *held) cutRoster() *sealedRoster {
	r := h.lane.Roster()
	sealed := &sealedRoster{r.Records(), r.Leavings(), h.roster}
	h.roster = storedRoster{bytes: len(sealed.records)}
	return sealed
}

func (r *sealedRoster) put(commit *history.Commit, id uint64) {
	commit.Put([]byte(laneKey(membersPrefix, id)), pack.Marshal(&members{RecordBytes: len(r.records), Leavings: r.leavings}))
	list := pagedList{r.records, r.before.bytes}
	if r.before.outdated {
		// The pages that it no longer needs could hold the name.
		for page := 0; page*pageBytes(rosterPrefix) < r.before.bytes; page++ {
			commit.Delete(pageKey(rosterPrefix, id, page))
		}
		list.kept = 0
	}
	list.put(commit, rosterPrefix, id)
}

// loadRoster returns nil if the lane has none.
func (s *Shard) loadRoster(h *held) (*roster.Roster, error) {
	var m members
	key := laneKey(membersPrefix, h.id)
	if found, err := s.table.get(key, &m); !found {
		return nil, err
	}
	records, err := s.getPages(rosterPrefix, h.id, m.RecordBytes)
	if err != nil {
		return nil, err
	}
	if r, err := roster.Restore(records, m.Leavings); err == nil && len(records) == m.RecordBytes {
		h.roster.bytes = len(records)
		return r, nil
	}
	if found, err := s.table.get(key, &m); !found {
		return nil, err // the sweep has just removed the lane
	}
	return nil, fmt.Errorf("%w: the roster of lane %d", history.ErrDamaged, h.id)
}
