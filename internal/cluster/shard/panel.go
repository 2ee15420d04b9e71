package shard

import (
	"errors"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/relaysign"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/ttlcache"
	"example.com/freezeframe/internal/storage/history"
	"example.com/freezeframe/report"
)

// PanelQuestion asks for the votes of some rooms, worked out from their reports.
type PanelQuestion struct {
	Want  relayvote.Want
	Rooms []relayvote.RoomID
}

type signKey struct {
	relay  string
	second int64
	late   bool
}

type signs map[signKey]relayvote.Counts

// blockSigns spares a second ticket the decoding of a block.
var blockSigns = ttlcache.New[blockKey, signs](64 << 20)

func (s signs) add(layout *report.Layout, row *report.Row, late bool) {
	if !relaysign.Votes(layout) {
		return
	}
	if sign, _ := relaysign.Of(layout, row); sign != relayvote.NoSign {
		stamp := clock.StampOf(&row.Head)
		key := signKey{layout.Shape.Relay, relaysign.Second(&stamp), late}
		c := s[key]
		c[sign]++
		s[key] = c
	}
}

// Panel answers for the shard's lanes of the chosen rooms.
func (s *Shard) Panel(q *PanelQuestion) (tallies relayvote.Tallies, _ error) {
	err := s.read(func() error {
		reading := s.votes.Read(q.Want)
		if err := s.readVoteBlocks(&reading, q.Want); err != nil {
			return err
		}
		done := map[uint64]bool{}
		for _, c := range reading.Counted {
			var stored head
			s.mu.Lock()
			found, err := s.table.get(laneKey(headPrefix, c.Lane), &stored)
			if h := s.lanes[c.Lane]; h != nil {
				stored.Name, found = h.head.Name, true
			}
			s.mu.Unlock()
			id := relayvote.IDOf(q.Want.Relay, stored.Name.Room)
			chosen := false
			for _, room := range q.Rooms {
				chosen = chosen || room == id
			}
			if err == nil && found && chosen && !done[c.Lane] {
				done[c.Lane] = true
				tallies, err = s.countLane(tallies, stored.Name, id, q.Want)
			}
			if err != nil && !errors.Is(err, ErrNoLane) {
				return err
			}
		}
		return nil
	})
	return tallies, err
}

func (s *Shard) countLane(dst relayvote.Tallies, name command.LaneName, id relayvote.RoomID, want relayvote.Want) (relayvote.Tallies, error) {
	ends := want.Seconds.Span().Widen(0, 3000)
	c, err := s.contents(name, ends)
	if err != nil {
		return dst, err
	}
	var row report.Row
	parts := []signs{{}}
	take := func(series []lane.Saved) {
		for i := range series {
			if saved := &series[i]; saved.Layout.Shape.Relay == want.Relay && ends.Contains(saved.At.End) {
				parts[0].add(saved.Layout, saved.Decode(&row), saved.Late)
			}
		}
	}
	for _, stretch := range c.stretches {
		for _, series := range stretch.Sessions() {
			take(series)
		}
	}
	for _, waiting := range c.waiting {
		take(waiting)
	}
	blocks, err := s.store.AllBlocks(c.lane, ends)
	if err != nil {
		return dst, err
	}
	for _, b := range blocks {
		if b.Index > c.sealed {
			continue
		}
		key := blockKey{s.store, b.Lane, b.Index}
		part, found := blockSigns.Get(key)
		if !found {
			part = signs{}
			err := s.store.Read(b, nil, func(e *history.Entry) error {
				part.add(e.Layout, e.Row, e.Late)
				return nil
			})
			if err != nil {
				return dst, err
			}
			blockSigns.Put(key, part, 64*len(part))
		}
		parts = append(parts, part)
	}
	for _, late := range []bool{false, true} {
		t := relayvote.Tally{Room: id, First: want.Seconds.First, Counts: make([]relayvote.Counts, want.Seconds.Len()), Late: late}
		for i := range t.Counts {
			for _, part := range parts {
				t.Counts[i].Add(part[signKey{want.Relay, t.First + int64(i), late}])
			}
		}
		dst = relayvote.AppendWithin(dst, want.Seconds, t)
	}
	return dst, nil
}
