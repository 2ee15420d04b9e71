package history_test

import (
	"fmt"
	"os"
	"regexp"
	"runtime"
	"strconv"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/storage/column/columntest"
	"example.com/freezeframe/internal/storage/history"
)

// usage is what the process has spent. Written is 0 where there is no /proc.
type usage struct {
	cpu     time.Duration
	written float64
}

func spent(b *testing.B) (u usage) {
	var r syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &r))
	u.cpu = time.Duration(r.Utime.Nano() + r.Stime.Nano())
	stats, _ := os.ReadFile("/proc/self/io")
	if m := regexp.MustCompile(`wchar: (\d+)`).FindSubmatch(stats); m != nil {
		u.written, _ = strconv.ParseFloat(string(m[1]), 64)
	}
	return u
}

// quiet waits for compactions to end.
func quiet(b *testing.B) usage {
	for {
		before := spent(b)
		time.Sleep(300 * time.Millisecond)
		if after := spent(b); after.written == before.written {
			return after
		}
	}
}

// BenchmarkShard stores an hour of a shard with 12,000 sessions, reads it, and expires half of it.
// Coding is left out of the CPU of storing: package column measures it.
func BenchmarkShard(b *testing.B) {
	const commits = 120
	blocks := columntest.Mix(b, 12_000, 4000, 1)
	s, err := history.Open(b.TempDir(), options(nil))
	must(b, err)
	defer s.Close()
	var coding time.Duration
	var reports float64
	start := spent(b)
	for index := uint64(1); index <= commits; index++ {
		runtime.LockOSThread()
		began := threadTime(b)
		c := s.NewCommit(index)
		for lane, block := range blocks {
			must(b, c.AddBlock(uint64(lane), stretch(index), block.Reports, code(b, block, "")))
			c.Put(fmt.Append(nil, "lane", lane), block.Series[int(index)%len(block.Series)].Records[0].Row)
			reports += float64(block.Reports)
		}
		coding += threadTime(b) - began
		runtime.UnlockOSThread()
		must(b, c.Finish())
	}
	stored, size := quiet(b), float64(s.DiskBytes())

	read := func(name string, lane uint64, do func(block history.Block, i int) error) {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				found, err := s.Blocks(lane, clock.Instant(stretch(uint64(1+i*7%commits)).From))
				must(b, err)
				must(b, do(found[0], i))
			}
		})
	}
	skip := func(*history.Entry) error { return nil }
	read("list", 0, func(history.Block, int) error { return nil })
	read("session-of-4000", 0, func(block history.Block, i int) error { return s.Read(block, []uint32{uint32(i * 61 % 4000)}, skip) })
	read("session-of-small-room", 5, func(block history.Block, _ int) error { return s.Read(block, []uint32{1}, skip) })
	read("lane-of-4000", 0, func(block history.Block, _ int) error { return s.Read(block, nil, skip) })

	before, began := spent(b), time.Now()
	must(b, s.Expire(stretch(commits*8/15).To))
	took, after := time.Since(began), quiet(b)
	b.Run("totals", func(b *testing.B) {
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(float64(stored.cpu-start.cpu-coding)/reports, "store-ns/report")
		b.ReportMetric((stored.written-start.written)/reports, "written-bytes/report")
		b.ReportMetric(size/reports, "disk-bytes/report")
		b.ReportMetric(took.Seconds()*1000, "expire-ms")
		b.ReportMetric((after.written-before.written)/1e6, "expire-written-MB")
		b.ReportMetric(float64(s.DiskBytes())/size, "share-left")
	})
}

func threadTime(b *testing.B) time.Duration {
	var t unix.Timespec
	must(b, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t))
	return time.Duration(t.Nano())
}

// BenchmarkIdle opens stores that have had a commit, and keeps them open.
func BenchmarkIdle(b *testing.B) {
	const stores = 50
	root := b.TempDir()
	openAll := func() (all []*history.Store) {
		for i := range stores {
			s, err := history.Open(fmt.Sprint(root, "/", i), history.Options{})
			must(b, err)
			all = append(all, s)
		}
		return all
	}
	census := func() (heap, goroutines, files float64) {
		runtime.GC()
		runtime.GC()
		var m runtime.MemStats
		runtime.ReadMemStats(&m)
		open, _ := os.ReadDir("/proc/self/fd")
		return float64(m.HeapAlloc), float64(runtime.NumGoroutine()), float64(len(open))
	}
	began := time.Now()
	all := openAll()
	b.ReportMetric(time.Since(began).Seconds()*1000/stores, "create-ms")
	for _, s := range all {
		fill(b, s, empty(), 1)
		must(b, s.Close())
	}
	heap, goroutines, files := census()
	began = time.Now()
	all = openAll()
	b.ReportMetric(time.Since(began).Seconds()*1000/stores, "open-ms")
	heapAfter, goroutinesAfter, filesAfter := census()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric((heapAfter-heap)/1024/stores, "heap-KiB")
	b.ReportMetric((goroutinesAfter-goroutines)/stores, "goroutines")
	b.ReportMetric((filesAfter-files)/stores, "files")
	for _, s := range all {
		must(b, s.Close())
	}
}
