package shard

import (
	"errors"

	"example.com/freezeframe/internal/lane"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/storage/history"
	"example.com/freezeframe/report"
)

// MarksOf makes the view a scan.Marking. It works the unsealed marks out from the session's own reports,
// or each typed ticket would have a lane outside the panel keep its windows up.
func (v *view) MarksOf(slot uint32, span clock.Span, visit func(*summary.Interval)) (whole bool, _ error) {
	need := summary.MarksNeed(span)
	blocks, err := v.held.blocks(v.shard.store, need.Ends)
	_, unlisted := errors.AsType[*history.NotListed](err)
	if err != nil && !unlisted {
		return false, err
	}
	whole = !unlisted
	var sealed []*summary.Set
	for _, b := range blocks {
		if b.Archived {
			whole = false
		} else {
			sealed = append(sealed, v.sealedWindows(b, need))
		}
	}
	if len(v.wanted) > 0 {
		return false, nil
	}
	for _, set := range sealed {
		set.Marks.OfSession(slot, span, visit)
	}
	unsealed := summary.NewSet()
	var row report.Row
	v.eachUnsealed(slot, need.Ends, func(saved *lane.Saved) { unsealed.Add(0, saved.At, saved.Layout, saved.Decode(&row)) })
	unsealed.Marks.OfSession(0, span, visit)
	return whole, nil
}
