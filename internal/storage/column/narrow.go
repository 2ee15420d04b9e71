package column

import (
	"encoding/binary"
	"math/bits"

	"example.com/freezeframe/report"
)

// Nearly all values fit a byte, and nearly all columns stay within 1 of their centre.
// So the encoder looks at columns as bytes, eight rows at a time, and widens only the few that need more.
const (
	wordRows = 8
	ones     = 0x0101010101010101 // in each byte
	highs    = ones << 7
)

// narrow is a column with a byte for each row.
type narrow [pieceRows / wordRows]uint64

func (n *narrow) at(row int) int64 {
	return int64(n[row/wordRows%len(n)] >> (row % wordRows * 8) & 0xff)
}

// transpose fills columns, of which there is a multiple of eight, from rows that start every stride bytes.
// Up to the next multiple of eight, it repeats the last row.
func transpose(columns []narrow, rows []byte, count, stride int) {
	last := rows[(count-1)*stride:][:stride]
	for ; count%wordRows != 0; count++ {
		copy(rows[count*stride:], last)
	}
	for word := range count / wordRows {
		for first := 0; first < len(columns); first += 8 {
			from := rows[word*wordRows*stride+first:]
			row := func(i int) uint64 { return binary.LittleEndian.Uint64(from[i*stride:]) }
			const halves, quarters, eighths = 0x00000000ffffffff, 0x0000ffff0000ffff, 0x00ff00ff00ff00ff
			a, e := swap(row(0), row(4), halves, 32)
			b, f := swap(row(1), row(5), halves, 32)
			c, g := swap(row(2), row(6), halves, 32)
			d, h := swap(row(3), row(7), halves, 32)
			a, c = swap(a, c, quarters, 16)
			b, d = swap(b, d, quarters, 16)
			e, g = swap(e, g, quarters, 16)
			f, h = swap(f, h, quarters, 16)
			to, w := (*[8]narrow)(columns[first:]), word%len(narrow{})
			to[0][w], to[1][w] = swap(a, b, eighths, 8)
			to[2][w], to[3][w] = swap(c, d, eighths, 8)
			to[4][w], to[5][w] = swap(e, f, eighths, 8)
			to[6][w], to[7][w] = swap(g, h, eighths, 8)
		}
	}
}

// swap trades the high parts of a for the low parts of b.
func swap(a, b, low uint64, shift uint) (uint64, uint64) {
	differs := (a>>shift ^ b) & low
	return a ^ differs<<shift, b ^ differs
}

// noBase is the base of a column that has none.
var noBase narrow

// is reports whether the column is the same whole number throughout.
func (n *narrow) is(centre int64, rows int) bool {
	var differs uint64
	for _, word := range n[:(rows+wordRows-1)/wordRows] {
		differs |= word ^ uint64(centre)*ones
	}
	return differs == 0 && uint64(centre) <= report.MaxNarrow
}

// near compares the column with base plus centre, of which one is zero. It fails if any value is off by more than 1.
func (n *narrow) near(base *narrow, centre int64, rows int) (m misses, ok bool) {
	var far uint64
	for i := (rows - 1) / wordRows; i >= 0; i-- {
		word, from := n[i%len(n)], base[i%len(n)]+uint64(centre)*ones
		// Each byte is 0x80 where the value is one less, 0x81 where it is equal, and 0x82 where it is one more.
		u := (word + ones | highs) - from
		far |= (word|from)&highs | (u^highs)&^(3*ones) | u&(u>>1)&ones
		missed := ^u & ones
		m.rows, m.low = m.rows<<wordRows|gather(missed), m.low<<wordRows|gather(missed&^(u>>1))
	}
	m.rows, m.low = m.rows&allOf(rows), m.low&allOf(rows)
	m.level = min(bits.OnesCount64(m.rows), levelOne)
	return m, far == 0 && uint64(centre) <= report.MaxNarrow
}

// gather packs a word whose bytes are 0 or 1 into eight bits.
func gather(word uint64) uint64 { return word * 0x0102040810204080 >> 56 }

func allOf(rows int) uint64 { return ^uint64(0) >> (pieceRows - rows) }
