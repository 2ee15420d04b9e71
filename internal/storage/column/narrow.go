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

// narrowBytes leaves room for what is written beyond the last row.
const narrowBytes = pieceRows + 2*wordRows

// narrow is a column with a byte for each row. The bytes after its last row are arbitrary.
type narrow [narrowBytes]byte

func (n *narrow) at(row int) int64 { return int64(n[row]) }

// word returns the eight rows from one on.
func (n *narrow) word(row int) uint64 { return binary.LittleEndian.Uint64(n[row&(pieceRows-1):]) }

// transpose turns rows of stride bytes, which is a multiple of eight, into columns that start every narrowBytes.
// It goes on to the next multiple of eight rows.
func transpose(columns, rows []byte, count, stride int) {
	for done := 0; done < count; done += wordRows {
		for first := 0; first < stride; first += 8 {
			from := rows[done*stride+first:]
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
			a, b = swap(a, b, eighths, 8)
			c, d = swap(c, d, eighths, 8)
			e, f = swap(e, f, eighths, 8)
			g, h = swap(g, h, eighths, 8)
			to := (*[7*narrowBytes + wordRows]byte)(columns[first*narrowBytes+done:])
			put := func(column int, word, next uint64) {
				binary.LittleEndian.PutUint64(to[column*narrowBytes:], word)
				binary.LittleEndian.PutUint64(to[(column+1)*narrowBytes:], next)
			}
			put(0, a, b)
			put(2, c, d)
			put(4, e, f)
			put(6, g, h)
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

// lastWord returns the row at which a column's last word starts, and a mask of that word's bytes that are rows.
func lastWord(rows int) (row int, used uint64) {
	return (rows - 1) &^ (wordRows - 1), ^uint64(0) >> (-rows & (wordRows - 1) * 8)
}

// is reports whether the column is the same whole number throughout.
func (n *narrow) is(centre int64, rows int) bool {
	last, used := lastWord(rows)
	differs := (n.word(last) ^ uint64(centre)*ones) & used
	for row := 0; row < last; row += wordRows {
		differs |= n.word(row) ^ uint64(centre)*ones
	}
	return differs == 0 && uint64(centre) <= report.MaxNarrow
}

// near compares the column with base plus centre, of which one is zero. It fails if any value is off by more than 1.
func (n *narrow) near(base *narrow, centre int64, rows int) (m misses, ok bool) {
	var far uint64
	for row, used := lastWord(rows); row >= 0; row, used = row-wordRows, ^uint64(0) {
		word, from := n.word(row), base.word(row)+uint64(centre)*ones
		// Each byte is 0x80 where the value is one less, 0x81 where it is equal, and 0x82 where it is one more.
		u := (word + ones | highs) - from
		far |= ((word|from)&highs | (u^highs)&^(3*ones) | u&(u>>1)&ones) & used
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
