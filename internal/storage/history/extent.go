package history

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/varint"
)

// pack is what the catalog knows of one object of the archive. Packs are numbered from 1, in each shard.
type pack struct {
	// cluster wrote it. After a restore that is not this one.
	cluster uint64
	size    int64
	// due is the latest end of its blocks.
	due int64
	// lastCommit is as in its head, or 0 if that could not be read.
	lastCommit uint64
	// linked is the log's time when this copy first checked it, and 0 once it holds none of its blocks.
	linked int64
	// spare says that its blocks came with a backup. It is known only to be erased and deleted, and may be gone.
	spare bool
	// lost says that the blocks which that backup lacks were damaged or missing, and not just erased or past its own retention.
	lost bool
}

func (p pack) value() []byte {
	value := binary.AppendVarint(binary.AppendVarint(binary.AppendUvarint(binary.AppendUvarint(nil, p.cluster), uint64(p.size)), p.due), p.linked)
	switch {
	case p.lost:
		return append(binary.AppendUvarint(value, p.lastCommit), 2)
	case p.spare:
		return append(binary.AppendUvarint(value, p.lastCommit), 1)
	case p.lastCommit != 0:
		return binary.AppendUvarint(value, p.lastCommit)
	}
	return value
}

func parsePack(key, value []byte) (id uint64, p pack, err error) {
	if len(key) != 1+8 {
		return 0, p, errRecord
	}
	f := varint.NewReader(value)
	p = (pack{cluster: f.Uint(), size: f.UpTo(1 << 62), due: f.Int(), linked: f.Int()})
	if f.More() {
		p.lastCommit = f.Uint()
	}
	if f.More() {
		mark := f.UpTo(2)
		p.spare, p.lost = mark > 0, mark == 2
	}
	return binary.BigEndian.Uint64(key[1:]), p, end(f)
}

// extentState says what an extent is to this copy.
type extentState byte

const (
	// unused is one that is damaged, whose blocks this copy has cut differently, or that is spared for a thin backup. It is recorded so that an erasure finds it.
	unused extentState = iota
	// mirrored is one whose blocks are all in segments too, each marked with the pack's number.
	mirrored
	// remote is one whose blocks are read from the archive.
	remote
	// erased is one that has yet to be overwritten in the archive.
	erased
)

// extent is one lane's part of a pack: an index, and then the blocks that it lists.
type extent struct {
	lane, pack uint64
	state      extentState
	ends       clock.Span
	// offset is where the index starts. The sum is the index's checksum.
	offset, indexBytes, blockBytes int64
	sum                            uint32
}

func extentKey(lane, pack uint64) []byte {
	return binary.BigEndian.AppendUint64(numberKey(extentPrefix, lane), pack)
}

func (x *extent) key() []byte { return extentKey(x.lane, x.pack) }

func (x *extent) value() []byte {
	value := binary.AppendVarint([]byte{byte(x.state)}, x.ends.To)
	for _, v := range [...]int64{x.ends.Length(), x.offset, x.indexBytes, x.blockBytes, int64(x.sum)} {
		value = binary.AppendUvarint(value, uint64(v))
	}
	return value
}

func parseExtent(key, value []byte) (x extent, err error) {
	if len(key) != 1+8+8 {
		return x, errRecord
	}
	f := varint.NewReader(value)
	x = extent{lane: binary.BigEndian.Uint64(key[1:]), pack: binary.BigEndian.Uint64(key[9:]), state: extentState(f.UpTo(int64(erased)))}
	x.ends.To = f.Int()
	x.ends.From = x.ends.To - f.UpTo(clock.Always.Length())
	x.offset, x.indexBytes, x.blockBytes, x.sum = f.UpTo(1<<62), f.UpTo(maxPartBytes), f.UpTo(1<<62), uint32(f.Uint())
	return x, end(f)
}

// eachExtent visits the extents whose keys start with prefix.
func (c *catalog) eachExtent(prefix []byte, visit func(extent) error) error {
	return c.scan(prefix, func(key, value []byte) error {
		x, err := parseExtent(key, value)
		if err != nil {
			return err
		}
		return visit(x)
	})
}

// eachBlockOf visits a lane's blocks that are in segments.
func (c *catalog) eachBlockOf(lane uint64, visit func(stored) error) error {
	return c.scan(numberKey(blockPrefix, lane), func(key, value []byte) error {
		b, err := parseBlock(key, value)
		if err != nil {
			return err
		}
		return visit(b)
	})
}

