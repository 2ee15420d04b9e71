package lane

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/ledger"
)

// WaitingSum is a hash of the waiting reports that end in a span, and of their placements. It does not depend on the seats, which copies need not share.
func (l *Lane) WaitingSum(ends clock.Span) (sum uint64) {
	if l.waiting == 0 {
		return 0
	}
	var encoded []byte
	for seat := range l.sessions {
		if l.isSteady(seat) {
			continue
		}
		s := &l.sessions[seat]
		for i := range s.loose.waiting() {
			if one := &s.loose.Waiting[i]; ends.Contains(one.At.End) {
				encoded = encoded[:0]
				for _, n := range [...]int64{int64(s.slot), one.Seq, one.At.End, int64(one.At.Err)} {
					encoded = binary.AppendVarint(encoded, n)
				}
				sum += xxhash.Sum64(encoded)
			}
		}
	}
	return sum
}

// isSteady reports that a seat's session has no waiting reports, without a wait for its memory.
func (l *Lane) isSteady(seat int) bool {
	return !l.irregular[seat] && l.frontiers[seat] != ledger.Settled
}
