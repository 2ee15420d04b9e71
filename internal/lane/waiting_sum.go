package lane

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"example.com/freezeframe/internal/lane/clock"
)

// WaitingSum is a hash of the placements of the waiting reports that end in a span. It does not depend on the seats, which copies need not share.
// It counts as a read.
func (l *Lane) WaitingSum(ends clock.Span) (sum uint64) {
	l.eachWaitingPage(ends, func(p *waitingPage) {
		if p.set.Ends.Intersect(ends) == p.set.Ends {
			sum += p.placements
			return
		}
		for slot, reports := range p.summed {
			sum += sumOfPlacements(slot, reports, ends)
		}
	})
	return sum
}

func sumOfPlacements(slot uint32, reports []Saved, ends clock.Span) (sum uint64) {
	var memory [3 * binary.MaxVarintLen64]byte
	for i := range reports {
		if at := reports[i].At; ends.Contains(at.End) {
			encoded := memory[:0]
			for _, n := range [...]int64{int64(slot), at.End, int64(at.Err)} {
				encoded = binary.AppendVarint(encoded, n)
			}
			sum += xxhash.Sum64(encoded)
		}
	}
	return sum
}
