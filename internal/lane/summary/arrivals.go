package summary

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/varint"
)

// arrivals holds each report's end, by second.
type arrivals struct {
	// seconds is in order of arrival, and places finds them.
	seconds []arrivalsIn
	places  map[int64]int
	reports int

	// latest has places that spare the map, as reports that arrive together end in a few neighbouring seconds.
	latest [16]int
}

// arrivalsIn is the ends of one second, as ms into it. A few are listed, and many are counted by the ms.
type arrivalsIn struct {
	second  int64
	reports int
	few     []uint16
	many    *endsByMs
}

// listedEnds is the most that a second lists.
const listedEnds = 512

// endsByMs lets a count read two short rows, however many reports there are.
type endsByMs struct {
	pages [32]uint32
	at    [32][32]uint32
}

func (e *endsByMs) add(ms uint16) {
	e.pages[ms/32]++
	e.at[ms/32][ms%32]++
}

func (e *endsByMs) before(ms int64) (n int) {
	for _, more := range e.pages[:ms/32] {
		n += int(more)
	}
	for _, more := range e.at[ms/32][:ms%32] {
		n += int(more)
	}
	return n
}

func (s *arrivalsIn) byMs() *endsByMs {
	if s.many != nil {
		return s.many
	}
	counted := new(endsByMs)
	for _, ms := range s.few {
		counted.add(ms)
	}
	return counted
}

func (a *arrivals) add(end int64) {
	second := secondOf(end)
	latest := &a.latest[uint64(second)%uint64(len(a.latest))]
	if len(a.seconds) == 0 || a.seconds[*latest].second != second {
		*latest = a.placeOf(second)
	}
	s, ms := &a.seconds[*latest], uint16(end-second*1000)
	if len(s.few) == listedEnds {
		s.many, s.few = s.byMs(), nil
	}
	if s.many != nil {
		s.many.add(ms)
	} else {
		s.few = append(s.few, ms)
	}
	s.reports, a.reports = s.reports+1, a.reports+1
}

func (a *arrivals) placeOf(second int64) int {
	if place, known := a.places[second]; known {
		return place
	}
	if a.places == nil {
		a.places = map[int64]int{}
	}
	s := arrivalsIn{second: second}
	// A second has about as many as the one before.
	if before, known := a.places[second-1]; known {
		s.few = make([]uint16, 0, min(a.seconds[before].reports, listedEnds))
	}
	a.places[second], a.seconds = len(a.seconds), append(a.seconds, s)
	return len(a.seconds) - 1
}

// bytes is a bound. A second that has just outgrown its list takes the most for each report.
func (a *arrivals) bytes() int {
	return min(9*a.reports, 9*listedEnds*len(a.seconds)) + 96*len(a.seconds)
}

func (a *arrivals) count(span clock.Span) (n int) {
	first, last := secondOf(span.From), secondOf(span.To)
	for i := range a.seconds {
		switch s := &a.seconds[i]; {
		case first < s.second && s.second < last:
			n += s.reports
		case s.second == first, s.second == last:
			n += s.count(span)
		}
	}
	return n
}

func (s *arrivalsIn) count(span clock.Span) (n int) {
	whole := spanOf(s.second)
	part := whole.Intersect(span)
	switch {
	case part.Empty():
		return 0
	case part == whole:
		return s.reports
	case s.many != nil:
		return s.many.before(part.To-whole.From) - s.many.before(part.From-whole.From)
	}
	// The ends are in no order, so this is written to compile without a branch.
	first, length := uint16(part.From-whole.From), uint16(part.Length())
	for _, ms := range s.few {
		if ms-first < length {
			n++
		}
	}
	return n
}

func (a *arrivals) inOrder() []arrivalsIn {
	return slices.SortedFunc(slices.Values(a.seconds), func(a, b arrivalsIn) int { return cmp.Compare(a.second, b.second) })
}

// encode writes each second's total apart from its ends, which only a span's first and last second need.
func (a *arrivals) encode() (totals, body []byte) {
	var previous int64
	for _, s := range a.inOrder() {
		start := len(body)
		body = s.appendEnds(body)
		totals, previous = varint.AppendInts(binary.AppendVarint(totals, s.second-previous), s.reports, len(body)-start), s.second
	}
	return totals, body
}

