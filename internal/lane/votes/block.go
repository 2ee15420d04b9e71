package votes

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/varint"
)

// Sealed pages lie in history beside the reports, so they expire, move and are backed up with them.
// They are blocks of made-up lanes, each of which is for some relays and some minutes. docs/formats/votes.md has the format.
const (
	blockVersion = 1
	firstLane    = 1 << 62
	// relayGroups bounds the blocks of a seal, however many relays the clients name.
	relayGroups   = 16
	periodSeconds = 20 * pageSeconds
)

var errBlock = errors.New("a block of votes is malformed, or has an unknown version")

// Block is the sealed pages of one made-up lane.
type Block struct {
	Lane    uint64
	Span    clock.Span
	Reports int
	Bytes   []byte
}

func laneOf(relay string, second int64) uint64 {
	return firstLane + uint64(second/periodSeconds)*relayGroups + xxhash.Sum64String(relay)%relayGroups
}

// Lanes returns the made-up lanes whose blocks can hold what is wanted.
func Lanes(want relayvote.Want) (lanes []uint64) {
	for second := want.Seconds.First; second < want.Seconds.Next; second += periodSeconds - second%periodSeconds {
		lanes = append(lanes, laneOf(want.Relay, second))
	}
	return lanes
}

// Blocks codes the pages, in order of lane.
func (s *Sealed) Blocks() []Block {
	blocks := map[uint64]*Block{}
	var body []byte
	for _, name := range slices.Sorted(maps.Keys(s.pages)) {
		periods := map[uint64][]*page{}
		for _, p := range s.pages[name] {
			lane := laneOf(name, p.first)
			periods[lane] = append(periods[lane], p)
		}
		for lane, pages := range periods {
			block := cmp.Or(blocks[lane], &Block{Lane: lane, Bytes: []byte{blockVersion}})
			body = body[:0]
			for _, p := range pages {
				t := p.tally()
				t.Erased = p.behind != 0 // a stored tally has no other use for that bit
				t, block.Reports = t.Within(t.Seconds()), block.Reports+t.Total()
				body, block.Span = t.Append(binary.AppendUvarint(body, p.lane)), block.Span.Cover(t.Seconds().Span())
				if p.behind != 0 {
					body = binary.AppendUvarint(body, uint64(p.behind))
				}
			}
			blocks[lane], block.Bytes = block, varint.AppendBytes(varint.AppendBytes(block.Bytes, name), body)
		}
	}
	var all []Block
	for _, lane := range slices.Sorted(maps.Keys(blocks)) {
		// A block whose votes have all been taken back says nothing. It covers no time either, so history would refuse it.
		if block := blocks[lane]; !block.Span.Empty() {
			all = append(all, *block)
		}
	}
	return append(all, s.sheetBlocks()...)
}

// Counted is a tally of one lane. Its Room is not set.
type Counted struct {
	Lane uint64
	relayvote.Tally
	// Behind says that the reports are late for the controls of the relays whose watermarks had started by this time.
	Behind int64
}

// ReadBlock appends what a block holds of a want.
func ReadBlock(dst []Counted, block []byte, want relayvote.Want) ([]Counted, error) {
	wanted := func(relay []byte) bool { return string(relay) == want.Relay }
	err := eachTally(block, wanted, func(_ *relayID, c *Counted) {
		c.Tally = c.Within(want.Seconds)
		if len(c.Counts) > 0 {
			c.Counts = slices.Clone(c.Counts)
			dst = append(dst, *c)
		}
	})
	if err != nil {
		return nil, err
	}
	return dst, nil
}
