package window

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"maps"
	"math"
	"slices"

	"example.com/freezeframe/internal/core/clock"
)

// Counts is the part of a Set that is sums over its sessions, which is all that a Grid needs.
// It comes first in a stored set, and can be read alone.
type Counts struct {
	// ends covers the reports' ends.
	ends    clock.Span
	streams []Stream
	relays  []string
	shapes  []shape

	// They are either being built, or were decoded and are read when they are needed.
	open    *builder
	columns columns
}

// columns are a set's tallies, by second.
type columns struct {
	// reports is one column, watched has one for each shape, and trouble one for each line that has any.
	reports, watched, trouble []byte
}

func (c *columns) list() []*[]byte { return []*[]byte{&c.reports, &c.watched, &c.trouble} }

// CountsOf returns the sets' counts.
func CountsOf(sets []*Set) []*Counts {
	counts := make([]*Counts, len(sets))
	for i, s := range sets {
		counts[i] = &s.Counts
	}
	return counts
}

// tallies returns the watched and trouble columns, which may leave out the seconds before first and from end on.
func (c *Counts) tallies(first, end int64) columns {
	if c.open == nil {
		return c.columns
	}
	var all columns
	var w sparseWriter
	for _, t := range c.open.watched {
		all.watched = appendBytes(all.watched, t.column(&w, first, end))
	}
	lines := slices.SortedFunc(maps.Keys(c.open.lines), func(a, b line) int {
		return cmp.Or(cmp.Compare(a.stream, b.stream), cmp.Compare(a.relay, b.relay))
	})
	for _, l := range lines {
		all.trouble = binary.AppendUvarint(binary.AppendUvarint(all.trouble, uint64(l.stream)), uint64(l.relay))
		all.trouble = appendBytes(all.trouble, c.open.lines[l].column(&w, first, end))
	}
	return all
}

// reports returns a column whose first amount is the reports that end in each second.
func (c *Counts) reports() []byte {
	if c.open == nil {
		return c.columns.reports
	}
	var w sparseWriter
	for _, second := range slices.Sorted(maps.Keys(c.open.arrivals.seconds)) {
		w.put(second, &amounts{int64(len(*c.open.arrivals.seconds[second]))})
	}
	return w.finish()
}

// CountSteps adds to each count the reports that end in its step. From and step are whole seconds, in ms.
func CountSteps(all []*Counts, from, step int64, counts []int) {
	sum, first := spareTotals.Get().(*total), secondOf(from)
	for _, c := range all {
		sum.add(c.reports(), scale{first, first + step/1000*int64(len(counts)), step / 1000})
	}
	for _, cell := range sum.cells() {
		counts[cell.Step] += int(cell.WatchedMs)
	}
	spareTotals.Put(sum)
}

// A stored set begins with its version, and the size of all that DecodeCounts needs.
const countsHeadBytes = 1 + 4

// CountsSize returns how many of a stored set's first bytes DecodeCounts needs, given at least five of them.
func CountsSize(first []byte) int {
	if len(first) < countsHeadBytes || first[0] != formatVersion {
		return len(first)
	}
	return int(binary.LittleEndian.Uint32(first[1:]))
}

func (c *Counts) appendCounts(dst []byte) []byte {
	start := len(dst)
	dst = appendSpan(append(dst, formatVersion, 0, 0, 0, 0), c.ends)
	dst = binary.AppendUvarint(dst, uint64(len(c.streams)))
	for _, stream := range c.streams {
		dst = stream.append(dst)
	}
	dst = binary.AppendUvarint(dst, uint64(len(c.relays)))
	for _, relay := range c.relays {
		dst = appendBytes(dst, relay)
	}
	dst = binary.AppendUvarint(dst, uint64(len(c.shapes)))
	for i := range c.shapes {
		dst = c.shapes[i].append(dst)
	}
	all := c.tallies(math.MinInt64, math.MaxInt64)
	all.reports = c.reports()
	for _, part := range all.list() {
		dst = appendBytes(dst, *part)
	}
	binary.LittleEndian.PutUint32(dst[start+1:], uint32(len(dst)-start+crc32.Size))
	return binary.LittleEndian.AppendUint32(dst, crc32.Checksum(dst[start:], castagnoli))
}

// DecodeCounts reads the counts from the front of a stored set. It keeps b.
func DecodeCounts(b []byte) (*Counts, error) {
	if len(b) > 0 && b[0] != formatVersion {
		return nil, ErrVersion
	}
	end := CountsSize(b) - crc32.Size
	if end < countsHeadBytes || end > len(b)-crc32.Size || crc32.Checksum(b[:end], castagnoli) != binary.LittleEndian.Uint32(b[end:]) {
		return nil, ErrDamaged
	}
	c, r := new(Counts), reader{data: b[countsHeadBytes:end]}
	if c.read(&r); r.failed || r.more() {
		return nil, ErrDamaged
	}
	return c, nil
}

func (c *Counts) read(r *reader) {
	c.ends = r.span()
	c.streams = make([]Stream, r.count())
	for i := range c.streams {
		c.streams[i] = r.stream()
	}
	c.relays = make([]string, r.count())
	for i := range c.relays {
		c.relays[i] = string(r.bytes())
	}
	c.shapes = make([]shape, r.count())
	for i := range c.shapes {
		head := r.below(2 * len(c.relays))
		sh := shape{relay: head >> 1, sends: head&1 != 0, streams: make([]uint32, r.count())}
		for j := range sh.streams {
			sh.streams[j] = r.below(len(c.streams))
		}
		c.shapes[i] = sh
	}
	for _, part := range c.columns.list() {
		*part = r.bytes()
	}
}

// Bytes estimates the memory of decoded counts.
func (c *Counts) Bytes() int {
	return nameBytes*(len(c.streams)+len(c.relays)+len(c.shapes)) + len(c.columns.reports) + len(c.columns.watched) + len(c.columns.trouble)
}
