package shard

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"example.com/freezeframe/internal/lane"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/ttlcache"
	"example.com/freezeframe/internal/storage/column"
	"example.com/freezeframe/internal/storage/history"
	"example.com/freezeframe/report"
)

const (
	// maxAccountTracks bounds the tracks, over all its reports, that a question reads of one session. It is
	// an hour of the largest reports. A track takes over 100 bytes to read, and a client can send it in far less than one.
	maxAccountTracks = 2 << 20
	// reportTracks is what a report takes beside its tracks, in tracks.
	reportTracks = 4

	// keptBytes holds an hour of four senders, whom each ticket of a storm reads again.
	keptBytes = 8 << 20
	// rowBytes is what a kept row takes beside its own bytes, and trackBytes what a layout takes for each track.
	rowBytes, trackBytes = 64, 128
	// keptRows holds a client's longest backlog, and keeps a flood from emptying the cache. A block has usualRows of a session.
	keptRows, usualRows = 640, 32
	// heedEvery is how many reports are read between two looks at the deadline.
	heedEvery = 256
	// usualBlocks hold what a ticket of five minutes reads.
	usualBlocks = 16
)

// seriesKey names one session's reports in one block.
type seriesKey struct {
	lane, index uint64
	slot        uint32
	projected   bool
	// mark makes it the key of an empty entry, which says that those reports have been read.
	mark bool
}

type seriesCache = ttlcache.Cache[seriesKey, account.Rows]

func newSeriesCache() *seriesCache { return ttlcache.New[seriesKey, account.Rows](keptBytes) }

func (v *view) Reports(slot uint32, ends clock.Span) (account.Rows, error) {
	return v.reports(slot, ends, false)
}

func (v *view) Projected(slot uint32, ends clock.Span) (account.Rows, error) {
	return v.reports(slot, ends, true)
}

func (v *view) reports(slot uint32, ends clock.Span, projected bool) (rows account.Rows, err error) {
	if ends = ends.Intersect(v.Ledger(slot).Extent()); ends.Empty() {
		return nil, nil
	}
	tracks := 0
	add := func(row account.Row) {
		if !ends.Contains(row.At.End) {
			return
		}
		if tracks += tracksOf(&row); tracks <= maxAccountTracks {
			if rows == nil {
				rows = make(account.Rows, 0, min(keptRows, 2+ends.Length()/report.DefaultDur))
			}
			rows = append(rows, row)
		}
	}
	sealed, reading := make([]account.Rows, 0, usualBlocks), &sessionRead{ends: ends}
	if _, flooded := v.floods.Load(slot); flooded {
		return nil, v.flooded(slot)
	}
	err = v.eachBlock(ends, func(b history.Block) {
		sealed = append(sealed, v.sealedSeries(b, seriesKey{lane: b.Lane, index: b.Index, slot: slot, projected: projected}, reading))
	})
	if len(v.wanted) > 0 || err != nil {
		return nil, err
	}
	for _, series := range sealed {
		for _, row := range series {
			add(row)
		}
	}
	v.eachUnsealed(slot, ends, func(saved *lane.Saved) {
		if projected {
			add(saved.Projected(&v.projector))
		} else {
			add(account.Row{Layout: saved.Layout, Bytes: slices.Clone(saved.Row), At: saved.At})
		}
	})
	if tracks > maxAccountTracks {
		return nil, v.flooded(slot)
	}
	return rows, nil
}

// eachUnsealed visits a session's reports that end in a span and are not in history yet.
func (v *view) eachUnsealed(slot uint32, ends clock.Span, visit func(*lane.Saved)) {
	within := func(saved *lane.Saved) {
		if ends.Contains(saved.At.End) {
			visit(saved)
		}
	}
	for _, stretch := range v.held.stretches(ends) {
		stretch.Each(slot, within)
	}
	v.held.lane.Waiting(slot, within)
}

func tracksOf(row *account.Row) int {
	return reportTracks + len(row.Layout.Shape.Sent) + len(row.Layout.Shape.Received)
}

// sessionRead counts a session's tracks as its blocks are read, so that not all of a flood is kept.
type sessionRead struct {
	ends   clock.Span
	tracks atomic.Int64
}

func (v *view) flooded(slot uint32) error {
	return apierr.New(apierr.TooLarge, "session %q has far more reports for that time than a client makes; ask about a shorter span, or judge the room's recording",
		v.Roster().ID(slot))
}

// seriesLoad is the sessions whose reports are read from one block together, as they share its pages and layouts.
type seriesLoad struct {
	block     history.Block
	projected bool
	rows      map[uint32]*account.Rows // by slot
	reads     map[uint32]*sessionRead
}

