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
	// A straggler then costs the seconds of its own page alone. But a room is named for how it fared in all the seconds.
	parts := votes.PagesOver(want.Seconds)
	if want.Named {
		parts = []relayvote.Seconds{want.Seconds}
	}
	for _, seconds := range parts {
		part := want
		part.Seconds = seconds.Intersect(want.Seconds)
		if err := s.addToTotals(evidence, &totals, part, q.Room); err != nil {
			return err
		}
	}
	if q.Room == "" {
		evidence.Tallies = append(evidence.Tallies, totals.Tallies()...)
	}
	return nil
}

func (s *Shard) addToTotals(evidence *relayvote.Evidence, totals *relayvote.Totals, want relayvote.Want, onlyRoom string) error {
	sums := s.votes.SumLanes(want)
	defer sums.Release()
	for _, page := range votes.PagesOver(want.Seconds) {
		sealed, err := s.sealedTotalsOf(page, sums.Sealed)
		if err != nil {
			return err
		}
		apart := sealed.inPieces
		if want.Named {
			apart = sealed.totals.Lanes()
		}
		sums.AddSealed(sealed.totals, totals, apart)
	}
	evidence.ForOneRelay = evidence.ForOneRelay || sums.ForOneRelay
	inPieces := lanesInPieces{shard: s, known: make(map[uint64]bool, sums.Len())}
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
		} else if err := s.addPiece(evidence, key, tally, onlyRoom); err != nil {
			return err
		}
	}
	return nil
}

// inPieces reports whether the lane is not all of a room that is still there.
func (o laneOwner) inPieces() bool { return o.erasedUntil != 0 || o.partOfRoom }

// lanesInPieces remembers, for one question, which lanes are inPieces.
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
		isPiece = owner.inPieces()
		l.known[lane] = isPiece
	}
	return isPiece, nil
}

// addPiece gives the erased lanes of one room the same id, so that the totals as they first stood can be worked out.
func (s *Shard) addPiece(evidence *relayvote.Evidence, key votes.SumKey, tally relayvote.Tally, onlyRoom string) error {
	tally = tally.Within(tally.Seconds())
	tally.Counts = slices.Clone(tally.Counts)
	var named relayvote.Evidence
	if err := s.nameRooms(&named, relayvote.Want{Relay: key.Relay}, []votes.Counted{{Lane: key.Lane, Tally: tally}}); err != nil {
		return err
	}
	piece, joined := s.votes.WasPartOf(key.Lane)
	for _, t := range named.Tallies {
		if onlyRoom != "" && t.Room != relayvote.IDOf(key.Relay, onlyRoom) {
			continue
		}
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
