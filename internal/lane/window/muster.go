package window

import (
	"math/bits"

	"example.com/freezeframe/internal/diagnosis/verdict"
)

// muster is some rows, and the sums of their hashes if they were all spared or all affected.
type muster struct {
	rows             rowSet
	spared, affected verdict.WitnessSum
}

// flip takes out those of some rows that it has, and adds the others. It leaves their set empty.
func (r *muster) flip(rows rowSet, hashes [][2]uint64) {
	r.rows = lengthened(r.rows, len(rows))
	// These are by whether the rows were in.
	var spared, affected [2]verdict.WitnessSum
	for i, flipped := range rows {
		for was, rest := range [...]uint64{flipped &^ r.rows[i], flipped & r.rows[i]} {
			for ; rest != 0; rest &= rest - 1 {
				hash := hashes[64*i+bits.TrailingZeros64(rest)]
				spared[was].Add(hash, false)
				affected[was].Add(hash, true)
			}
		}
		r.rows[i], rows[i] = r.rows[i]^flipped, 0
	}
	r.spared.Merge(difference(spared[0], spared[1]))
	r.affected.Merge(difference(affected[0], affected[1]))
}

func difference(a, b verdict.WitnessSum) verdict.WitnessSum {
	return verdict.WitnessSum{a[0] - b[0], a[1] - b[1]}
}

// flipRows flips the rows of some of a bank's seats. Two seats of one row cancel out.
func (s *bitmap) flipRows(rows rowSet, bank int, seats seatSet) {
	all := (*[bankSeats]uint32)(s.rows[bank*bankSeats:])
	for ; seats != 0; seats &= seats - 1 {
		row := all[bits.TrailingZeros64(uint64(seats))%bankSeats]
		rows[row/64] ^= 1 << (row % 64)
	}
}

// seatedMuster is the muster of some seats of each bank.
type seatedMuster struct {
	seats []seatSet
	muster
}

// distance counts the seats that only one of them has.
func (r *seatedMuster) distance(seats []seatSet) (n int32) {
	r.seats = lengthened(r.seats, len(seats))
	for bank := range seats {
		n += (seats[bank] ^ r.seats[bank]).len()
	}
	return n
}

func (r *seatedMuster) set(to *seatedMuster) {
	*r = seatedMuster{append(r.seats[:0], to.seats...), muster{append(r.rows[:0], to.rows...), to.spared, to.affected}}
}

// takeMuster makes one of the bitmap's musters that of some seats. A count's witnesses are mostly few, or much like the last count's,
// so it begins with the nearest of those. Spare must be an empty set with room for all rows, and is left so.
func (s *bitmap) takeMuster(r *seatedMuster, seats []seatSet, spare rowSet, hashes [][2]uint64) {
	var fromNone int32
	for _, some := range seats {
		fromNone += some.len()
	}
	switch fromOwn, fromCompared := r.distance(seats), s.compared.distance(seats); min(fromOwn, fromCompared, fromNone) {
	case fromOwn:
	case fromCompared:
		r.set(&s.compared)
	default:
		r.set(new(seatedMuster))
	}
	r.seats = lengthened(r.seats, len(seats))
	for bank, some := range seats {
		s.flipRows(spare, bank, some^r.seats[bank])
		r.seats[bank] = some
	}
	r.flip(spare, hashes)
}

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
