package column_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"example.com/freezeframe/internal/storage/column"
	"example.com/freezeframe/internal/storage/column/columntest"
	"example.com/freezeframe/report"
)

// packSome puts most of the records in runs of any length, and returns how many. Some runs lose a row, as in a projection.
func packSome(t *testing.T, random *rand.Rand, records []column.Record) (packed int) {
	var packer report.Packer
	for len(records) > 0 {
		n, most := 0, min(len(records), random.IntN(report.MaxRunRows+1))
		for n < most && records[n].Layout == records[0].Layout && packer.Add(records[n].Row) {
			n++
		}
		run := new(report.Run)
		if n > 0 {
			if err := run.Decode(packer.Append(nil)); err != nil {
				t.Fatal(err)
			}
		}
		for i := range n {
			if random.IntN(12) > 0 {
				records[i].Row, records[i].Run, records[i].Index = nil, run, i
				packed++
			}
		}
		records = records[max(n, 1):]
	}
	return packed
}

func TestABlockIsTheSameHoweverItsRowsWerePacked(t *testing.T) {
	blocks := slices.Concat(columntest.Captures(t, captures), columntest.Mix(t, 200, 100, 1))
	for seed := range uint64(30) {
		blocks = append(blocks, noisyRoom(t, seed))
	}
	random, packed, reports := rand.New(rand.NewPCG(1, 2)), 0, 0
	for i, b := range blocks {
		want := encode(t, b.Series)
		for _, s := range b.Series {
			packed += packSome(t, random, s.Records)
		}
		reports += b.Reports
		if !bytes.Equal(encode(t, b.Series), want) {
			t.Fatalf("block %d differs", i)
		}
	}
	if packed*2 < reports {
		t.Errorf("only %d of %d reports were packed", packed, reports)
	}
}

// gallery is some people who each receive so many tracks for 30 s.
func gallery(tb testing.TB, people, tracks int) (b columntest.Block) {
	for slot := range people {
		for seq := range 30 {
			r := report.Report{Seq: int64(seq), T: columntest.Start + int64(seq*1000+slot)}
			for track := range tracks {
				r.Received = append(r.Received, report.Received{
					Track: fmt.Sprint(track), From: "u", Kind: report.Video, Packets: report.N(70 + seq*track%11),
					Lost: report.N(0), Jitter: report.N(slot % 9), FramesReceived: report.N(30), FramesDecoded: report.N(30),
				})
			}
			b.Add(tb, uint32(slot), &r)
		}
	}
	return b
}

func TestVersion3StaysReadable(t *testing.T) {
	const path = "testdata/version3.block"
	series := gallery(t, 10, 50).Series
	fresh := encode(t, series)
	if *rewrite {
		if err := os.WriteFile(path, fresh, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	stored, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, block := range []column.Bytes{stored, fresh} {
		if block[0] != 3 {
			t.Errorf("a gallery's block has version %d", block[0])
		}
		check(t, block, series, nil)
		check(t, block, series, []uint32{7, 8})
	}
}

// Eight of these sessions would pass the limit at which a reader refuses a page.
func TestTheLargestGalleriesComeBack(t *testing.T) {
	series := gallery(t, 9, 200).Series
	check(t, encode(t, series), series, nil)
}

// Each copy codes the empty rows of its blocks of votes itself, with whichever encoder is spare.
func TestABlockDoesNotDependOnTheOneBefore(t *testing.T) {
	small := gallery(t, 2, 2).Series
	want := encode(t, small)
	for range 5 {
		encode(t, gallery(t, 10, 50).Series[1:])
		if got := encode(t, nil); !bytes.Equal(got, []byte{1, 3, 0, 0, 0}) {
			t.Fatalf("an empty block is %x", got)
		}
		if !bytes.Equal(encode(t, small), want) {
			t.Fatal("a small block differs")
		}
	}
}
