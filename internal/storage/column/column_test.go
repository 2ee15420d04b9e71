package column_test

import (
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/storage/column"
	"example.com/freezeframe/internal/storage/column/columntest"
	"example.com/freezeframe/report"
)

const captures = "../../../testdata/captures/recording.jsonl.gz"

// Saves writing test data by hand. Off, as the test then compares nothing; turn it on to add a case.
// No gain was measured, and the journal has no entry.
var rewrite = flag.Bool("rewrite", false, "rewrite testdata")

type failer interface{ Fatalf(string, ...any) }

func encode(t failer, series []column.Series) column.Bytes {
	block, err := column.Append(nil, columntest.BySlot(series))
	if err != nil {
		t.Fatalf("%v", err)
	}
	return block
}

// check reads the slots and compares them with what went in.
func check(t failer, block column.Source, series []column.Series, slots []uint32) {
	type slotted struct {
		slot uint32
		column.Record
	}
	var want []slotted
	for _, s := range series {
		for _, r := range s.Records {
			if slots == nil || slices.Contains(slots, s.Slot) {
				want = append(want, slotted{s.Slot, r})
			}
		}
	}
	slices.SortStableFunc(want, func(a, b slotted) int { return cmp.Compare(a.slot, b.slot) })
	interned := map[string]*report.Layout{}
	err := column.Read(block, slots, func(e *column.Entry) error {
		if len(want) == 0 {
			return errors.New("there are more reports than went in")
		}
		w := want[0]
		want = want[1:]
		if e.Slot != w.slot || e.Layout.Encoded != w.Layout.Encoded || !bytes.Equal(e.Row.Append(nil), w.Row) ||
			e.At != w.At || e.Late != w.Late || e.Loose != w.Loose {
			return fmt.Errorf("got %+v with row %+v, want %+v", e, e.Row, w)
		}
		interned[e.Layout.Encoded] = cmp.Or(interned[e.Layout.Encoded], e.Layout)
		if interned[e.Layout.Encoded] != e.Layout {
			return errors.New("equal layouts have different pointers")
		}
		return nil
	})
	if err != nil || len(want) > 0 {
		t.Fatalf("%d reports were not read: %v", len(want), err)
	}
}

func TestRealisticBlocksComeBackAndAreSmall(t *testing.T) {
	for name, blocks := range map[string][]*columntest.Block{
		"captures": columntest.Captures(t, captures),
		"cases":    cases(t),
		"mix":      columntest.Mix(t, 600, 300, 1),
	} {
		var rows, coded int
		for _, b := range blocks {
			block := encode(t, b.Series)
			check(t, block, b.Series, nil)
			check(t, block, b.Series, []uint32{b.Series[len(b.Series)-1].Slot})
			coded += len(block)
			for _, s := range b.Series {
				for _, r := range s.Records {
					rows += len(r.Row)
				}
			}
		}
		if coded*5 > rows {
			t.Errorf("%s: %d bytes of rows took %d", name, rows, coded)
		}
	}
}

type countingSource struct {
	column.Bytes
	read int
}

func (s *countingSource) Slice(from, to int) ([]byte, error) {
	s.read += to - from
	return s.Bytes.Slice(from, to)
}

func TestOneSessionNeedsLittleOfALargeBlock(t *testing.T) {
	b := columntest.Mix(t, 1000, 1000, 1)[0]
	source := &countingSource{Bytes: encode(t, b.Series)}
	check(t, source, b.Series, []uint32{900})
	if source.read*4 > len(source.Bytes) {
		t.Errorf("read %d of %d bytes", source.read, len(source.Bytes))
	}
}

