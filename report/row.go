package report

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"example.com/freezeframe/internal/lib/varint"
)

// Head is the part of a row that says which report it is and when it ended.
// Dedup and clock correction need no more, and it decodes without the layout.
type Head struct {
	Seq    int64
	T      int64
	Dur    Num
	Hidden Flag
	Last   Flag

	clockCode uint8 // 0: absent; otherwise one more than the number of exchanges
	exchanges [MaxExchanges]Exchange
}

// Row is the part of a report that changes each interval. Decoding into the
// same Row again allocates nothing.
type Row struct {
	Head
	// Values holds the report's known numbers, in the order of its Layout.
	Values []Num
}

var errRow = errors.New("the row is malformed, or does not fit its layout")

// Clock returns the exchanges, and nil if the report had no clock field. It aliases h.
func (h *Head) Clock() []Exchange {
	if h.clockCode == 0 {
		return nil
	}
	return h.exchanges[:h.clockCode-1]
}

// SetClock copies in up to MaxExchanges exchanges.
func (h *Head) SetClock(clock []Exchange) {
	h.exchanges = [MaxExchanges]Exchange{}
	h.clockCode = uint8(listCode(clock[:copy(h.exchanges[:], clock)]))
}

// Duration is the length of the interval in milliseconds.
func (h *Head) Duration() int64 { return h.Dur.Or(DefaultDur) }

// At returns the value of a number of the layout's Shape, which is unknown if the layout lacks it.
func (r *Row) At(column Num) Num {
	if column == 0 {
		return 0
	}
	return r.Values[column>>tagBits]
}

// Set makes r the row of the report.
func (r *Row) Set(from *Report) {
	r.Seq, r.T, r.Dur, r.Hidden, r.Last = from.Seq, from.T, from.Dur, from.Hidden, from.Last
	r.SetClock(from.Clock)
	r.Values = r.Values[:0]
	from.eachNumber(func(n *Num) {
		if n.Known() {
			r.Values = append(r.Values, *n)
		}
	})
}

// Append appends the row's binary form. It does not hold its own length.
func (r *Row) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(r.Seq)), uint64(r.T))
	flags := byte(r.Hidden) | byte(r.Last)<<2 | r.clockCode<<4
	if r.Dur.Known() {
		dst = appendNum(append(dst, flags|1<<7), r.Dur)
	} else {
		dst = append(dst, flags)
	}
	for _, e := range r.Clock() {
		dst = binary.AppendVarint(dst, r.T-e.Sent)
		dst = binary.AppendVarint(dst, e.Received-e.Sent)
		dst = binary.AppendVarint(dst, e.Server-e.Sent)
	}
	for _, n := range r.Values {
		if v := uint64(n >> tagBits); n.Whole() && v < 0x80-codeZero {
			dst = append(dst, byte(v+codeZero))
		} else {
			dst = appendNum(dst, n)
		}
	}
	return dst
}

// digits joins the low seven bits of each byte of a word.
func digits(word uint64) uint64 {
	word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
	word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
	return word&0x000000000fffffff | word&0x0fffffff00000000>>4
}

// sizeTo is the number of bytes up to the first one whose high bit is set in ends.
func sizeTo(ends uint64) uint { return uint(bits.TrailingZeros64(ends)+1) / 8 }