// sealedSeries returns one session's reports in a block if they are in memory, and otherwise notes that they are wanted.
func (v *view) sealedSeries(b history.Block, key seriesKey, reading *sessionRead) account.Rows {
	if noted := v.series[key]; noted != nil {
		return *noted
	}
	rows, kept := v.shard.series.Get(key)
	if v.series[key] = &rows; kept {
		return rows
	}
	ofBlock := seriesKey{index: key.index, projected: key.projected}
	if v.seriesLoads[ofBlock] == nil {
		if v.seriesLoads == nil {
			v.seriesLoads = map[seriesKey]*seriesLoad{}
		}
		load := &seriesLoad{b, key.projected, map[uint32]*account.Rows{}, map[uint32]*sessionRead{}}
		v.seriesLoads[ofBlock], v.wanted = load, append(v.wanted, func() error { return v.loadSeries(load) })
	}
	v.seriesLoads[ofBlock].rows[key.slot], v.seriesLoads[ofBlock].reads[key.slot] = &rows, reading
	return nil
}

// unread returns, in order, the slots that have no rows yet.
func (l *seriesLoad) unread() (slots []uint32) {
	for slot, rows := range l.rows {
		if len(*rows) == 0 {
			slots = append(slots, slot)
		}
	}
	slices.Sort(slots)
	return slots
}

func (v *view) loadSeries(l *seriesLoad) (err error) {
	s := v.shard
	var projector account.Projector
	entries := 0
	add := func(e *history.Entry) error {
		if entries++; entries%heedEvery == 0 && v.givenUp() != nil {
			return v.givenUp()
		}
		r := l.reads[e.Slot]
		if r.tracks.Load() > maxAccountTracks {
			return nil
		}
		row := account.Row{Layout: e.Layout, At: e.At}
		if l.projected {
			row.Layout, row.Bytes = projector.Decoded(e.Layout, e.Row)
		} else {
			row.Bytes = projector.Whole(e.Row)
		}
		if r.ends.Contains(e.At.End) && r.tracks.Add(int64(tracksOf(&row))) > maxAccountTracks {
			v.floods.Store(e.Slot, true)
		}
		rows := l.rows[e.Slot]
		if *rows == nil {
			*rows = make(account.Rows, 0, usualRows)
		}
		if *rows = append(*rows, row); !v.fits(bytesAt(*rows, len(*rows)-1)) {
			return errManyRows
		}
		return nil
	}
	if l.projected {
		err = s.readSummary(l.block, func(projections, _ history.Source, _ bool) error {
			if projections.Size() == 0 {
				return nil
			}
			return column.Read(projections, l.unread(), add)
		})
		if errors.Is(err, column.ErrMalformed) {
			return fmt.Errorf("%w: lane %d: %w", history.ErrDamaged, l.block.Lane, err)
		}
	}
	if slots := l.unread(); err == nil && len(slots) > 0 {
		err = s.store.Read(l.block, slots, add)
	}
	for slot, rows := range l.rows {
		// A complainant who only watches is seldom asked about again. Senders, and the few who stand for a relay, are.
		shared := l.projected || slices.ContainsFunc(*rows, func(r account.Row) bool { return len(r.Layout.Shape.Sent) > 0 })
		key := seriesKey{lane: l.block.Lane, index: l.block.Index, slot: slot, projected: l.projected}
		if whole := l.reads[slot].tracks.Load() <= maxAccountTracks; err == nil && whole && len(*rows) <= keptRows && (shared || s.readBefore(key)) {
			s.series.Put(key, *rows, bytesOf(*rows))
		}
	}
	return err
}

// readBefore notes a read, and reports whether it repeats a recent one. Whoever waits for a final verdict asks again and again, and longest in an overload.
func (s *Shard) readBefore(key seriesKey) bool {
	key.mark = true
	_, marked := s.series.Get(key)
	s.series.Put(key, nil, bytesOf(nil))
	return marked
}

func bytesOf(rows account.Rows) (n int) {
	n = trackBytes
	for i := range rows {
		n += bytesAt(rows, i)
	}
	return n
}

func bytesAt(rows account.Rows, i int) int {
	row := &rows[i]
	if i > 0 && row.Layout == rows[i-1].Layout {
		return rowBytes + len(row.Bytes)
	}
	return rowBytes + len(row.Bytes) + len(row.Layout.Encoded) + trackBytes*(1+len(row.Layout.Shape.Sent)+len(row.Layout.Shape.Received))
}
