package shard

import (
	"example.com/freezeframe/internal/diagnosis/cohort"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/votes"
)

// readTroubled names the rooms in which members of a cohort had trouble. Each gets a tally of one report, which says whether it was late.
func (s *Shard) readTroubled(evidence *relayvote.Evidence, want relayvote.Want, id cohort.ID) error {
	sheets, err := s.listSheets(want.Seconds)
	if err != nil {
		return err
	}
	lanes, err := id.TroubledLanes(sheets, want.Seconds)
	if err != nil {
		return err
	}
	var counted []votes.Counted
	for lane, late := range lanes {
		counted = append(counted, votes.Counted{Lane: lane, Tally: relayvote.Tally{First: want.Seconds.Next - 1, Counts: []relayvote.Counts{{relayvote.Hit: 1}}, Late: late}})
	}
	return s.nameRooms(evidence, want, counted)
}
