package column

import "math/bits"

// Most columns only slip: they miss by 1, in a few rows. Asking of each row would be most of all
// questions, so the rows are coded at once, as their count and their rank among all sets of that count.

// slipOdds is for the columns that only slip.
type slipOdds struct {
	Count sizeOdds
	// Sides is by whether there are many slips.
	Sides [2][mixed]odds
	Low   odds
}

// The slips of a column are all to one side, or to each in turn, as when a packet falls into the next interval.
const (
	oneSide = iota
	inTurn
	mixed
)

// sets[k][n] is how many sets of k there are among n rows.
var sets = func() (sets [pieceRows + 1][pieceRows + 1]uint64) {
	for n := range sets {
		sets[0][n] = 1
		for k := 1; k <= n; k++ {
			sets[k][n] = sets[k][n-1] + sets[k-1][n-1]
		}
	}
	return sets
}()

func (c *coder) slips(o *slipOdds, m *misses, rows int) {
	// signs has a bit for each slip, which is set if it is low.
	var rank, signs uint64
	count := 0
	for left := m.rows; left != 0; left &= left - 1 {
		row := bits.TrailingZeros64(left) & 63
		signs |= m.low >> row & 1 << (count & 63)
		count++
		rank += sets[count][row]
	}
	count = int(min(c.size(&o.Count, uint64(count), 64), uint64(rows)))
	rank = c.below(rank, sets[count][rows])
	signs = c.sides(o, signs, count)
	if !c.decoding {
		return
	}
	for row := rows; count > 0; {
		count--
		for row--; rank < sets[count+1][row]; {
			row--
		}
		rank -= sets[count+1][row]
		m.rows, m.low = m.rows|1<<row, m.low|signs>>count&1<<row
	}
}

func (c *coder) sides(o *slipOdds, signs uint64, count int) uint64 {
	const turns = 0xaaaaaaaaaaaaaaaa
	all, pattern := allOf(count), oneSide
	fromFirst := (signs ^ -(signs & 1)) & all
	if count > 1 {
		pattern = int(one(fromFirst != 0) + one(fromFirst != 0 && fromFirst != turns&all))
		pattern = c.choice(o.Sides[one(count > 3)][:], pattern)
	}
	if pattern == mixed {
		return c.raw(signs, count)
	}
	return -c.bit(&o.Low, signs&1) ^ turns*uint64(pattern)
}
