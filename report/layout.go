package report

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"example.com/freezeframe/internal/lib/varint"
)

// Layout is the part of a report that seldom changes: its relay, its tracks,
// their flags, and which numbers are present. The rest is a Row. A layout is
// sent and stored once for a run of rows, and is immutable.
type Layout struct {
	// Shape is a report in which each present number holds its index in
	// Row.Values, for Row.At. Its seq, times, clock, hidden and last are unset.
	Shape Report
	// Columns is how many values a row of this layout has.
	Columns int
	// Encoded is the binary form. Equal layouts have equal bytes.
	Encoded string
	// Hash names the layout in the log. It is cryptographic, as clients choose the bytes.
	Hash uint64
}

var errLayout = errors.New("the layout is malformed")

// AppendLayout appends the binary form of the layout of a valid report.
func AppendLayout(dst []byte, r *Report) []byte {
	own := r.numbers()
	dst = appendPresence(varint.AppendBytes(dst, r.Relay), own[:])
	dst = binary.AppendUvarint(dst, listCode(r.Sent))
	for i := range r.Sent {
		s := &r.Sent[i]
		nums := s.numbers()
		dst = append(varint.AppendBytes(dst, s.Track), byte(s.Kind)|byte(s.Muted)<<2|byte(s.Limited)<<4)
		dst = appendPresence(dst, nums[:])
	}
	dst = binary.AppendUvarint(dst, listCode(r.Received))
	for i := range r.Received {
		t := &r.Received[i]
		nums := t.numbers()
		dst = append(varint.AppendBytes(varint.AppendBytes(dst, t.Track), t.From), byte(t.Kind)|byte(t.Paused)<<2)
		dst = appendPresence(dst, nums[:])
	}
	if r.Extended() {
		dst = appendExtension(dst, r)
	}
	return dst
}

// listCode tells an absent list, 0, from an empty one, 1.
func listCode[T any](list []T) uint64 {
	if list == nil {
		return 0
	}
	return uint64(len(list)) + 1
}

func appendPresence(dst []byte, nums []*Num) []byte {
	var mask uint64
	for i, n := range nums {
		if n.Known() {
			mask |= 1 << i
		}
	}
	return binary.AppendUvarint(dst, mask)
}

// ParseLayout reads and validates a layout. It keeps no reference to b.
func ParseLayout(b []byte) (*Layout, error) {
	l := &Layout{Encoded: string(b)}
	if !l.parse() {
		return nil, errLayout
	}
	sum := sha256.Sum256(b)
	l.Hash = binary.LittleEndian.Uint64(sum[:])
	return l, l.Shape.checkShape()
}

// ParseAgain makes l what ParseLayout gave as valid, of which it reads only Encoded and Hash. It reuses l's memory, so nobody else may have l.
func (l *Layout) ParseAgain(valid *Layout) {
	l.Encoded, l.Hash = valid.Encoded, valid.Hash
	l.parse()
}

// parse fills Shape and Columns, and reports whether Encoded is well-formed.
func (l *Layout) parse() bool {
	p := layoutParser{layout: l, bytes: l.Encoded}
	shape, sent, received := &l.Shape, l.Shape.Sent, l.Shape.Received
	l.Shape, l.Columns = Report{}, 0
	shape.Relay = p.text()
	own := shape.numbers()
	p.presence(own[:])
	if code := p.uvarint(MaxTracks + 1); code > 0 {
		shape.Sent = zeroed(sent, code-1)
	}
	for i := range shape.Sent {
		s := &shape.Sent[i]
		s.Track = p.text()
		bits := p.uvarint(1<<7 - 1)
		s.Kind, s.Muted, s.Limited = Kind(bits&3), Flag(bits>>2&3), Limit(bits>>4)
		nums := s.numbers()
		p.presence(nums[:])
	}
	if code := p.uvarint(MaxTracks + 1); code > 0 {
		shape.Received = zeroed(received, code-1)
	}
	for i := range shape.Received {
		t := &shape.Received[i]
		t.Track, t.From = p.text(), p.text()
		bits := p.uvarint(1<<4 - 1)
		t.Kind, t.Paused = Kind(bits&3), Flag(bits>>2)
		nums := t.numbers()
		p.presence(nums[:])
	}
	if !p.failed && p.at < len(p.bytes) {
		p.extension(shape)
	}
	return !p.failed && p.at == len(p.bytes)
}

