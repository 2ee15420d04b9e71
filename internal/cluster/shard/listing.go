package shard

import (
	"slices"

	"example.com/freezeframe/internal/core/clock"
	"example.com/freezeframe/internal/storage/history"
)

// listingMs bounds the time of which a lane remembers the blocks: some hundreds of them.
const listingMs = 2 * 60 * 60 * 1000

// listing is the blocks of a lane, up to a checkpoint, that overlap a span. Each round
// of each ticket needs them, and a search of the catalog costs more than a remembered poll.
type listing struct {
	sealed uint64
	ends   clock.Span
	blocks []history.Block
}

// blocks lists the lane's history that overlaps a span, under the lane's lock.
func (h *held) blocks(store *history.Store, ends clock.Span) ([]history.Block, error) {
	blocks, err := store.Blocks(h.id, ends)
	return slices.DeleteFunc(blocks, func(b history.Block) bool { return b.Index > h.sealed }), err
}

// eachBlock visits the lane's history that overlaps a span.
func (v *view) eachBlock(ends clock.Span, visit func(history.Block)) (err error) {
	h := v.held
	known := h.listed.Load()
	// Only expiry takes blocks from a lane, and none that end after the tide's Expired.
	current := known != nil && known.sealed == h.sealed && ends.From >= v.tide.Expired
	if !current || known.ends.Cover(ends) != known.ends {
		fresh := &listing{sealed: h.sealed, ends: ends}
		if known != nil && known.ends.Cover(ends).Length() <= listingMs {
			fresh.ends = known.ends.Cover(ends)
		}
		if fresh.blocks, err = h.blocks(v.shard.store, fresh.ends); err != nil {
			return err
		}
		if known = fresh; fresh.ends.Length() <= listingMs {
			h.listed.Store(fresh)
		}
	}
	for _, b := range known.blocks {
		if b.Ends.Overlaps(ends) {
			visit(b)
		}
	}
	return nil
}
