package history_test

import (
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"testing"

	"example.com/freezeframe/internal/storage/column/columntest"
	"example.com/freezeframe/internal/storage/history"
)

var (
	rebuildHours = flag.Int("rebuild-hours", 8, "how much history BenchmarkRebuild copies")
	rebuildSeats = flag.Int("rebuild-seats", 31_000, "the sessions of its shard; the default is one shard's share of the peak")
)

// BenchmarkRebuild copies a shard whose rooms each last an hour, as a node that was lost does.
func BenchmarkRebuild(b *testing.B) {
	const commitsAnHour = 120
	rooms, random := columntest.Mix(b, *rebuildSeats, 0, 1), rand.New(rand.NewPCG(1, 1))
	var blocks []history.Coded
	for _, room := range rooms {
		blocks = append(blocks, code(b, room, ""))
		clear(room.Series) // or the collector's time would be most of the figure
	}
	source, err := history.Open(b.TempDir(), history.Options{})
	must(b, err)
	defer source.Close()
	for index := 1; index <= *rebuildHours*commitsAnHour; index++ {
		c := source.NewCommit(uint64(index))
		for opened := index * len(rooms) / commitsAnHour; opened < (index+commitsAnHour)*len(rooms)/commitsAnHour; opened++ {
			room := opened % len(rooms)
			must(b, c.AddBlock(uint64(opened), stretch(uint64(index)), rooms[room].Reports, blocks[room]))
			if (opened+index)%commitsAnHour == 0 {
				c.Put(binary.BigEndian.AppendUint64(nil, uint64(opened)), []byte(noise(random, 200*len(rooms[room].Series))))
			}
		}
		must(b, c.Finish())
	}
	b.SetBytes(source.DiskBytes())
	before := quiet(b)
	for b.Loop() {
		_, stream, err := source.Snapshot()
		must(b, err)
		must(b, history.Restore(b.TempDir(), stream))
		must(b, stream.Close())
	}
	gigabytes := float64(source.DiskBytes()) / 1e9
	b.ReportMetric(gigabytes, "GB")
	b.ReportMetric((spent(b).cpu-before.cpu).Seconds()/gigabytes/float64(b.N), "CPU-s/GB")
}