func TestACrowdsPagesAreShort(t *testing.T) {
	b := columntest.Mix(t, 2000, 2000, 1)[0]
	block := encode(t, b.Series)
	check(t, block, b.Series, nil)
	// The index and the layouts are the same for every session, and are taken off.
	pagesOf := func(first uint32) (bytes int) {
		for slot := first; slot < first+200; slot++ {
			one, two := &countingSource{Bytes: block}, &countingSource{Bytes: block}
			check(t, one, b.Series, []uint32{0})
			check(t, two, b.Series, []uint32{0, slot})
			bytes += two.read - one.read
		}
		return bytes
	}
	if early, late := pagesOf(100), pagesOf(1500); late*4 > early*3 {
		t.Errorf("the first sessions' pages have %d bytes, and the later ones' %d", early, late)
	}
}

func TestAnyOfANoisyCrowdIsFoundInItsShortPages(t *testing.T) {
	b := columntest.Storm(t, 1000)[0]
	block := encode(t, b.Series)
	for _, s := range b.Series {
		check(t, block, b.Series, []uint32{s.Slot, s.Slot + 2, s.Slot + 150})
	}
	one, two := &countingSource{Bytes: block}, &countingSource{Bytes: block}
	check(t, one, b.Series, []uint32{0})
	check(t, two, b.Series, []uint32{0, 700, 800, 900})
	if perPage := (two.read - one.read) / 3; perPage > 1200 {
		t.Errorf("a session's page and its layouts take %d bytes", perPage)
	}
}

