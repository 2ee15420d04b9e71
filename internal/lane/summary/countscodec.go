package summary

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"
	"sync"

	"example.com/freezeframe/internal/lib/varint"
	"example.com/freezeframe/report"
)

// HeadBytes is the start of a stored set: its version, and for each Detail the size of all that it needs.
const HeadBytes = 1 + 4*(int(Tens)+1)

func sizeAt(d Detail) int { return 1 + 4*int(d) }

// CountsSize returns how many of a stored set's first bytes DecodeCounts needs, given the first HeadBytes.
func CountsSize(head []byte, d Detail) int {
	if len(head) < HeadBytes || head[0] != FormatVersion {
		return len(head)
	}
	return int(binary.LittleEndian.Uint32(head[sizeAt(d):]))
}

// sealedTallies returns an open set's tallies as they are stored.
func (c *Counts) sealedTallies() (byDetail [Tens + 1]columns) {
	for d := Seconds; d == Seconds || d == Tens && byDetail[Seconds].size() >= tensFrom; d++ {
		byDetail[d] = c.tallies(d, math.MinInt64, math.MaxInt64)
		byDetail[d].reports = c.open.reports(d)
	}
	return byDetail
}

func (c *Counts) appendCounts(dst []byte) []byte {
	byDetail := c.byDetail
	if c.open != nil {
		byDetail = c.sealedTallies()
	}
	start := len(dst)
	dst = append(append(dst, FormatVersion), make([]byte, HeadBytes-1)...)
	dst = byDetail[Tens].append(c.appendNames(dst))
	middle := len(dst)
	if byDetail[Tens].size() > 0 {
		dst = append(dst, make([]byte, crc32.Size)...)
	}
	dst = append(byDetail[Seconds].append(dst), make([]byte, crc32.Size)...)
	ends := [...]int{Seconds: len(dst) - crc32.Size, Tens: middle}
	if byDetail[Tens].size() == 0 {
		ends[Tens] = ends[Seconds]
	}
	for d, end := range ends {
		binary.LittleEndian.PutUint32(dst[start+sizeAt(Detail(d)):], uint32(end-start+crc32.Size))
	}
	for _, end := range [...]int{ends[Tens], ends[Seconds]} {
		binary.LittleEndian.PutUint32(dst[end:], crc32.Checksum(dst[start:end], castagnoli))
	}
	return dst
}

func (c *columns) append(dst []byte) []byte {
	for _, part := range c.list() {
		dst = varint.AppendBytes(dst, *part)
	}
	return dst
}

func (c *columns) read(r *varint.Reader) {
	for _, part := range c.list() {
		*part = r.Bytes()
	}
}

// DecodeCounts reads from the front of a stored set the counts that serve grids of some detail. It keeps b.
func DecodeCounts(b []byte, d Detail) (*Counts, error) {
	if len(b) > 0 && b[0] != FormatVersion {
		return nil, ErrVersion
	}
	end := CountsSize(b, d) - crc32.Size
	if end < HeadBytes || end > len(b)-crc32.Size || crc32.Checksum(b[:end], castagnoli) != binary.LittleEndian.Uint32(b[end:]) {
		return nil, ErrDamaged
	}
	c, r := new(Counts), varint.NewReader(b[HeadBytes:end])
	c.readNames(r)
	c.byDetail[Tens].read(r)
	hasTens := c.byDetail[Tens].size() > 0
	if hasTens && d == Seconds {
		r.Take(crc32.Size)
	}
	if !hasTens || d == Seconds {
		c.byDetail[Seconds].read(r)
	}
	if r.Err() != nil || r.More() {
		return nil, ErrDamaged
	}
	c.byRelay = sync.OnceValue(c.indexRelays)
	return c, nil
}

func (c *Counts) appendNames(dst []byte) []byte {
	dst = binary.AppendUvarint(appendSpan(dst, c.Ends), uint64(len(c.Streams)))
	for _, stream := range c.Streams {
		dst = stream.append(dst)
	}
	dst = binary.AppendUvarint(dst, uint64(len(c.Relays)))
	for _, relay := range c.Relays {
		dst = varint.AppendBytes(dst, relay)
	}
	dst = binary.AppendUvarint(dst, uint64(len(c.Shapes)))
	for i := range c.Shapes {
		dst = c.Shapes[i].append(dst)
	}
	return dst
}

// readStreams reads a list, into one allocation for all its names.
func readStreams(r *varint.Reader) []Stream {
	streams := make([]Stream, r.Count())
	ahead := *r
	for range streams {
		_, _, _ = ahead.Bytes(), ahead.Bytes(), ahead.Uint()
	}
	size := len(r.Rest())
	all := string(r.Rest()[:size-len(ahead.Rest())])
	text := func() string {
		length := len(r.Bytes())
		if r.Err() != nil {
			return ""
		}
		return all[size-len(r.Rest())-length:][:length]
	}
	for i := range streams {
		streams[i] = Stream{From: text(), Track: text(), Kind: report.Kind(r.Below(int(report.Screen) + 1))}
	}
	return streams
}

func (c *Counts) readNames(r *varint.Reader) {
	c.Ends = readSpan(r)
	c.Streams = readStreams(r)
	// Each probe of a keynote goes through hundreds of relays and shapes, so they share what memory they can.
	c.Relays = r.Texts()
	c.Shapes = make([]Shape, r.Count())
	var streams, before []uint32
	for i := range c.Shapes {
		head := r.Below(2 * len(c.Relays))
		streams = streams[:0]
		for range r.Count() {
			streams = append(streams, r.Below(len(c.Streams)))
		}
		if !slices.Equal(streams, before) {
			before = slices.Clone(streams)
		}
		c.Shapes[i] = Shape{Relay: head >> 1, Sends: head&1 != 0, Streams: before}
	}
}
