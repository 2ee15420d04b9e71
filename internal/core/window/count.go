package window

import (
	"encoding/binary"
	"maps"
	"slices"

	"example.com/freezeframe/internal/core/clock"
)

// Count returns how many of the sets' reports end in the span.
func Count(sets []*Set, span clock.Span) int {
	n := 0
	for _, s := range within(sets, span) {
		switch {
		case s.sealed == nil:
			n += s.open.arrivals.count(span)
		case s.ends.Intersect(span) == s.ends:
			n += s.sealed.reports
		default:
			n += countSealed(s.sealed.arrivals, span)
		}
	}
	return n
}

// secondOf rounds down, also before 1970, where a wild clock can place a report.
func secondOf(ms int64) int64 {
	if ms < 0 {
		return (ms - 999) / 1000
	}
	return ms / 1000
}

func spanOf(second int64) clock.Span { return clock.Span{From: second * 1000, To: second*1000 + 1000} }

// arrivals holds each report's end, as ms into its second.
type arrivals struct {
	seconds map[int64]*[]uint16
	reports int

	latest   *[]uint16
	latestAt int64
}

func (a *arrivals) add(end int64) {
	second := secondOf(end)
	if a.latest == nil || a.latestAt != second {
		if a.seconds == nil {
			a.seconds = map[int64]*[]uint16{}
		}
		if a.latest, a.latestAt = a.seconds[second], second; a.latest == nil {
			a.latest = new([]uint16)
			a.seconds[second] = a.latest
		}
	}
	*a.latest = append(*a.latest, uint16(end-second*1000))
	a.reports++
}

func (a *arrivals) bytes() int { return 3*a.reports + 64*len(a.seconds) }

func (a *arrivals) count(span clock.Span) (n int) {
	for second, ends := range a.seconds {
		n += countEnds(second, *ends, span)
	}
	return n
}

func countEnds(second int64, ends []uint16, span clock.Span) (n int) {
	switch whole := spanOf(second); whole.Intersect(span).Length() {
	case 0:
	case 1000:
		return len(ends)
	default:
		// The ends are in no order, so this is written to compile without a branch.
		part := whole.Intersect(span)
		first, length := uint16(part.From-whole.From), uint16(part.Length())
		for _, ms := range ends {
			if ms-first < length {
				n++
			}
		}
	}
	return n
}

// append writes each second's total ahead of its ends, which only a span's first and last second need.
func (a *arrivals) append(dst []byte) []byte {
	var previous int64
	var body []byte
	for _, second := range slices.Sorted(maps.Keys(a.seconds)) {
		ends := *a.seconds[second]
		var at [1000]uint32
		for _, ms := range ends {
			at[ms]++
		}
		body = body[:0]
		last := 0
		for ms, n := range at {
			if n > 0 {
				body = appendRepeat(body, uint64(ms-last), uint64(n))
				last = ms
			}
		}
		dst = binary.AppendUvarint(binary.AppendVarint(dst, second-previous), uint64(len(ends)))
		dst = appendBytes(dst, body)
		previous = second
	}
	return dst
}

// repeatBits of a gap's varint hold how many reports end there. Zero says that the number follows.
const repeatBits = 4

func appendRepeat(dst []byte, gap, n uint64) []byte {
	if n < 1<<repeatBits {
		return binary.AppendUvarint(dst, gap<<repeatBits|n)
	}
	return binary.AppendUvarint(binary.AppendUvarint(dst, gap<<repeatBits), n)
}

func eachSecond(section []byte, visit func(second int64, reports int, ends []byte)) {
	var second int64
	for r := (reader{data: section}); r.more(); {
		second += r.varint()
		visit(second, int(r.uvarint()), r.bytes())
	}
}

func countSealed(section []byte, span clock.Span) (n int) {
	eachSecond(section, func(second int64, reports int, ends []byte) {
		switch whole := spanOf(second); whole.Intersect(span).Length() {
		case 0:
		case 1000:
			n += reports
		default:
			for end, body := whole.From, (reader{data: ends}); body.more(); {
				code := body.uvarint()
				repeats := code & (1<<repeatBits - 1)
				if repeats == 0 {
					repeats = body.uvarint()
				}
				if end += int64(code >> repeatBits); span.Contains(end) {
					n += int(repeats)
				}
			}
		}
	})
	return n
}
