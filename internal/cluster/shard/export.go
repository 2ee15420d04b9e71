package shard

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/storage/history"
	"example.com/freezeframe/internal/storage/recording"
	"example.com/freezeframe/report"
)

// contents is all of a lane at one moment. It is read without the lane's lock.
type contents struct {
	sessions []report.Session
	late     map[uint32]bool
	// cut says by slot that some reports have expired, or end outside the span.
	cut []bool
	// The reports that end in ends are in these.
	ends      clock.Span
	lane      uint64
	history   historyIDs
	blocks    []history.Block
	stretches []*lane.Stretch
	waiting   [][]lane.Saved // by slot
}

// contents runs atOnce, which may be nil, at that moment and under the lane's lock.
func (s *Shard) contents(name command.LaneName, ends clock.Span, atOnce func(*held)) (c contents, err error) {
	err = s.read(func() error {
		h, err := s.byName(name)
		if h == nil {
			return cmp.Or(err, ErrNoLane)
		}
		if err := s.readWhole(h); err != nil {
			return err
		}
		sealed := h.sealed
		func() {
			defer h.mu.RUnlock()
			c = s.inMemory(h, ends)
			if atOnce != nil {
				atOnce(h)
			}
		}()
		if ends.Empty() {
			return nil
		}
		c.blocks, err = c.history.blocks(s.store.AllBlocks, ends)
		if err != nil {
			return err
		}
		c.blocks = slices.DeleteFunc(c.blocks, func(b history.Block) bool { return b.Index > sealed })
		// A lane that has been erased since has no blocks, and would look like one without reports.
		if now, err := s.byName(name); now == nil || now.id != c.lane {
			return cmp.Or(err, ErrNoLane)
		}
		return nil
	})
	return c, err
}

// inMemory returns all of a lane's contents but its blocks, under its lock.
func (s *Shard) inMemory(h *held, ends clock.Span) (c contents) {
	c.sessions, c.late = h.lane.Sessions(), h.lane.LateSessions()
	expired := s.LogTime().Expired
	c.cut = make([]bool, len(c.sessions))
	for slot, ending := range h.lane.Endings() {
		if session := &c.sessions[slot]; scan.StayOf(session, ending).To < expired {
			session.Unname()
		}
		// Blocks go on expiring during the export.
		extent := h.lane.Ledger(slot).Extent()
		c.cut[slot] = extent.From < max(ends.From, expired+clock.LookBack) || extent.To > ends.To
	}
	for _, stretch := range h.stretches(ends) {
		c.stretches = append(c.stretches, stretch.Frozen())
	}
	c.waiting = waitingSince(h.lane, clock.Always.From)
	c.lane, c.history, c.ends = h.id, h.readUnder(), ends
	return c
}

// waitingSince returns, by slot, a lane's waiting reports that are kept once all before a time has expired.
func waitingSince(l *lane.Lane, expired int64) [][]lane.Saved {
	waiting := make([][]lane.Saved, l.Len())
	for slot := range waiting {
		l.KeptWaiting(uint32(slot), expired, func(saved *lane.Saved) { waiting[slot] = append(waiting[slot], *saved) })
	}
	return waiting
}

// Export writes a lane's sessions, and each of its reports that ends in a span, once, as a recording.
func (s *Shard) Export(ctx context.Context, name command.LaneName, ends clock.Span, w io.Writer) error {
	var waiting [][]lane.Saved
	c, err := s.contents(name, ends, func(h *held) { waiting = waitingSince(h.lane, s.LogTime().Expired-expiryMargin) })
	if err != nil {
		return err
	}
	c.waiting = waiting
	lines := recording.NewWriter(w)
	expired := s.LogTime().Expired
	// The slot of a session that has expired has no joined_at, and so counts too.
	if slices.ContainsFunc(c.sessions, func(one report.Session) bool { return one.JoinedAt < expired }) {
		lines.KeptFrom = expired
	}
	for slot := range c.sessions {
		if c.sessions[slot].ID == "" {
			continue // it has expired
		}
		if err := lines.Session(name.Room, &c.sessions[slot], c.late[uint32(slot)]); err != nil {
			return err
		}
	}
	if err := lines.Flush(); err != nil {
		return err
	}

	var decoded report.Row
	return s.eachBatch(ctx, &c, func(reports []exported) error {
		for i := range reports {
			slot, saved := reports[i].slot, &reports[i].saved
			row, placed := saved.Decode(&decoded), (*clock.Placement)(nil)
			if c.cut[slot] && placedByNeighbour(row, saved.At) {
				placed = &saved.At
			}
			if err := lines.PlacedRow(name.Room, c.sessions[slot].ID, saved.Layout, row, placed, saved.Late); err != nil {
				return err
			}
		}
		return lines.Flush()
	})
}

func placedByNeighbour(row *report.Row, at clock.Placement) bool {
	alone, _ := clock.Place([]clock.Stamp{clock.StampOf(&row.Head)}, 0)
	return alone != at
}

// eachBatch visits each of the reports once, some at a time.
func (s *Shard) eachBatch(ctx context.Context, c *contents, visit func([]exported) error) error {
	batch := exportBatch{contents: c, visit: visit}
	for _, block := range c.blocks {
		// The oldest blocks of a room in constant use expire all the time. An export that began a moment later would lack them too.
		if err := s.exportBlock(ctx, block, &batch); err != nil && (!errors.Is(err, errGone) || block.Ends.To > s.LogTime().Expired) {
			return err
		}
	}
	for _, stretch := range c.stretches {
		for slot, series := range stretch.Sessions() {
			if err := batch.addSeries(slot, series); err != nil {
				return err
			}
		}
	}
	for slot, waiting := range c.waiting {
		if err := batch.addSeries(uint32(slot), waiting); err != nil {
			return err
		}
	}
	return batch.write()
}

// An export holds about this much at a time, so that its memory does not grow with the lane.
const (
	batchSessions = 64
	batchReports  = 2048
)

// exportBlock copies reports out before it sends any, so that a slow reader does not keep the store from closing.
func (s *Shard) exportBlock(ctx context.Context, block history.Block, batch *exportBatch) error {
	slots := make([]uint32, len(batch.sessions))
	for slot := range slots {
		slots[slot] = uint32(slot)
	}
	var rows []byte
	for some := range slices.Chunk(slots, batchSessions) {
		rows = rows[:0]
		err := s.read(func() error {
			return s.store.Read(block, some, func(e *history.Entry) error {
				start := len(rows)
				rows = e.Row.Append(rows)
				batch.add(e.Slot, &lane.Saved{Layout: e.Layout, Row: rows[start:], At: e.At, Late: e.Late, Loose: e.Loose})
				return nil
			})
		})
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if err := batch.write(); err != nil {
			return err
		}
	}
	return nil
}

// exportBatch is the reports that are about to be visited.
type exportBatch struct {
	*contents
	reports []exported
	visit   func([]exported) error
}

type exported struct {
	slot  uint32
	saved lane.Saved
}

func (b *exportBatch) add(slot uint32, saved *lane.Saved) {
	if b.ends.Contains(saved.At.End) && b.sessions[slot].ID != "" {
		b.reports = append(b.reports, exported{slot, *saved})
	}
}

func (b *exportBatch) addSeries(slot uint32, series []lane.Saved) error {
	for i := range series {
		b.add(slot, &series[i])
	}
	if len(b.reports) < batchReports {
		return nil
	}
	return b.write()
}

func (b *exportBatch) write() error {
	reports := b.reports
	b.reports = b.reports[:0]
	return b.visit(reports)
}
