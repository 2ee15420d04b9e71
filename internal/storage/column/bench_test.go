package column_test

import (
	"slices"
	"testing"

	"example.com/freezeframe/internal/storage/column"
	"example.com/freezeframe/internal/storage/column/columntest"
)

func BenchmarkBlocks(b *testing.B) {
	benchmarkBlocks(b, "captures", columntest.Captures(b, captures))
	benchmarkBlocks(b, "mix", columntest.Mix(b, 6000, 0, 1))
	benchmarkBlocks(b, "keynote", columntest.Mix(b, 4000, 4000, 1))
	benchmarkBlocks(b, "storm", columntest.Storm(b, 16_384))
}

func benchmarkBlocks(b *testing.B, name string, blocks []*columntest.Block) {
	var coded []column.Bytes
	var reports, size float64
	for _, block := range blocks {
		coded = append(coded, encode(b, block.Series))
		reports, size = reports+float64(block.Reports), size+float64(len(coded[len(coded)-1]))
	}
	b.Run(name+"/encode", func(b *testing.B) {
		var buffer []byte
		for b.Loop() {
			for _, block := range blocks {
				buffer, _ = column.Append(buffer[:0], slices.Values(block.Series))
			}
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N)/reports, "ns/report")
		b.ReportMetric(size/reports, "bytes/report")
	})
	b.Run(name+"/one_session", func(b *testing.B) {
		i := 0
		for ; b.Loop(); i++ {
			series := blocks[i%len(coded)].Series
			slot := series[i*7919/len(coded)%len(series)].Slot
			if err := column.Read(coded[i%len(coded)], []uint32{slot}, func(*column.Entry) error { return nil }); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run(name+"/decode", func(b *testing.B) {
		for b.Loop() {
			for _, block := range coded {
				if err := column.Read(block, nil, func(*column.Entry) error { return nil }); err != nil {
					b.Fatal(err)
				}
			}
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N)/reports, "ns/report")
	})
}
