package shard

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/votes"
)

// readTotals adds this shard's part of the totals of all relays to the evidence.
// A room that is all here, and has nothing late or erased, goes into the totals. Any other is passed on in pieces.
func (s *Shard) readTotals(evidence *relayvote.Evidence, want relayvote.Want) error {
	sums := s.votes.SumLanes(want)
	defer sums.Release()
	totals, inPieces := relayvote.Totals{Seconds: want.Seconds}, lanesInPieces{shard: s, known: map[uint64]bool{}}
	wantedApart := inPieces.has
	if want.Named {
		wantedApart = func(uint64) (bool, error) { return true, nil }
	}
	for _, page := range votes.PagesOver(want.Seconds) {
		sealed, err := s.sealedTotalsOf(page, sums.Sealed)
		if err != nil {
			return err
		}
		if err := sums.AddSealed(sealed, &totals, wantedApart); err != nil {
			return err
		}
	}
	evidence.ForOneRelay = sums.ForOneRelay
	for key := range sums.All() {
		if key.Late {
			inPieces.known[key.Lane] = true
		}
	}
	for key, tally := range sums.All() {
		if want.Named && tally.MostlyTroubled() {
			var named relayvote.Evidence
			if err := s.nameRooms(&named, relayvote.Want{Relay: key.Relay, Named: true}, []votes.Counted{{Lane: key.Lane, Tally: tally}}); err != nil {
				return err
			}
			evidence.Merge(&relayvote.Evidence{Names: named.Names, Watermark: evidence.Watermark})
		}
		isPiece, err := inPieces.has(key.Lane)
		if err != nil {
			return err
		}
		if !isPiece {
			totals.AddRoom(relayvote.TotalID(key.Relay), tally)
		} else if err := s.addPiece(evidence, key, tally); err != nil {
			return err
		}
	}
	evidence.Tallies = append(evidence.Tallies, totals.Tallies()...)
	return nil
}

// lanesInPieces remembers, for one question, which lanes are not all of a room that is still there.
type lanesInPieces struct {
	shard *Shard
	known map[uint64]bool
}

func (l lanesInPieces) has(lane uint64) (bool, error) {
	isPiece, known := l.known[lane]
	if !known {
		owner, err := l.shard.ownerOf(lane)
		if err != nil {
			return false, err
		}
		isPiece = owner.erasedUntil != 0 || owner.partOfRoom
		l.known[lane] = isPiece
	}
	return isPiece, nil
}

// addPiece gives the erased lanes of one room the same id, so that the totals as they first stood can be worked out.
func (s *Shard) addPiece(evidence *relayvote.Evidence, key votes.SumKey, tally relayvote.Tally) error {
	tally = tally.Within(tally.Seconds())
	tally.Counts = slices.Clone(tally.Counts)
	var named relayvote.Evidence
	if err := s.nameRooms(&named, relayvote.Want{Relay: key.Relay}, []votes.Counted{{Lane: key.Lane, Tally: tally}}); err != nil {
		return err
	}
	piece, joined := s.votes.WasPartOf(key.Lane)
	for _, t := range named.Tallies {
		if t.Erased && joined {
			t.Room = markOf(key.Relay, piece.Shard, piece.Home)
			named.Whole = append(named.Whole, t.Room)
		}
		t.Room = relayvote.PieceID(key.Relay, t.Room)
		evidence.Tallies = append(evidence.Tallies, t)
	}
	for _, id := range named.Whole {
		evidence.Whole = append(evidence.Whole, relayvote.PieceID(key.Relay, id))
	}
	return nil
}
