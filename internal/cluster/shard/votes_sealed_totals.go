package shard

import (
	"slices"
	"sync"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/votes"
	"example.com/freezeframe/internal/lib/ttlcache"
	"example.com/freezeframe/internal/storage/history"
)

// sealedTotalsBytes is some five minutes of a shard's sealed totals at the peak.
const sealedTotalsBytes = 16 << 20

// sealedTotals keeps the totals of the pages that controls have read, by their first second.
type sealedTotals struct {
	// adding lets the questions that lack a page wait for the first of them.
	adding sync.Mutex
	pages  *ttlcache.Cache[int64, sealedPage]
}

// sealedPage is good for as long as exactly these blocks hold its seconds, since a block never changes.
type sealedPage struct {
	blocks []blockKey
	totals *votes.SealedTotals
}

// sealedTotalsOf returns the totals of a page in the blocks up to a log index.
func (s *Shard) sealedTotalsOf(page relayvote.Seconds, sealed uint64) (*votes.SealedTotals, error) {
	blocks, err := listVoteBlocks(s.store.AllBlocks, votes.LanesOfEveryRelay(page), page, sealed)
	if err != nil {
		return nil, err
	}
	keys := blockKeysOf(blocks)
	kept := &s.votes.totals
	kept.adding.Lock()
	defer kept.adding.Unlock()
	if p, found := kept.pages.Get(page.First); found && slices.Equal(p.blocks, keys) {
		return p.totals, nil
	}
	totals, err := votes.AddUpSealed(page, func(read func([]byte) error) error { return s.readVoteBlocksOf(blocks, read) })
	if err == nil {
		kept.pages.Put(page.First, sealedPage{keys, totals}, totals.Bytes())
	}
	return totals, err
}

func blockKeysOf(blocks []history.Block) []blockKey {
	keys := make([]blockKey, len(blocks))
	for i, b := range blocks {
		keys[i] = blockKey{lane: b.Lane, index: b.Index}
	}
	return keys
}
