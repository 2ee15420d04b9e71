package shard

import (
	"cmp"
	"context"

	"example.com/freezeframe/internal/cluster/shard/people"
	"example.com/freezeframe/internal/lane"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/storage/history"
)

// This file joins the shard to package people, whose index leads to the rosters that only the shard can read.

func (s *Shard) buildPeopleIndex() error {
	lanes := func(id uint64, visit func(*lane.Lane, int64)) (int, error) {
		return s.visitWhole(id, func(h *held) { visit(h.lane, cmp.Or(h.head.Created, h.head.LastExpiry)) })
	}
	// The index counts down through the ids, and must not try each of those that were skipped.
	state, lost := &s.counters.People, &s.counters.LostIDs
	state.Unindexed, state.Unrenewed = lost.atOrBelow(state.Unindexed), lost.atOrBelow(state.Unrenewed)
	return s.people.Build(state, lanes, s.counters.LastLane, s.LogTime().Now)
}

// Stays finds a person's sessions in this shard's lanes.
func (s *Shard) Stays(ctx context.Context, q *scan.StaysQuestion) (scan.Stays, error) {
	return readValue(s, func() (scan.Stays, error) {
		return s.people.Stays(ctx, q, func(at people.Place) (scan.Stay, bool, error) { return s.stayAt(q, at) })
	})
}

// stayAt confirms a posting by its roster.
func (s *Shard) stayAt(q *scan.StaysQuestion, at people.Place) (stay scan.Stay, fits bool, err error) {
	err = s.readLane(at.Lane, func(h *held) {
		stay, fits = q.Stay(h.head.Name.Room, &view{shard: s, held: h, logTime: s.LogTime()}, at.Slot)
		if name := h.head.Name; name.Number > 0 {
			stay.Further = &scan.FurtherLane{Shard: s.id, Home: name.Home, Number: name.Number}
		}
	})
	return stay, fits, err
}

func (s *Shard) removeExpiredPostings(commit *history.Commit, c *checkpoint) error {
	return s.people.RemoveExpired(commit, c.counters.Timekeeper.LogTime.Expired)
}
