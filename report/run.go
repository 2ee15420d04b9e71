package report

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"example.com/freezeframe/internal/lib/varint"
)

// A session's neighbouring rows are nearly alike. A run holds some of them as the least value of each column, and for the few
// columns that vary, as a few bits a row to add to that. It takes about a quarter of the rows' bytes, and it needs no trust:
//
//   - Whatever the bits are, they give valid numbers. So a run is checked without reading its rows.
//   - No value is below its column's least, and a column without bits is constant. So the least values alone usually prove
//     that every row passes a Sieve.
//
// docs/formats/shard.md has the bytes.

const (
	// MaxRunRows lets a RowSet be one word.
	MaxRunRows = 32
	// mostShort is the highest number that takes two bytes in a row, and mostRunWidth is the bits that hold it.
	mostShort    = 1<<mostRunWidth - 1 - codeZero
	mostRunWidth = 14
	// widthBits hold a column's width, below its distance from the last column that varies.
	widthBits = 4
	// wholeHead comes before a head that is written as in a row. Any other is the one before it, an interval later.
	wholeHead = 0
)

var errRun = errors.New("the run is malformed, or does not fit its layout")

// RowSet has a bit for each row of a run.
type RowSet uint32

// Has reports whether row i is in the set.
func (s RowSet) Has(i int) bool { return s>>(i%MaxRunRows)&1 != 0 }

// Run is some rows of one layout, decoded so far that any can be read. Decoding into the same Run again allocates nothing.
// Not even reads may run together.
type Run struct {
	rows []runRow
	// heads are those that were written whole.
	heads []Head
	least []Num
	// leastBytes is least as in a row, which a Sieve tests eight values at a time.
	leastBytes []byte
	varying    []varyingColumn
	// staysShort says that all values of those columns are short, whatever their bits.
	staysShort bool
	// bits ends in a word of padding.
	bits []byte
}

// runRow is a row's head, by how it differs from one of Run.heads.
type runRow struct {
	seq, t int64
	dur    Num
	head   int
}

// varyingColumn has width bits for each row, from the bit at on.
type varyingColumn struct{ column, width, at uint32 }

// Len is the number of rows.
func (r *Run) Len() int { return len(r.rows) }

// All is the set of all the rows.
func (r *Run) All() RowSet { return ^RowSet(0) >> (MaxRunRows - r.Len()) }

// Columns is how many values each row has.
func (r *Run) Columns() int { return len(r.least) }

// Decode reads and validates a run. It keeps no reference to b.
func (r *Run) Decode(b []byte) error {
	values, err := r.DecodeHeads(b)
	if err != nil {
		return err
	}
	return r.DecodeValues(values)
}

// DecodeHeads is the first half of Decode, and returns the bytes for the second. Until that, no row's values may be read.
func (r *Run) DecodeHeads(b []byte) (values []byte, err error) {
	rows, at := varint.At(b, 0)
	columns, at := varint.At(b, at)
	if rows == 0 || rows > MaxRunRows || at > len(b) || columns > uint64(len(b)) {
		return nil, errRun
	}
	resize(&r.least, int(columns))
	return r.decodeHeads(b[at:], int(rows))
}

// DecodeValues reads the bytes that DecodeHeads left.
func (r *Run) DecodeValues(b []byte) error {
	at, err := decodeNums(r.least, b)
	if err != nil {
		return err
	}
	resize(&r.leastBytes, at)
	copy(r.leastBytes, b)
	return r.decodeVarying(b[at:])
}

// resize sets a list's length, and keeps what it holds. It writes the list's pointer only if that changes, which is dear while the garbage collector runs.
func resize[T any](list *[]T, length int) {
	if length > cap(*list) {
		*list = slices.Grow(*list, length-len(*list))
	}
	*list = (*list)[:length]
}

// FirstHeadOf returns a run's binary form from its first head on, unless it is malformed.
func FirstHeadOf(run []byte) []byte {
	at := 0
	for range 3 { // the rows, the columns and wholeHead
		_, at = varint.At(run, at)
	}
	return run[min(at, len(run)):]
}

func (r *Run) decodeHeads(b []byte, count int) (rest []byte, err error) {
	resize(&r.rows, count)
	r.heads = r.heads[:0]
	for rows := r.rows; len(rows) > 0; {
		step, at := varint.At(b, 0)
		if at > len(b) || step != wholeHead {
			return nil, errRun
		}
		resize(&r.heads, len(r.heads)+1)
		head := &r.heads[len(r.heads)-1]
		b, err = head.Decode(b[at:])
		if err != nil {
			return nil, err
		}
		first := &rows[0]
		first.seq, first.t, first.dur, first.head = head.Seq, head.T, head.Dur, len(r.heads)-1
		decoded, size := decodeSteps(rows, b)
		if size > len(b) {
			return nil, errRun
		}
		rows, b = rows[decoded:], b[size:]
	}
	return b, nil
}

