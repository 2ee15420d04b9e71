package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/freezeframe/internal/lib/varint"
)

// The layout is in docs/formats/log.md.
const (
	magic = "FFWL"
	// Both versions have one layout. The second keeps releases before 4.0.0 from opening a log whose commands they would misread.
	version      = 2
	firstVersion = 1

	segmentHeaderBytes = 4 + 4 + 8 + 8 + 4
	frameHeaderBytes   = 4 + 4 + 4

	flagLossy   = 1
	flagDropped = 2
	// anchorShift is where State.AnchoredAt begins among the flags.
	anchorShift = 2
)

var (
	// ErrDamaged means that bytes on disk are not the ones that were written.
	ErrDamaged = errors.New("the log is damaged")
	// ErrUnreadable means that the disk gave an error in place of the bytes.
	ErrUnreadable = errors.New("the log cannot be read")
	// ErrVersion means that another release wrote the log in a format that this one cannot read.
	ErrVersion = errors.New("the log has an unknown format version")

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	le         = binary.LittleEndian
)

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

// link names the segment before this one and says how much of it was synced.
type link struct {
	number uint64
	size   int64
}

func appendSegmentHeader(dst []byte, previous link) []byte {
	start := len(dst)
	dst = le.AppendUint32(append(dst, magic...), version)
	dst = le.AppendUint64(le.AppendUint64(dst, previous.number), uint64(previous.size))
	return le.AppendUint32(dst, checksum(dst[start:]))
}

func parseSegmentHeader(b []byte) (link, error) {
	const summed = segmentHeaderBytes - 4
	if len(b) < segmentHeaderBytes || string(b[:4]) != magic || le.Uint32(b[summed:]) != checksum(b[:summed]) {
		return link{}, ErrDamaged
	}
	if v := le.Uint32(b[4:]); v < firstVersion || v > version {
		return link{}, fmt.Errorf("%w: %d", ErrVersion, v)
	}
	return link{le.Uint64(b[8:]), int64(le.Uint64(b[16:]))}, nil
}

// headerSum covers the frame's place too, so that a frame written to the wrong
// place, or one quoted inside an entry, does not pass for the real thing.
func headerSum(header []byte, segment uint64, offset int64) uint32 {
	return crc32.Update(uint32(segment*0x9e3779b1)^uint32(offset)^0x46465731, castagnoli, header[:8])
}

// sums are a running checksum before and after an entry's bytes. So one pass over a frame checks it and each of its entries.
type sums struct{ before, after uint32 }

func (s sums) match(data []byte) bool { return crc32.Update(s.before, castagnoli, data) == s.after }

// appendFrame appends a frame that will lie in a segment at base plus its place in dst. It notes each entry's offset in dst.
func appendFrame(dst []byte, records []record, segment uint64, base int64) []byte {
	start, size := len(dst), frameHeaderBytes
	for i := range records {
		for _, e := range records[i].entries {
			size += int(e.slot.weight())
		}
	}
	if size > cap(dst)-start {
		dst = slices.Grow(dst, size+size/2)
	}
	dst = append(dst, make([]byte, frameHeaderBytes)...)
	summed, sum := len(dst), uint32(0)
	sumAll := func() uint32 {
		summed, sum = len(dst), crc32.Update(sum, castagnoli, dst[summed:])
		return sum
	}
	for i := range records {
		dst = records[i].appendHead(dst)
		for j := range records[i].entries {
			e := &records[i].entries[j]
			for _, n := range [...]uint64{e.slot.index, e.slot.term, uint64(e.slot.kind), uint64(len(e.data))} {
				dst = binary.AppendUvarint(dst, n)
			}
			e.offset, e.sum.before = int64(len(dst)), sumAll()
			dst = append(dst, e.data...)
			e.sum.after = sumAll()
		}
	}
	sealFrame(dst[start:], sumAll(), segment, base+int64(start))
	return dst
}

// sealFrame fills in the header at the start of frame, given the checksum of the rest.
func sealFrame(frame []byte, sum uint32, segment uint64, offset int64) {
	le.PutUint32(frame, uint32(len(frame)-frameHeaderBytes))
	le.PutUint32(frame[4:], sum)
	le.PutUint32(frame[8:], headerSum(frame, segment, offset))
}

// frameAt returns the payload of the frame at offset in a segment's bytes, if a whole one is there.
func frameAt(data []byte, segment uint64, offset int64) (payload []byte, ok bool) {
	if int64(len(data))-offset < frameHeaderBytes {
		return nil, false
	}
	header, rest := data[offset:], data[offset+frameHeaderBytes:]
	size := int64(le.Uint32(header))
	if size > int64(len(rest)) || le.Uint32(header[8:]) != headerSum(header, segment, offset) {
		return nil, false
	}
	return rest[:size], checksum(rest[:size]) == le.Uint32(header[4:])
}

// record is one group's part of a frame: its whole state, and the entries that are new or moved.
type record struct {
	group   uint32
	dropped bool
	state   State
	last    uint64
	entries []placed
}

// placed is an entry's bytes, and their offset and checksum once they are in a frame.
type placed struct {
	slot   *slot
	data   []byte
	offset int64
	sum    sums
}

// appendHead appends all that comes before the entries.
func (r *record) appendHead(dst []byte) []byte {
	flags := r.state.AnchoredAt << anchorShift
	if r.state.Lossy {
		flags |= flagLossy
	}
	if r.dropped {
		flags |= flagDropped
	}
	s := &r.state
	for _, n := range [...]uint64{uint64(r.group), flags, s.Owner, s.Term, s.Vote, s.Commit, s.Base, s.BaseTerm, r.last, uint64(len(s.Members))} {
		dst = binary.AppendUvarint(dst, n)
	}
	return binary.AppendUvarint(append(dst, s.Members...), uint64(len(r.entries)))
}

// parseRecords gives offsets in payload.
func parseRecords(payload []byte) ([]record, error) {
	var records []record
	in := varint.NewReader(payload)
	for in.More() {
		r := record{group: uint32(in.Uint())}
		flags := in.Uint()
		r.dropped = flags&flagDropped != 0
		r.state = State{Owner: in.Uint(), Term: in.Uint(), Vote: in.Uint(), Commit: in.Uint(), Base: in.Uint(), BaseTerm: in.Uint()}
		r.state.Lossy, r.state.AnchoredAt = flags&flagLossy != 0, flags>>anchorShift
		r.last = in.Uint()
		r.state.Members = string(in.Bytes())
		for n := in.Uint(); n > 0 && in.Err() == nil; n-- {
			s := &slot{index: in.Uint(), term: in.Uint(), kind: pb.EntryType(in.Uint())}
			data := in.Bytes()
			s.size = len(data)
			r.entries = append(r.entries, placed{slot: s, offset: int64(len(payload) - len(in.Rest()) - len(data)), sum: sums{after: checksum(data)}})
		}
		records = append(records, r)
	}
	return records, in.Err()
}
