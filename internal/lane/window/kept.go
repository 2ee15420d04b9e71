package window

import (
	"encoding/binary"
	"hash/maphash"
	"slices"

	"example.com/freezeframe/internal/lib/varint"
)

// keptPartials is a raster's counts for the probes that come again and again, as those on a shared fault do.
type keptPartials struct {
	// hashes has those of the kept ones' keys, which spares a look at any other.
	hashes []uint32
	kept   []*keptPartial
	// seen has the hashes of some recent keys. A straggler's probes come once, and are not worth keeping.
	seen [128]uint32
	uses uint64
	// bytes is what the kept ones took when they were counted.
	bytes int
}

const mostKept = 64

// keptPartial is a count that was made after so many of the raster's edits, and has been mended up to so many.
type keptPartial struct {
	*partial
	key          string
	made, mended int
	used         uint64
	bytes        int
}

var keySeed = maphash.MakeSeed()

// find returns the place for a probe's count, which may be empty, or nil if it is not worth one.
func (ps *keptPartials) find(p *Probe) *keptPartial {
	key := p.appendKey(make([]byte, 0, 256))
	hash := uint32(maphash.Bytes(keySeed, key))
	ps.uses++
	if i := slices.Index(ps.hashes, hash); i >= 0 && ps.kept[i].key == string(key) {
		ps.kept[i].used = ps.uses
		return ps.kept[i]
	}
	if seen := &ps.seen[hash%uint32(len(ps.seen))]; *seen != hash {
		*seen = hash
		return nil
	}
	ps.makeRoom()
	fresh := &keptPartial{key: string(key), used: ps.uses}
	ps.hashes, ps.kept = append(ps.hashes, hash), append(ps.kept, fresh)
	return fresh
}

// makeRoom drops the count that has gone unused for longest, if that is long or there is no room.
func (ps *keptPartials) makeRoom() {
	const long = 4 * mostKept
	oldest := 0
	for i, k := range ps.kept {
		if k.used < ps.kept[oldest].used {
			oldest = i
		}
	}
	if len(ps.kept) == mostKept || len(ps.kept) > 0 && ps.kept[oldest].used+long < ps.uses {
		ps.bytes -= ps.kept[oldest].bytes
		ps.hashes, ps.kept = slices.Delete(ps.hashes, oldest, oldest+1), slices.Delete(ps.kept, oldest, oldest+1)
	}
}

// fill keeps a count that was made after so many edits.
func (ps *keptPartials) fill(k *keptPartial, p *partial, edits int) {
	bytes := len(k.key) + p.bytes()
	ps.bytes += bytes - k.bytes
	k.partial, k.made, k.mended, k.bytes = p, edits, edits, bytes
}

// appendKey appends all that a count of a raster's members depends on.
func (p *Probe) appendKey(key []byte) []byte {
	key = binary.AppendVarint(binary.AppendVarint(key, p.Ruler.Span.From), p.Ruler.Span.Length())
	for _, n := range [...]Ticks{p.Core, p.Opening, p.Lead, p.Roll, Ticks(p.Need), Ticks(p.Slack)} {
		key = binary.LittleEndian.AppendUint64(key, uint64(n))
	}
	for i := range p.Streams {
		s := &p.Streams[i]
		key = binary.AppendUvarint(varint.AppendBytes(varint.AppendBytes(key, s.From), s.Track), uint64(s.Idle))
		key = append(key, byte(s.Kind), 0)
		if s.Lost {
			key[len(key)-1] = 1
		}
	}
	return key
}
