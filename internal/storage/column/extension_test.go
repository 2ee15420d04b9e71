package column_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.com/freezeframe/internal/storage/column"
	"example.com/freezeframe/internal/storage/column/columntest"
	"example.com/freezeframe/report"
)

// cases are real browsers' reports with layouts of version 2.
func cases(tb testing.TB) (blocks []*columntest.Block) {
	paths, _ := filepath.Glob("../../../testdata/cases/*/recording.jsonl.gz")
	if len(paths) == 0 {
		tb.Fatal("there are no cases")
	}
	for _, path := range paths {
		blocks = append(blocks, columntest.Captures(tb, path)...)
	}
	return blocks
}

// edited returns the blocks with a change to each report.
func edited(tb testing.TB, blocks []*columntest.Block, edit func(slot uint32, r *report.Report)) (all []*columntest.Block) {
	for _, from := range blocks {
		to := new(columntest.Block)
		for _, s := range from.Series {
			for _, record := range s.Records {
				var row report.Row
				if err := row.Decode(record.Row, record.Layout.Columns); err != nil {
					tb.Fatal(err)
				}
				r := record.Layout.Report(&row)
				edit(s.Slot, &r)
				to.Add(tb, s.Slot, &r)
			}
		}
		all = append(all, to)
	}
	return all
}

func cutExtension(_ uint32, r *report.Report) {
	r.Connection, r.Responses, r.UnheardMs = 0, 0, 0
	for i := range r.Sent {
		r.Sent[i].WasMuted, r.Sent[i].SourceFailed = 0, 0
	}
	for i := range r.Received {
		r.Received[i].WasPaused = 0
	}
}

// addHealthyExtension is what Chromium reports while all is well.
func addHealthyExtension(slot uint32, r *report.Report) {
	const checkEveryMs = 2656
	at := r.Seq*1000 + int64(slot)*733
	r.Connection, r.UnheardMs, r.Responses = report.Connected, report.N(0), report.N((at+1000)/checkEveryMs-at/checkEveryMs)
}

func TestVersion2StaysReadable(t *testing.T) {
	const path = "testdata/version2.block"
	var series []column.Series
	for i, b := range columntest.Captures(t, "testdata/version2.jsonl.gz") {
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
}

func TestABlockIsOfVersion2OnlyIfALayoutIs(t *testing.T) {
	whole := cases(t)[:1]
	for version, b := range slices.Concat(edited(t, whole, cutExtension), whole) {
		if got := encode(t, b.Series)[0]; int(got) != version+1 {
			t.Errorf("got version %d, want %d", got, version+1)
		}
	}
}

func BenchmarkExtension(b *testing.B) {
	mix := edited(b, columntest.Mix(b, 6000, 0, 1), cutExtension)
	benchmarkBlocks(b, "cases/without", edited(b, cases(b), cutExtension))
	benchmarkBlocks(b, "cases/with", cases(b))
	benchmarkBlocks(b, "mix/without", mix)
	benchmarkBlocks(b, "mix/with", edited(b, mix, addHealthyExtension))
}
