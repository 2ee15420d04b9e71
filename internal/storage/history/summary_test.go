package history_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/storage/column/columntest"
	"example.com/freezeframe/internal/storage/history"
)

// storeBlocks puts each block in a lane of its own.
func storeBlocks(tb testing.TB, coded ...history.Coded) (s *history.Store, blocks []history.Block) {
	s = open(tb, vfs.NewMem())
	c := s.NewCommit(1)
	for lane, block := range coded {
		must(tb, c.AddBlock(uint64(lane), stretch(1), 0, block))
	}
	must(tb, c.Finish())
	for lane := range coded {
		found, err := s.Blocks(uint64(lane), clock.Always)
		must(tb, err)
		blocks = append(blocks, found...)
	}
	return s, blocks
}

// records are like those of windows: a time that is noise, and a slot that ascends.
func records(random *rand.Rand, size int) (b []byte) {
	for slot := uint64(0); len(b) < size; slot++ {
		b = binary.LittleEndian.AppendUint64(b, slot<<48|random.Uint64N(8192))
	}
	return b[:size]
}

func TestAnyPartOfAnySectionsComesBackAndStaysValid(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 3))
	sizes := []int{0, 1, 7, 803, 16 << 10, 16<<10 + 1, 70_005}
	for range 30 {
		var sections []history.Section
		var want []byte
		for range 3 {
			s := history.Section{Bytes: records(random, sizes[random.IntN(len(sizes))]), Packing: history.Packing(random.IntN(3))}
			if random.IntN(4) == 0 {
				s.Bytes = []byte(noise(random, len(s.Bytes)))
			}
			sections, want = append(sections, s), append(want, s.Bytes...)
		}
		s, blocks := storeBlocks(t, code(t, new(columntest.Block), "").WithSummary(sections...))
		got := map[[2]int][]byte{}
		must(t, s.ReadSummary(blocks[0], func(parts history.Source) (err error) {
			for range 10 {
				to := random.IntN(len(want) + 1)
				from := random.IntN(to + 1)
				got[[2]int{from, to}], err = parts.Slice(from, to)
				must(t, err)
			}
			got[[2]int{0, len(want)}], err = parts.Slice(0, parts.Size())
			return err
		}))
		for at, part := range got {
			if !bytes.Equal(part, want[at[0]:at[1]]) {
				t.Fatalf("bytes %v of %d differ", at, len(want))
			}
		}
	}
}

func TestASummaryOfAnEarlierReleaseIsRead(t *testing.T) {
	want := records(rand.New(rand.NewPCG(1, 4)), 64<<10)
	packer, err := zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithWindowSize(64<<10), zstd.WithEncoderConcurrency(1))
	must(t, err)
	rows := code(t, new(columntest.Block), "")
	s, blocks := storeBlocks(t, slices.Concat(rows, []byte{0}, want), slices.Concat(rows, packer.EncodeAll(want, []byte{1})))
	for coding, b := range blocks {
		if got, err := s.Summary(b); err != nil || !bytes.Equal(got, want) {
			t.Errorf("coding %d gives other bytes: %v", coding, err)
		}
	}
}

func TestAMalformedSummaryIsDamage(t *testing.T) {
	rows := code(t, new(columntest.Block), "")
	whole := slices.Clone(rows).WithSummary(history.Section{Bytes: records(rand.New(rand.NewPCG(1, 5)), 803), Packing: history.AsRecords})
	var malformed []history.Coded
	for size := len(rows) + 1; size < len(whole); size++ {
		malformed = append(malformed, whole[:size])
	}
	// These are the coding, the table's size, the table and the start of the frame.
	for at := len(rows); at < len(rows)+10; at++ {
		changed := slices.Clone(whole)
		changed[at] ^= 4
		malformed = append(malformed, changed)
	}
	s, blocks := storeBlocks(t, malformed...)
	for i, b := range blocks {
		if _, err := s.Summary(b); !errors.Is(err, history.ErrDamaged) {
			t.Errorf("summary %d of %d gave %v", i, len(blocks), err)
		}
	}
}
