package shard

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/votes"
)

// readTotals adds this shard's part of the totals of all relays to the evidence.
// A room that is all here, and has nothing late or erased, goes into the totals. Any other is passed on in pieces.
func (s *Shard) readTotals(evidence *relayvote.Evidence, want relayvote.Want, q *VotesQuestion) error {
	totals := relayvote.Totals{Seconds: want.Seconds, Apart: q.groupsApart(want)}
	var err error
	if want.Named {
		err = s.addNamedToTotals(evidence, &totals, want, q.Room)
	} else {
		// A straggler then costs the seconds of its own page alone.
		for _, page := range votes.PagesOver(want.Seconds) {
			if err == nil {
				err = s.addPageToTotals(evidence, &totals, want, page, q.Room)
			}
		}
	}
	if q.Room == "" {
		evidence.Tallies = append(evidence.Tallies, totals.Tallies()...)
	}
	return err
}

func (s *Shard) addPageToTotals(evidence *relayvote.Evidence, totals *relayvote.Totals, want relayvote.Want, page relayvote.Seconds, onlyRoom string) error {
	want.Seconds = want.Seconds.Intersect(page)
	sums := s.votes.SumLanes(want)
	defer sums.Release()
	sealed, err := s.sealedTotalsOf(page, sums.Sealed)
	if err != nil {
		return err
	}
	return s.addToTotals(evidence, totals, sums, sealed, onlyRoom)
}

// addNamedToTotals takes every lane's votes of all the seconds together, as a room is named for how it fared in them all.
func (s *Shard) addNamedToTotals(evidence *relayvote.Evidence, totals *relayvote.Totals, want relayvote.Want, onlyRoom string) error {
	sums := s.votes.SumLanes(want)
	defer sums.Release()
	if err := s.eachVoteBlock(s.store.AllBlocks, votes.LanesOfEveryRelay(want.Seconds), want.Seconds, sums.Sealed, sums.ReadBlock); err != nil {
		return err
	}
	for key, tally := range sums.All() {
		if !tally.MostlyTroubled() {
			continue
		}
		var named relayvote.Evidence
		if err := s.nameRooms(&named, relayvote.Want{Relay: key.Relay(), Named: true}, []votes.Counted{{Lane: key.Lane, Tally: tally}}); err != nil {
			return err
		}
		evidence.Merge(&relayvote.Evidence{Names: named.Names, Watermark: evidence.Watermark})
	}
	return s.addToTotals(evidence, totals, sums, &sealedPage{totals: new(votes.SealedTotals)}, onlyRoom)
}

func (s *Shard) addToTotals(evidence *relayvote.Evidence, totals *relayvote.Totals, sums *votes.LaneSums, sealed *sealedPage, onlyRoom string) error {
	err := sums.AddTo(totals, sealed.totals, votes.Pieces{
		Sealed: sealed.inPieces,
		Is: func(lane uint64) (bool, error) {
			owner, err := s.ownerOf(lane)
			return owner.inPieces(), err
		},
		Take: func(key votes.SumKey, tally relayvote.Tally) error { return s.addPiece(evidence, key, tally, onlyRoom) },
	})
	evidence.ForOneRelay = evidence.ForOneRelay || sums.ForOneRelay
	return err
}

// inPieces reports whether the lane is not all of a room that is still there.
func (o laneOwner) inPieces() bool { return o.erasedUntil != 0 || o.partOfRoom }

// addPiece gives the erased lanes of one room the same id, so that the totals as they first stood can be worked out.
func (s *Shard) addPiece(evidence *relayvote.Evidence, key votes.SumKey, tally relayvote.Tally, onlyRoom string) error {
	tally = tally.Within(tally.Seconds())
	tally.Counts = slices.Clone(tally.Counts)
	var named relayvote.Evidence
	if err := s.nameRooms(&named, relayvote.Want{Relay: key.Relay()}, []votes.Counted{{Lane: key.Lane, Tally: tally}}); err != nil {
		return err
	}
	piece, joined := s.votes.WasPartOf(key.Lane)
	for _, t := range named.Tallies {
		if onlyRoom != "" && t.Room != relayvote.IDOf(key.Relay(), onlyRoom) {
			continue
		}
		if t.Erased && joined {
			t.Room = markOf(key.Relay(), piece.Shard, piece.Home)
			named.Whole = append(named.Whole, t.Room)
		}
		t.Room = relayvote.PieceID(key.Relay(), t.Room)
		evidence.Tallies = append(evidence.Tallies, t)
	}
	for _, id := range named.Whole {
		evidence.Whole = append(evidence.Whole, relayvote.PieceID(key.Relay(), id))
	}
	return nil
}
