package window

import (
	"encoding/binary"
	"hash/maphash"
	"slices"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lib/varint"
)

// keptPartials is a raster's counts for the probes that come again and again, as those on a shared fault do.
type keptPartials struct {
	// hashes has those of the kept ones' keys, which spares a look at any other.
	hashes []uint32
	kept   []*keptPartial
	uses   uint64
	// bytes is what the kept ones took when they were counted.
	bytes int
}

// mostKept bounds a raster's counts, and mostOnTrial those of them that have been asked for only once. A straggler's probe comes once or twice.
const mostKept, mostOnTrial = 64, 4

// keptPartial is a count that was made after so many of the raster's edits, and has been mended up to so many.
type keptPartial struct {
	*partial
	key          string
	made, mended int
	used         uint64
	repeated     bool
	// witnesses, if set, is a full list for a probe to which no session is special.
	witnesses []verdict.Witness
	bytes     int
}

var keySeed = maphash.MakeSeed()

// find returns the place for a probe's count, which may be empty.
func (ps *keptPartials) find(p *Probe) *keptPartial {
	key := p.appendKey(make([]byte, 0, 256))
	hash := uint32(maphash.Bytes(keySeed, key))
	ps.uses++
	if i := slices.Index(ps.hashes, hash); i >= 0 && ps.kept[i].key == string(key) {
		ps.kept[i].used, ps.kept[i].repeated = ps.uses, true
		return ps.kept[i]
	}
	ps.makeRoom()
	fresh := &keptPartial{key: string(key), used: ps.uses}
	ps.hashes, ps.kept = append(ps.hashes, hash), append(ps.kept, fresh)
	return fresh
}

// makeRoom drops the counts that have gone unused for long and, where there are too many, the one that has for longest.
func (ps *keptPartials) makeRoom() {
	const long = 16 * mostKept
	oldest, firstOnTrial, onTrial := 0, 0, 0
	for i, k := range slices.Backward(ps.kept) {
		if k.used < ps.kept[oldest].used {
			oldest = i
		}
		if !k.repeated {
			firstOnTrial, onTrial = i, onTrial+1
		}
	}
	switch {
	case len(ps.kept) > 0 && ps.kept[oldest].used+long < ps.uses:
		ps.drop(oldest)
		ps.makeRoom()
	case onTrial >= mostOnTrial:
		ps.drop(firstOnTrial)
	case len(ps.kept) == mostKept:
		ps.drop(oldest)
	}
}

func (ps *keptPartials) drop(i int) {
	ps.bytes -= ps.kept[i].bytes
	ps.hashes, ps.kept = slices.Delete(ps.hashes, i, i+1), slices.Delete(ps.kept, i, i+1)
}

// fill keeps a count that was made after so many edits.
func (ps *keptPartials) fill(k *keptPartial, p *partial, edits int) {
	const witnessesBytes = 4096
	bytes := len(k.key) + p.bytes() + witnessesBytes
	ps.bytes += bytes - k.bytes
	k.partial, k.made, k.mended, k.bytes, k.witnesses = p, edits, edits, bytes, nil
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