// Decode reads and validates a row's head, and returns the bytes of its values.
//
// The sizes of its varints are random, so a branch for each byte would often be mispredicted.
// Neighbours that fit one word, as nearly all do, are taken from it together.
func (h *Head) Decode(b []byte) (values []byte, err error) {
	var t uint64
	seq, at := varint.At(b, 0)
	if word := peek(b, at); ^word&highBits != 0 {
		size := sizeTo(^word & highBits)
		t, at = digits(word)&(1<<(7*size&63)-1), at+int(size)
	} else {
		t, at = varint.At(b, at)
	}
	if at >= len(b) {
		return nil, errRow
	}
	flags := b[at]
	at++
	h.Seq, h.T, h.Dur, h.Hidden, h.Last, h.clockCode = int64(seq), int64(t), 0, Flag(flags&3), Flag(flags>>2&3), flags>>4&7
	if h.Hidden > True || h.Last > True || h.clockCode > MaxExchanges+1 {
		h.clockCode = 0
		return nil, errRow
	}
	if flags>>7 != 0 {
		size := 2
		if at+1 < len(b) && b[at] >= 0x80 && b[at+1]-1 < 0x7f {
			h.Dur = twoByteNum(b[at], b[at+1])
		} else {
			h.Dur, size = readNum(b[at:])
			if size == 0 {
				return nil, errNum
			}
		}
		at += size
	}
	clock := h.Clock()
	for i := range clock {
		var age, trip, ahead uint64
		word := peek(b, at)
		first := ^word & highBits
		second := first & (first - 1)
		if third := second & (second - 1); third != 0 {
			one, two, three, all := 7*sizeTo(first)&63, 7*sizeTo(second)&63, sizeTo(third), digits(word)
			age, trip, ahead, at = all&(1<<one-1), all&(1<<two-1)>>one, all&(1<<(7*three&63)-1)>>two, at+int(three)
		} else {
			age, at = varint.At(b, at)
			trip, at = varint.At(b, at)
			ahead, at = varint.At(b, at)
		}
		e := &clock[i]
		e.Sent = h.T - varint.Signed(age)
		e.Received, e.Server = e.Sent+varint.Signed(trip), e.Sent+varint.Signed(ahead)
	}
	if len(clock) < MaxExchanges {
		clear(h.exchanges[len(clock):])
	}
	if at > len(b) {
		return nil, errRow
	}
	return b[at:], checkHead(h.Seq, h.T, h.Dur, clock)
}

// peek returns the word at an index. Where b has none, it returns one in which no varint ends.
func peek(b []byte, at int) uint64 {
	if at+wordBytes > len(b) {
		return highBits
	}
	return binary.LittleEndian.Uint64(b[at:])
}

func twoByteNum(low, high byte) Num { return N(int64(low&0x7f) + int64(high)<<7 - codeZero) }

// Decode reads and validates a whole row that has the given number of values.
func (r *Row) Decode(b []byte, columns int) error {
	b, err := r.Head.Decode(b)
	if err != nil {
		return err
	}
	return r.DecodeValues(b, columns)
}

// DecodeValues reads the bytes that Head.Decode left.
func (r *Row) DecodeValues(b []byte, columns int) error {
	size, err := r.DecodeFirstValues(b, columns)
	if err == nil && size != len(b) {
		return errRow
	}
	return err
}

// DecodeFirstValues is DecodeValues for only so many of the first. It returns their size.
func (r *Row) DecodeFirstValues(b []byte, columns int) (size int, err error) {
	r.Values = slices.Grow(r.Values[:0], columns)[:columns]
	return decodeNums(r.Values, b)
}

func decodeNums(values []Num, b []byte) (at int, err error) {
	for i := 0; i < len(values); i++ {
		for i+wordBytes <= len(values) && at+wordBytes <= len(b) {
			small := decodeSmall((*[wordBytes]Num)(values[i:]), binary.LittleEndian.Uint64(b[at:]))
			i, at = i+small, at+small
			if small < wordBytes {
				break
			}
		}
		if i == len(values) {
			break
		}
		// Nearly every value is a whole number in one or two bytes.
		if at+1 < len(b) {
			if low := b[at]; low-codeZero < 0x80-codeZero {
				values[i], at = N(int64(low-codeZero)), at+1
				continue
			} else if high := b[at+1]; low >= 0x80 && high-1 < 0x7f {
				values[i], at = twoByteNum(low, high), at+2
				continue
			}
		}
		n, size := readNum(b[at:])
		if size == 0 {
			return 0, errNum
		}
		values[i], at = n, at+size
	}
	return at, nil
}

// decodeSmall decodes the whole numbers of one byte that a word begins with, and counts them. It fills the other values with nonsense.
func decodeSmall(values *[wordBytes]Num, word uint64) (count int) {
	const zeros = codeZero * (highBits >> 7)
	const value = 0x7f << tagBits
	numbers := (word | highBits) - zeros
	values[0], values[1] = Num(numbers<<tagBits&value|tagWhole), Num(numbers>>(8-tagBits)&value|tagWhole)
	values[2], values[3] = Num(numbers>>(16-tagBits)&value|tagWhole), Num(numbers>>(24-tagBits)&value|tagWhole)
	values[4], values[5] = Num(numbers>>(32-tagBits)&value|tagWhole), Num(numbers>>(40-tagBits)&value|tagWhole)
	values[6], values[7] = Num(numbers>>(48-tagBits)&value|tagWhole), Num(numbers>>(56-tagBits)&value|tagWhole)
	return bits.TrailingZeros64((word|^numbers)&highBits) / 8
}