// droppedLane records that a lane was erased, because a pack that holds it may be found only later.
type droppedLane struct {
	// index is that of the commit that dropped it, or 0 if only extents that were given up must go. until is the latest end of its blocks.
	index uint64
	until int64
	// The lane's parts of packs that have a report from sparedFrom on are not overwritten, as a thin backup may need them.
	// They go with their packs, or when the lane is dropped again. Only release 3.1.0 spared any.
	sparedFrom int64
}

// spareNone is later than every report.
const spareNone = math.MaxInt64

// stateOf returns what becomes of an extent of the lane.
func (d droppedLane) stateOf(x *extent) extentState {
	if x.state != erased && x.ends.To > d.sparedFrom {
		return unused
	}
	return erased
}

func (d droppedLane) value() []byte {
	value := binary.AppendVarint(binary.AppendUvarint(nil, d.index), d.until)
	if d.sparedFrom != spareNone {
		value = binary.AppendVarint(value, d.sparedFrom)
	}
	return value
}

func parseDroppedLane(value []byte) (droppedLane, error) {
	f := varint.NewReader(value)
	d := droppedLane{f.Uint(), f.Int(), spareNone}
	if f.More() {
		d.sparedFrom = f.Int()
	}
	return d, end(f)
}

func (c *catalog) droppedLanes() (map[uint64]droppedLane, error) {
	lanes := map[uint64]droppedLane{}
	return lanes, c.scan([]byte{droppedPrefix}, func(key, value []byte) error {
		if len(key) != 1+8 {
			return errRecord
		}
		d, err := parseDroppedLane(value)
		lanes[binary.BigEndian.Uint64(key[1:])] = d
		return err
	})
}

// packs is a store's packs as of one edit. It is replaced, never changed.
type packs struct {
	byID map[uint64]pack
	// last is the highest number that there has been.
	last uint64
	home archiveHome
}

// archiveHome says that a cluster's folder has been started, so that one which is missing is lost and not new.
type archiveHome struct {
	cluster uint64 // 0 if none is known to have been
	// location is a hash of the archive's URL. It is 0 once the folder has had a pack, from when no other URL may start it anew.
	location uint64
}

func lastPackValue(id uint64, home archiveHome) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(nil, id), home.cluster), home.location)
}

func parseLastPack(value []byte) (id uint64, home archiveHome) {
	f := varint.NewReader(value)
	for _, field := range []*uint64{&id, &home.cluster, &home.location} {
		if f.More() {
			*field = f.Uint()
		}
	}
	return id, home
}

var lastPackKey = []byte{lastPackPrefix}

func (p *packs) ids() []uint64 { return slices.Sorted(maps.Keys(p.byID)) }

func (c *catalog) loadPacks() (*packs, error) {
	all := &packs{byID: map[uint64]pack{}}
	last, err := c.get(lastPackKey)
	if err != nil {
		return nil, err
	}
	all.last, all.home = parseLastPack(last)
	return all, c.scan([]byte{packPrefix}, func(key, value []byte) error {
		id, p, err := parsePack(key, value)
		all.byID[id] = p
		return err
	})
}

// after returns the packs as an edit leaves them.
func (p *packs) after(e edit) *packs {
	next := p
	for key, value := range e {
		if key[0] != packPrefix && key[0] != lastPackPrefix {
			continue
		}
		if next == p {
			next = &packs{maps.Clone(p.byID), p.last, p.home}
		}
		if key[0] == lastPackPrefix {
			next.last, next.home = parseLastPack(value)
		} else if id, edited, _ := parsePack([]byte(key), value); value == nil {
			delete(next.byID, id)
		} else {
			next.byID[id] = edited
		}
	}
	return next
}

// portable returns a record as another copy or a backup is to have it, or nil if it concerns only this copy's files.
// What the archive holds is left to the archive.
func portable(key, value []byte) ([]byte, error) {
	switch key[0] {
	case blockPrefix:
		b, err := parseBlock(key, value)
		b.segment, b.offset = 0, 0
		if b.pack != 0 {
			return nil, err
		}
		return b.value(), err
	case extentPrefix:
		if bytes.HasPrefix(value, []byte{byte(mirrored)}) {
			return append([]byte{byte(remote)}, value[1:]...), nil
		}
	case packPrefix:
		_, p, err := parsePack(key, value)
		p.linked = 0
		return p.value(), err
	case droppedPrefix, lastPackPrefix, valuePrefix:
	default:
		return nil, nil
	}
	return append([]byte{}, value...), nil
}