// appendEnds appends each ms in which reports end, and how many do. It goes by a bit for each, as a test of every ms would often be mispredicted.
func (s *arrivalsIn) appendEnds(dst []byte) []byte {
	var listed [32][32]uint32
	var used [32]uint32
	counts := &listed
	if s.many != nil {
		counts = &s.many.at
		for page := range counts {
			for i, n := range &counts[page] {
				used[page] |= min(n, 1) << i
			}
		}
	} else {
		for _, ms := range s.few {
			listed[ms/32][ms%32]++
			used[ms/32] |= 1 << (ms % 32)
		}
	}
	last := 0
	for page, left := range &used {
		for ; left != 0; left &= left - 1 {
			ms := 32*page + bits.TrailingZeros32(left)
			dst, last = appendRepeat(dst, uint64(ms-last), uint64(counts[page][ms%32])), ms
		}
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

// eachSecond visits each second's total, and where its ends are in their part.
func (p *sections) eachSecond(visit func(second clock.Span, reports, from, to int)) {
	second, at := int64(0), 0
	for r := varint.NewReader(p.seconds); r.More(); {
		second += r.Int()
		reports, size := int(r.Uint()), int(uint32(r.Uint()))
		visit(spanOf(second), reports, at, at+size)
		at += size
	}
}

// sumSeconds reports whether the seconds fit their ends.
func (p *sections) sumSeconds() (ok bool) {
	size := 0
	p.eachSecond(func(_ clock.Span, reports, _, to int) { p.reports, size = p.reports+reports, to })
	return size == p.ends.to-p.ends.from
}

// cutsASecond reports whether the span begins or ends within a second in which reports ended.
func (p *sections) cutsASecond(span clock.Span) (cuts bool) {
	p.eachSecond(func(second clock.Span, _, _, _ int) {
		cuts = cuts || second.Overlaps(span) && second.Intersect(span) != second
	})
	return cuts
}

func (p *sections) count(span clock.Span) (n int) {
	p.eachSecond(func(second clock.Span, reports, from, to int) {
		if !second.Overlaps(span) {
			return
		}
		if span.To < second.To {
			reports = storedBefore(p.ends.Bytes()[from:to], span.To-second.From)
		}
		if span.From > second.From {
			reports -= storedBefore(p.ends.Bytes()[from:to], span.From-second.From)
		}
		n += reports
	})
	return n
}

// storedBefore counts the reports that end before a ms of their second.
func storedBefore(ends []byte, before int64) (n int) {
	for ms, reports := range storedEnds(ends) {
		if ms >= before {
			break
		}
		n += reports
	}
	return n
}

// storedEnds yields, in order, each ms of a second in which reports end, and how many do.
func storedEnds(ends []byte) iter.Seq2[int64, int] {
	return func(yield func(int64, int) bool) {
		var ms int64
		for at := 0; at < len(ends); {
			var code uint64
			code, at = varint.At(ends, at)
			repeats := code & (1<<repeatBits - 1)
			if repeats == 0 {
				repeats, at = varint.At(ends, at)
			}
			ms += int64(code >> repeatBits)
			if !yield(ms, int(repeats)) {
				return
			}
		}
	}
}

// ByMsNeed returns what CountByMs needs.
func ByMsNeed(second int64) *Need { return CountNeed(firstMsOf(second)) }

func firstMsOf(second int64) clock.Span { return clock.Span{From: second * 1000, To: second*1000 + 1} }

// CountByMs returns how many reports of some sets end in each ms of a second.
func CountByMs(sets []*Set, second int64) (counts [1000]int) {
	for _, s := range Within(sets, spanOf(second)) {
		switch {
		case s.sealed == nil:
			s.open.arrivals.addByMs(second, &counts)
		case s.endsWithin(firstMsOf(second)):
			counts[0] += s.sealed.reports
		default:
			s.sealed.addByMs(second, &counts)
		}
	}
	return counts
}

func (a *arrivals) addByMs(second int64, counts *[1000]int) {
	if place, known := a.places[second]; known {
		counted := a.seconds[place].byMs()
		for ms := range counts {
			counts[ms] += int(counted.at[ms/32][ms%32])
		}
	}
}

func (p *sections) addByMs(second int64, counts *[1000]int) {
	p.eachSecond(func(stored clock.Span, _, from, to int) {
		if stored != spanOf(second) {
			return
		}
		for ms, reports := range storedEnds(p.ends.Bytes()[from:to]) {
			counts[min(uint64(ms), 999)] += reports
		}
	})
}
