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
	pages  *ttlcache.Cache[int64, *sealedPage]
}

// sealedPage is good for as long as exactly these blocks hold its seconds, since a block never changes.
type sealedPage struct {
	blocks []blockKey
	totals *votes.SealedTotals
	// inPieces has those of its lanes that are not all of a room that is still there, as of a value of lanesChanged.
	inPieces []uint64
	asOf     uint64
}

// sealedTotalsOf returns the totals of a page in the blocks up to a log index.
func (s *Shard) sealedTotalsOf(page relayvote.Seconds, sealed uint64) (*sealedPage, error) {
	blocks, err := listVoteBlocks(s.store.AllBlocks, votes.LanesOfEveryRelay(page), page, sealed)
	if err != nil {
		return nil, err
	}
	keys := blockKeysOf(blocks)
	kept := &s.votes.totals
	kept.adding.Lock()
	defer kept.adding.Unlock()
	p := &sealedPage{blocks: keys, asOf: s.votes.lanesChanged.Load()}
	if known, found := kept.pages.Get(page.First); found && slices.Equal(known.blocks, keys) {
		if known.asOf == p.asOf {
			return known, nil
		}
		p.totals = known.totals
	} else if p.totals, err = votes.AddUpSealed(page, func(read func([]byte) error) error { return s.readVoteBlocksOf(blocks, read) }); err != nil {
		return nil, err
	}
	for _, lane := range p.totals.Lanes() {
		owner, err := s.ownerOf(lane)
		if err != nil {
			return nil, err
		}
		if owner.inPieces() {
			p.inPieces = append(p.inPieces, lane)
		}
	}
	kept.pages.Put(page.First, p, p.totals.Bytes())
	return p, nil
}

func blockKeysOf(blocks []history.Block) []blockKey {
	keys := make([]blockKey, len(blocks))
	for i, b := range blocks {
		keys[i] = blockKey{lane: b.Lane, index: b.Index}
	}
	return keys
}
