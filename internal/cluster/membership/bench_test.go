//go:build unix

package membership_test

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/cluster/membership"
	"example.com/freezeframe/internal/cluster/placement"
)

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // cannot fail for the caller itself
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkFailover times a write and then a read on each follower, from the loss of their leader. Run it with -benchtime 20x.
func BenchmarkFailover(b *testing.B) {
	for _, loss := range losses[1:] {
		b.Run(loss.name, func(b *testing.B) {
			c := newCluster(b, 3, 1, nil)
			var waits []time.Duration
			for b.Loop() {
				roles := c.roles()
				c.write(1)
				start := time.Now()
				loss.lose(c, roles[0])
				c.write(1)
				for _, n := range roles[1:] {
					must(c.read(c.ctx(patience), n.host, 0))
				}
				waits = append(waits, time.Since(start))
				c.mend()
			}
			slices.Sort(waits)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(waits[len(waits)/2].Milliseconds()), "median-ms")
			b.ReportMetric(float64(waits[len(waits)-1].Milliseconds()), "max-ms")
		})
	}
}

// BenchmarkReplicate gives the CPU of a client and three nodes, with TLS and the real
// disk, while each of 12 shards takes 200 entries a second. An operation is one second.
func BenchmarkReplicate(b *testing.B) {
	const shards, perSecond = 12, 200
	for _, size := range []int{5 << 10, 20 << 10} {
		b.Run(fmt.Sprint(size>>10, " KiB"), func(b *testing.B) {
			dir := b.TempDir()
			c := newCluster(b, 3, shards, func(n *node, config *membership.Config) {
				config.FS, config.Dir, config.Machines = vfs.Default, filepath.Join(dir, n.name), sinks{}
			})
			c.even(c.nodes...)
			command := make([]byte, size)
			cpu, writes := cpuTime(), c.net.writes.Load()
			var mu sync.Mutex
			var waits []time.Duration
			var proposals sync.WaitGroup
			for b.Loop() {
				start := time.Now()
				for i := range shards * perSecond {
					due := start.Add(time.Duration(i) * time.Second / (shards * perSecond))
					time.Sleep(time.Until(due))
					proposals.Go(func() {
						_, err := c.route.Propose(context.Background(), uint32(i%shards), command)
						mu.Lock()
						defer mu.Unlock()
						if err == nil {
							waits = append(waits, time.Since(due))
						}
					})
				}
			}
			proposals.Wait()
			slices.Sort(waits)
			entries := float64(len(waits))
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(entries/float64(b.N), "entries/s")
			b.ReportMetric(float64((cpuTime()-cpu).Microseconds())/entries, "cpu-µs/entry")
			b.ReportMetric(float64(c.net.writes.Load()-writes)/entries, "sends/entry")
			b.ReportMetric(float64(waits[len(waits)/2].Microseconds())/1000, "median-ms")
		})
	}
}

// sinks makes machines that do nothing.
type sinks struct{ lists }

type sink struct{ membership.Machine }

func (sinks) Open(uint32, string) (membership.Machine, error) { return sink{}, nil }
func (sink) Apply(uint64, []byte) ([]byte, error)             { return nil, nil }
func (sink) Durable() uint64                                  { return 0 }
func (sink) Erased() uint64                                   { return 0 }
func (sink) Close() error                                     { return nil }

// BenchmarkIdle gives the cores that 64 nodes use when nothing happens. An operation is one second.
func BenchmarkIdle(b *testing.B) {
	const nodes = 64 // 100 would run one process out of file descriptors
	start := time.Now()
	c := newCluster(b, nodes, placement.DefaultShards(nodes), nil)
	founding := time.Since(start)
	c.even(c.nodes...)
	cpu, writes := cpuTime(), c.net.writes.Load()
	for b.Loop() {
		time.Sleep(time.Second)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(founding.Seconds(), "founding-s")
	b.ReportMetric((cpuTime()-cpu).Seconds()/b.Elapsed().Seconds(), "cores")
	b.ReportMetric(float64(c.net.writes.Load()-writes)/b.Elapsed().Seconds()/nodes, "sends/node/s")
}
