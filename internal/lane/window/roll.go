package window

import (
	"math/bits"

	"example.com/freezeframe/internal/diagnosis/verdict"
)

// roll is some seats in the terms of a verdict: their rows, and the sums of their hashes if they all were spared or all affected.
type roll struct {
	// rows has those that have an odd number of the seats. So a seat that is added again is taken out.
	rows             rowSet
	spared, affected verdict.WitnessSum
}

func (r *roll) reset(rows int) { *r = roll{rows: r.rows[:0].forRows(rows)} }

func (r *roll) addSeats(s *sheet, block int, seats seatSet, hashes [][2]uint64) {
	all := (*[blockSeats]seat)(s.seats[block*blockSeats:])
	for ; seats != 0; seats &= seats - 1 {
		row := all[bits.TrailingZeros64(uint64(seats))%blockSeats].row
		r.rows[row/64] ^= 1 << (row % 64)
		r.spared.Add(hashes[row], false)
		r.affected.Add(hashes[row], true)
	}
}

// take makes it the roll of some seats of each block. They are mostly few or nearly all, and then it goes through the others.
func (r *roll) take(s *sheet, byBlock []seatSet, hashes [][2]uint64) {
	r.reset(64 * len(s.everybody.rows))
	var lead int32
	for block, seats := range byBlock {
		lead += 2*seats.len() - s.blocks[block].laid.len()
	}
	for block, seats := range byBlock {
		if lead > 0 {
			seats ^= s.blocks[block].laid
		}
		r.addSeats(s, block, seats, hashes)
	}
	if lead <= 0 {
		return
	}
	for i, rows := range s.everybody.rows {
		r.rows[i] ^= rows
	}
	r.spared, r.affected = negated(r.spared), negated(r.affected)
	r.spared.Merge(s.everybody.spared)
	r.affected.Merge(s.everybody.affected)
}

func negated(sum verdict.WitnessSum) verdict.WitnessSum { return verdict.WitnessSum{-sum[0], -sum[1]} }

// rowSet has a bit for each row.
type rowSet []uint64

// forRows returns the set with room for so many rows.
func (s rowSet) forRows(rows int) rowSet { return lengthened(s, (rows+63)/64) }

func (s rowSet) has(row uint32) bool { return int(row/64) < len(s) && s[row/64]>>(row%64)&1 != 0 }

func (s rowSet) set(row uint32, in bool) {
	s[row/64] = s[row/64]&^(1<<(row%64)) | uint64(bit(in))<<(row%64)
}

// join adds another set, for which it must have room.
func (s rowSet) join(other rowSet) {
	for i, rows := range other {
		s[i] |= rows
	}
}