// decodeSteps decodes the rows that follow the first, up to the next whole head. It counts the first too. If one is malformed, the size is beyond b.
func decodeSteps(rows []runRow, b []byte) (decoded, size int) {
	seq, t, dur, head := rows[0].seq, rows[0].t, rows[0].dur.Or(DefaultDur), rows[0].head
	hasDur := rows[0].dur.Known()
	for decoded = 1; decoded < len(rows); decoded++ {
		var step, slip uint64
		if size+1 < len(b) && b[size]-1 < 0x7f && b[size+1] < 0x80 {
			step, slip, size = uint64(b[size]), uint64(b[size+1]), size+2
		} else {
			var at int
			if step, at = varint.At(b, size); step == wholeHead {
				break
			}
			slip, size = varint.At(b, at)
		}
		lasted := dur + varint.Signed(step-1)
		seq, t = seq+1, t+lasted+varint.Signed(slip)
		if seq > MaxSeq || !validTime(t) || uint64(lasted) > MaxDur {
			return decoded, len(b) + 1
		}
		row := &rows[decoded]
		row.seq, row.t, row.dur, row.head = seq, t, 0, head
		if hasDur {
			dur, row.dur = lasted, N(lasted)
		}
	}
	return decoded, size
}

func (r *Run) decodeVarying(b []byte) error {
	count, at := varint.At(b, 0)
	least, rows := r.least, uint64(len(r.rows))
	if count > uint64(len(least)) {
		return errRun
	}
	resize(&r.varying, int(count))
	var next, bit uint64
	var most Num
	varying := r.varying
	for i := range varying {
		var code uint64
		if at < len(b) && b[at] < 0x80 {
			code, at = uint64(b[at]), at+1
		} else {
			code, at = varint.At(b, at)
		}
		column, width := next+code>>widthBits, code&(1<<widthBits-1)
		if column >= uint64(len(least)) || width > mostRunWidth || !least[column].short() {
			return errRun
		}
		c := &varying[i]
		c.column, c.width, c.at = uint32(column), uint32(width), uint32(bit)
		next, bit, most = column+1, bit+width*rows, max(most, least[column]+(1<<width-1)<<tagBits)
	}
	if uint64(at)+(bit+7)/8 != uint64(len(b)) {
		return errRun
	}
	r.staysShort = most <= N(mostShort)
	resize(&r.bits, len(b)-at+wordBytes)
	binary.LittleEndian.PutUint64(r.bits[copy(r.bits, b[at:]):], 0)
	return nil
}

// short reports whether the number is whole, and takes one or two bytes in a row.
func (n Num) short() bool { return n.Whole() && uint64(n>>tagBits) <= mostShort }

// value returns row i's value in a column.
func (r *Run) value(c varyingColumn, i int) Num {
	bit := c.at + uint32(i)*c.width
	excess := binary.LittleEndian.Uint32(r.bits[bit/8:]) >> (bit % 8) & (1<<(c.width%32) - 1)
	return r.least[c.column] + Num(excess)<<tagBits
}

// Head returns row i's head, which is valid until the next call of any method.
func (r *Run) Head(i int) *Head {
	row := &r.rows[i]
	head := &r.heads[row.head]
	head.Seq, head.T, head.Dur = row.seq, row.t, row.dur
	return head
}

// Timing returns the part of row i's head that differs from row to row. Rows with the same shared head differ in nothing else of theirs.
func (r *Run) Timing(i int) (seq, t int64, dur Num, shared *Head) {
	row := &r.rows[i]
	return row.seq, row.t, row.dur, &r.heads[row.head]
}

// Hidden reports whether row i is of a hidden app.
func (r *Run) Hidden(i int) bool { return r.heads[r.rows[i].head].Hidden.On() }

// At is Row.At for row i, and a number that the layout has.
func (r *Run) At(i int, column Num) Num {
	wanted := int(column >> tagBits)
	at, varies := slices.BinarySearchFunc(r.varying, wanted, func(c varyingColumn, wanted int) int { return int(c.column) - wanted })
	if !varies {
		return r.least[wanted]
	}
	return r.value(r.varying[at], i)
}

// Fill makes row the run's row i, with only so many of its first values.
func (r *Run) Fill(row *Row, i, columns int) {
	row.Head, row.Values = *r.Head(i), append(row.Values[:0], r.least[:columns]...)
	for _, c := range r.varying {
		if int(c.column) >= columns {
			break
		}
		row.Values[c.column] = r.value(c, i)
	}
}

// Passing returns the rows of a run that Passes would pass. The run must have the columns of the sieve's layout.
func (s Sieve) Passing(r *Run) RowSet {
	if len(s) == 0 {
		return 0
	}
	leastPass := s.Passes(r.leastBytes)
	if !leastPass && !s.passesConstants(r) {
		return 0
	}
	passing, onlyZeroCanFail := r.All(), leastPass && r.staysShort
	for _, c := range r.varying {
		demand := s[c.column]
		if onlyZeroCanFail && demand&onlyZero == 0 {
			continue
		}
		least := r.least[c.column]
		if (leastPass || meets(demand, least)) && meets(demand, least+(1<<(c.width%32)-1)<<tagBits) {
			continue
		}
		for left := passing; left != 0; left &= left - 1 {
			if i := bits.TrailingZeros32(uint32(left)); !meets(demand, r.value(c, i)) {
				passing &^= 1 << i
			}
		}
	}
	return passing
}

// passesConstants reports whether the columns that do not vary meet their demands.
func (s Sieve) passesConstants(r *Run) bool {
	varying := r.varying
	for column, least := range r.least {
		if len(varying) > 0 && int(varying[0].column) == column {
			varying = varying[1:]
		} else if !meets(s[column], least) {
			return false
		}
	}
	return true
}

func meets(demand byte, n Num) bool {
	if demand&onlyZero != 0 {
		return n == N(0)
	}
	return n.short() && n>>tagBits+codeZero >= Num(demand)
}