// zeroed returns a list that is not nil, in the given memory if that is enough.
func zeroed[T any](memory []T, length uint64) []T {
	if memory == nil || uint64(cap(memory)) < length {
		return make([]T, length)
	}
	clear(memory[:length])
	return memory[:length]
}

type layoutParser struct {
	layout *Layout
	bytes  string
	at     int
	failed bool
}

// uvarint takes one or two bytes, which hold any limit. It refuses padded varints, so that a layout has one binary form.
func (p *layoutParser) uvarint(limit uint64) uint64 {
	var v uint64
	size := 0
	switch rest := p.bytes[p.at:]; {
	case len(rest) > 0 && rest[0] < 0x80:
		v, size = uint64(rest[0]), 1
	case len(rest) > 1 && rest[1]-1 < 0x7f:
		v, size = uint64(rest[0]&0x7f)|uint64(rest[1])<<7, 2
	}
	if size == 0 || v > limit {
		p.failed = true
		return 0
	}
	p.at += size
	return v
}

func (p *layoutParser) text() string {
	size := int(p.uvarint(MaxIDBytes))
	if size > len(p.bytes)-p.at {
		p.failed = true
		return ""
	}
	p.at += size
	return p.bytes[p.at-size : p.at]
}

func (p *layoutParser) presence(nums []*Num) {
	mask := p.uvarint(1<<len(nums) - 1)
	column := p.layout.Columns
	for ; mask != 0; mask &= mask - 1 {
		*nums[bits.TrailingZeros64(mask)] = N(column)
		column++
	}
	p.layout.Columns = column
}

// SentColumns is how many of a row's first values it takes to reach the last one of a sent track.
func (l *Layout) SentColumns() (columns int) {
	for i := range l.Shape.Sent {
		for _, n := range l.Shape.Sent[i].numbers() {
			columns = max(columns, int(n.Or(-1))+1)
		}
	}
	return columns
}

// Report joins the layout and one of its rows into the report that was sent.
func (l *Layout) Report(row *Row) (r Report) {
	l.Fill(&r, row)
	return r
}

// Fill is Report for one who has the memory: it reuses that of r's lists.
func (l *Layout) Fill(r *Report, row *Row) {
	clock, sent, received := r.Clock, r.Sent, r.Received
	*r = l.Shape
	r.Seq, r.T, r.Dur, r.Hidden, r.Last = row.Seq, row.T, row.Dur, row.Hidden, row.Last
	r.Clock, r.Sent, r.Received = copyInto(clock, row.Clock()), copyInto(sent, r.Sent), copyInto(received, r.Received)
	// This names all that eachNumber visits, which is twice as fast. A ticket fills a thousand reports.
	r.RTT, r.UplinkKbps, r.Responses, r.UnheardMs = row.At(r.RTT), row.At(r.UplinkKbps), row.At(r.Responses), row.At(r.UnheardMs)
	for i := range r.Sent {
		t := &r.Sent[i]
		t.Packets, t.Lost, t.Frames, t.Kbps = row.At(t.Packets), row.At(t.Lost), row.At(t.Frames), row.At(t.Kbps)
	}
	for i := range r.Received {
		t := &r.Received[i]
		t.Packets, t.Lost, t.Jitter = row.At(t.Packets), row.At(t.Lost), row.At(t.Jitter)
		t.FramesReceived, t.FramesDecoded = row.At(t.FramesReceived), row.At(t.FramesDecoded)
		t.Freezes, t.FreezeMs = row.At(t.Freezes), row.At(t.FreezeMs)
		t.ConcealedMs, t.SilentConcealedMs = row.At(t.ConcealedMs), row.At(t.SilentConcealedMs)
	}
}

// copyInto keeps an absent list apart from an empty one.
func copyInto[T any](memory, list []T) []T {
	if len(list) == 0 || cap(memory) < len(list) {
		return slices.Clone(list)
	}
	return append(memory[:0], list...)
}

func (r *Report) eachNumber(visit func(*Num)) {
	for _, n := range r.numbers() {
		visit(n)
	}
	for i := range r.Sent {
		for _, n := range r.Sent[i].numbers() {
			visit(n)
		}
	}
	for i := range r.Received {
		for _, n := range r.Received[i].numbers() {
			visit(n)
		}
	}
	for _, n := range r.extraNumbers() {
		visit(n)
	}
}
