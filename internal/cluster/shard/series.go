package shard

import (
	"slices"

	"example.com/freezeframe/internal/lane"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/ttlcache"
	"example.com/freezeframe/internal/storage/history"
)

const (
	// maxAccountTracks bounds the tracks, over all its reports, that a question reads of one session. It is
	// an hour of the largest reports. A track takes over 100 bytes to read, and a client can send it in far less than one.
	maxAccountTracks = 2 << 20
	// reportTracks is what a report takes beside its tracks, in tracks.
	reportTracks = 4

	// keptBytes holds an hour of four senders, whom each ticket of a storm reads again.
	keptBytes = 8 << 20
	// usualRowBytes is what a kept row takes, with its share of its layout.
	usualRowBytes = 400
	// keptRows leaves out a backlog, and so bounds the cache's size.
	keptRows = 64
)

// seriesKey names one session's reports in one block.
type seriesKey struct {
	lane, index uint64
	slot        uint32
}

type seriesCache = ttlcache.Cache[seriesKey, account.Rows]

func newSeriesCache() *seriesCache { return ttlcache.New[seriesKey, account.Rows](keptBytes) }

func (v *view) Reports(slot uint32, ends clock.Span) (rows account.Rows, err error) {
	if ends = ends.Intersect(v.Ledger(slot).Extent()); ends.Empty() {
		return nil, nil
	}
	tracks := 0
	add := func(row account.Row) {
		if !ends.Contains(row.At.End) {
			return
		}
		shape := &row.Layout.Shape
		if tracks += reportTracks + len(shape.Sent) + len(shape.Received); tracks <= maxAccountTracks {
			rows = append(rows, row)
		}
	}
	err = v.eachBlock(ends, func(b history.Block) {
		for _, row := range v.sealedSeries(b, slot) {
			add(row)
		}
	})
	if len(v.wanted) > 0 || err != nil {
		return nil, err
	}
	unsealed := func(saved *lane.Saved) {
		if ends.Contains(saved.At.End) {
			add(account.Row{Layout: saved.Layout, Bytes: slices.Clone(saved.Row), At: saved.At})
		}
	}
	for _, stretch := range v.held.stretches(ends) {
		stretch.Each(slot, unsealed)
	}
	if v.held.lane.Waiting(slot, unsealed); tracks > maxAccountTracks {
		return nil, apierr.New(apierr.TooLarge, "session %q has far more reports for that time than a client makes; ask about a shorter span, or judge the room's recording",
			v.Roster().Session(slot).ID)
	}
	return rows, nil
}

// sealedSeries returns one session's reports in a block if they are in memory, and otherwise notes that they are wanted.
func (v *view) sealedSeries(b history.Block, slot uint32) account.Rows {
	key := seriesKey{b.Lane, b.Index, slot}
	if noted := v.series[key]; noted != nil {
		return *noted
	}
	rows, kept := v.shard.series.Get(key)
	if v.series[key] = &rows; !kept {
		v.wanted = append(v.wanted, func() (err error) {
			rows, err = v.shard.loadSeries(b, slot)
			if err == nil && len(rows) <= keptRows && slices.ContainsFunc(rows, func(r account.Row) bool { return len(r.Layout.Shape.Sent) > 0 }) {
				v.shard.series.Put(key, rows, len(rows)*usualRowBytes)
			}
			return err
		})
	}
	return rows
}

func (s *Shard) loadSeries(b history.Block, slot uint32) (rows account.Rows, err error) {
	var bytes []byte
	err = s.store.Read(b, []uint32{slot}, func(e *history.Entry) error {
		start := len(bytes)
		bytes = e.Row.Append(bytes)
		rows = append(rows, account.Row{Layout: e.Layout, Bytes: bytes[start:], At: e.At})
		return nil
	})
	return rows, err
}