// The stored block pins the format: the priors, the predictions and the order of columns.
func TestVersion1StaysReadable(t *testing.T) {
	const path = "testdata/version1.block"
	var series []column.Series
	for i, b := range columntest.Captures(t, captures)[:8] {
		for _, s := range b.Series {
			series = append(series, column.Series{Slot: uint32(i)<<8 + s.Slot, Records: s.Records})
		}
	}
	if *rewrite {
		if err := os.WriteFile(path, encode(t, series), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	block, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	check(t, column.Bytes(block), series, nil)
	block[0] = column.LatestVersion + 1
	if err := column.Read(column.Bytes(block), nil, nil); !errors.Is(err, column.ErrMalformed) {
		t.Errorf("another version gave %v", err)
	}
}

func TestRowThatDoesNotFitIsRefused(t *testing.T) {
	var b columntest.Block
	r := b.Add(t, 0, &report.Report{T: 1, RTT: report.N(3)})
	good := r.Row
	r.Row = good[:len(good)-1]
	if _, err := column.Append(nil, slices.Values(b.Series)); err == nil {
		t.Error("a short row was accepted")
	}
	r.Row = good
	check(t, encode(t, b.Series), b.Series, nil)
}

func TestManySessionsThatShareNothing(t *testing.T) {
	var b columntest.Block
	for slot := range uint32(700) {
		for seq := range int64(3) {
			track := report.Received{Track: fmt.Sprint("t", slot%500), From: "u", Kind: report.Audio, Packets: report.N(seq * int64(slot))}
			b.Add(t, slot, &report.Report{Seq: seq, T: 1000 * seq, Received: []report.Received{track}})
		}
	}
	block := encode(t, b.Series)
	check(t, block, b.Series, nil)
	check(t, block, b.Series, []uint32{699, 63, 64, 5000})
	check(t, block, b.Series, []uint32{})
}

func drawNum(t *rapid.T) report.Num {
	switch rapid.IntRange(0, 9).Draw(t, "sort") {
	case 7:
		return report.N(rapid.Int64Range(-report.MaxNum, report.MaxNum).Draw(t, "whole"))
	case 8:
		return report.Thousandths(rapid.Int64Range(-report.MaxNum*1000, report.MaxNum*1000).Draw(t, "fraction"))
	case 9:
		return report.Thousandths(100 * rapid.Int64Range(-30, 30).Draw(t, "tenths"))
	}
	return report.N(rapid.IntRange(-2, 60).Draw(t, "small"))
}

// mutate changes a little of a report, as from one second to the next, or a lot.
func mutate(t *rapid.T, r *report.Report) {
	anyTime := rapid.Int64Range(1, report.MaxTime-1)
	r.Seq, r.T = min(r.Seq+1, report.MaxSeq), min(r.T+1000, report.MaxTime-1)
	for range rapid.IntRange(0, 3).Draw(t, "changes") {
		nums := []*report.Num{&r.RTT, &r.UplinkKbps, &r.Responses, &r.UnheardMs}
		for i := range r.Sent {
			nums = append(nums, &r.Sent[i].Packets, &r.Sent[i].Frames)
		}
		for i := range r.Received {
			nums = append(nums, &r.Received[i].Packets, &r.Received[i].Jitter, &r.Received[i].FramesReceived, &r.Received[i].FramesDecoded)
		}
		switch rapid.IntRange(0, 14).Draw(t, "change") {
		default:
			*rapid.SampledFrom(nums).Draw(t, "number") = drawNum(t)
		case 3:
			*rapid.SampledFrom(nums).Draw(t, "number") = 0
		case 4:
			r.Seq, r.T = rapid.Int64Range(0, report.MaxSeq).Draw(t, "seq"), anyTime.Draw(t, "t")
		case 5:
			r.Dur = report.Thousandths(rapid.Int64Range(0, report.MaxDur*1000).Draw(t, "dur"))
		case 6:
			r.Dur, r.Hidden, r.Last = 0, report.Flag(rapid.IntRange(0, 2).Draw(t, "hidden")), report.Flag(rapid.IntRange(0, 2).Draw(t, "last"))
		case 7, 8:
			r.Clock = append(r.Clock, report.Exchange{Sent: anyTime.Draw(t, "sent"), Server: anyTime.Draw(t, "server"), Received: anyTime.Draw(t, "received")})
			r.Clock = r.Clock[max(0, len(r.Clock)-report.MaxExchanges):]
		case 9:
			r.Clock = rapid.Permutation(r.Clock).Draw(t, "clock")[:rapid.IntRange(0, len(r.Clock)).Draw(t, "exchanges")]
		case 10:
			r.Clock, r.Sent = nil, nil
		case 11:
			r.Sent = append(r.Sent, report.Sent{Track: "a", Kind: report.Video, Packets: drawNum(t)})
		case 12:
			track := rapid.SampledFrom([]string{"a", "b"}).Draw(t, "track")
			r.Received = append(r.Received[:min(2, len(r.Received))], report.Received{Track: track, From: "u", Kind: report.Video, FramesDecoded: drawNum(t)})
		}
	}
}

func TestAnyReportsComeBack(outer *testing.T) {
	if err := flag.Set("rapid.seed", "1"); err != nil {
		outer.Fatal(err)
	}
	rapid.Check(outer, func(t *rapid.T) {
		var b columntest.Block
		for range rapid.IntRange(0, 6).Draw(t, "sessions") {
			slot := rapid.Uint32().Draw(t, "slot")
			r := report.Report{Received: []report.Received{{Track: "a", From: "u", Kind: report.Video, Packets: drawNum(t)}}}
			for range rapid.SampledFrom([]int{1, 2, 30, 30, 257}).Draw(t, "reports") {
				mutate(t, &r)
				record := b.Add(outer, slot, &r)
				record.Late = rapid.Bool().Draw(t, "late")
				if record.Loose {
					record.At = clock.Placement{End: rapid.Int64().Draw(t, "end"), Err: rapid.Int32().Draw(t, "err")}
				}
			}
		}
		block := encode(t, b.Series)
		check(t, block, b.Series, nil)
		for _, s := range b.Series {
			check(t, block, b.Series, []uint32{s.Slot})
		}
	})
}

func FuzzRead(f *testing.F) {
	for _, b := range columntest.Captures(f, captures)[:6] {
		f.Add([]byte(encode(f, b.Series)))
	}
	f.Fuzz(func(t *testing.T, block []byte) {
		err := column.Read(column.Bytes(block), nil, func(e *column.Entry) error {
			if len(e.Row.Values) != e.Layout.Columns {
				t.Fatalf("a row has %d values for %d columns", len(e.Row.Values), e.Layout.Columns)
			}
			return nil
		})
		if err != nil && !errors.Is(err, column.ErrMalformed) {
			t.Fatal(err)
		}
	})
}
