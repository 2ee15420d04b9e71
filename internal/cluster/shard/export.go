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
	// The rest is in the lane's blocks up to the commit sealed.
	lane, sealed uint64
	stretches    []*lane.Stretch
	waiting      [][]lane.Saved // by slot
}

func (s *Shard) contents(name command.LaneName, ends clock.Span) (c contents, err error) {
	h, err := s.byName(name)
	if h == nil {
		return c, cmp.Or(err, ErrNoLane)
	}
	if err := s.readWhole(h); err != nil {
		return c, err
	}
	defer h.mu.RUnlock()
	c.sessions, c.late = h.lane.Sessions(), h.lane.LateSessions()
	expired := s.LogTime().Expired
	c.cut = make([]bool, len(c.sessions))
	for slot, ending := range h.lane.Endings() {
		if session := &c.sessions[slot]; scan.StayOf(session, ending).To < expired {
			session.Name = ""
		}
		// Blocks go on expiring during the export.
		extent := h.lane.Ledger(slot).Extent()
		c.cut[slot] = extent.From < max(ends.From, expired+clock.LookBack) || extent.To > ends.To
	}
	for _, stretch := range h.stretches(ends) {
		c.stretches = append(c.stretches, stretch.Frozen())
	}
	c.waiting = make([][]lane.Saved, len(c.sessions))
	for slot := range c.waiting {
		h.lane.Waiting(uint32(slot), func(saved *lane.Saved) { c.waiting[slot] = append(c.waiting[slot], *saved) })
	}
	c.lane, c.sealed = h.id, h.sealed
	return c, nil
}

// Export writes a lane's sessions, and each of its reports that ends in a span, once, as a recording.
func (s *Shard) Export(ctx context.Context, name command.LaneName, ends clock.Span, w io.Writer) error {
	var c contents
	var blocks []history.Block
	err := s.read(func() (err error) {
		if c, err = s.contents(name, ends); err != nil {
			return err
		}
		if blocks, err = s.store.AllBlocks(c.lane, ends); err != nil {
			return err
		}
		// A lane that has been erased since has no blocks, and would look like one without reports.
		if h, err := s.byName(name); h == nil || h.id != c.lane {
			return cmp.Or(err, ErrNoLane)
		}
		return nil
	})
	if err != nil {
		return err
	}
	lines := recording.NewWriter(w)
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

	batch := exportBatch{lines: lines, room: name.Room, sessions: c.sessions, cut: c.cut, ends: ends}
	for _, block := range slices.DeleteFunc(blocks, func(b history.Block) bool { return b.Index > c.sealed }) {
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
				batch.add(e.Slot, &lane.Saved{Layout: e.Layout, Row: rows[start:], At: e.At, Late: e.Late})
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

// exportBatch is the reports that are about to be written.
type exportBatch struct {
	lines    *recording.Writer
	room     string
	sessions []report.Session
	cut      []bool
	ends     clock.Span
	reports  []exported
	row      report.Row
}

type exported struct {
	session string
	cut     bool
	saved   lane.Saved
}

func (b *exportBatch) add(slot uint32, saved *lane.Saved) {
	if b.ends.Contains(saved.At.End) && b.sessions[slot].ID != "" {
		b.reports = append(b.reports, exported{b.sessions[slot].ID, b.cut[slot], *saved})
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
	for i := range b.reports {
		e := &b.reports[i]
		row := e.saved.Decode(&b.row)
		if err := b.lines.PlacedRow(b.room, e.session, e.saved.Layout, row, e.borrowedPlace(row), e.saved.Late); err != nil {
			return err
		}
	}
	b.reports = b.reports[:0]
	return b.lines.Flush()
}

// borrowedPlace returns the report's placement if it came from a neighbour that the export may lack, and otherwise nil.
func (e *exported) borrowedPlace(row *report.Row) *clock.Placement {
	if !e.cut {
		return nil
	}
	if alone, _ := clock.Place([]clock.Stamp{clock.StampOf(&row.Head)}, 0); alone == e.saved.At {
		return nil
	}
	return &e.saved.At
}
