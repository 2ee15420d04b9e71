package report

import "encoding/binary"

// Narrow does what the function Narrow does, for the rows from first up to end, but puts a column's rows side by side.
// Each next column goes columnBytes further in narrow, and stride further in wide. It may write 15 bytes more of each column.
func (r *Run) Narrow(first, end int, narrow []byte, columnBytes int, wide []int64, stride int) (whole bool) {
	const ones = highBits >> 7
	rows, whole := end-first, true
	for column, n := range r.least {
		v := uint64(n >> tagBits)
		if v > MaxNarrow || !n.Whole() {
			v, whole = Wide, whole && n.Whole()
			for i := range rows {
				wide[column*stride+i] = int64(n)
			}
		}
		for i := 0; i < rows; i += 2 * wordBytes {
			to := (*[2 * wordBytes]byte)(narrow[column*columnBytes+i:])
			binary.LittleEndian.PutUint64(to[:], v*ones)
			binary.LittleEndian.PutUint64(to[wordBytes:], v*ones)
		}
	}
	for _, c := range r.varying {
		to, least := narrow[int(c.column)*columnBytes:], uint64(r.least[c.column]>>tagBits)
		if least+1<<c.width-1 <= MaxNarrow {
			for i := 0; i < rows; i += wordBytes {
				binary.LittleEndian.PutUint64(to[i:], least*ones+r.excesses(c, first+i))
			}
			continue
		}
		values := wide[int(c.column)*stride:][:rows]
		for i := range values {
			n := r.value(c, first+i)
			v := int64(n >> tagBits)
			if v > MaxNarrow {
				v = Wide
			}
			to[i], values[i] = byte(v), int64(n)
		}
	}
	return whole
}

// spreadMasks has, for each width, the bits of four values in a word, of two in each half, and of one in each quarter.
var spreadMasks = func() (masks [8][3]uint64) {
	for width := range masks {
		masks[width] = [3]uint64{1<<(4*width) - 1, (1<<(2*width) - 1) * 0x1_00000001, (1<<width - 1) * 0x1_0001_0001_0001}
	}
	return masks
}()

// excesses returns, a byte each, what eight rows add to the least value of a column that is less than a byte wide.
// It moves the upper four to the upper half of the word, then two of each four to the next quarter, and then one of each two.
func (r *Run) excesses(c varyingColumn, first int) uint64 {
	bit, width := c.at+uint32(first)*c.width, c.width%8
	word := binary.LittleEndian.Uint64(r.bits[bit/8:]) >> (bit % 8)
	four, two, one := spreadMasks[width][0], spreadMasks[width][1], spreadMasks[width][2]
	word = word&four | word>>(4*width)&four<<32
	word = word&two | word>>(2*width)&two<<16
	return word&one | word>>width&one<<8
}

// Select makes r the rows of another run with only some of its columns, which must ascend.
// It is valid as long as the other, whose memory it shares, and so must never be decoded into.
func (r *Run) Select(from *Run, columns []Num) {
	*r = Run{rows: from.rows, heads: from.heads, bits: from.bits, least: r.least[:0], varying: r.varying[:0]}
	varying := from.varying
	for place, number := range columns {
		column := uint32(number >> tagBits)
		r.least = append(r.least, from.least[column])
		for len(varying) > 0 && varying[0].column < column {
			varying = varying[1:]
		}
		if len(varying) > 0 && varying[0].column == column {
			r.varying = append(r.varying, varyingColumn{uint32(place), varying[0].width, varying[0].at})
		}
	}
}
