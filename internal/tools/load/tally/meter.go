package tally

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	dto "github.com/prometheus/client_model/go"

	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/internal/tools/load/plan"
)

// The names under which every Prometheus process gives its own use.
const (
	cpuMetric    = "process_cpu_seconds_total"
	memoryMetric = "process_resident_memory_bytes"
)

// Reading is a process's metrics by name, summed over their labels. It is nil if the process gave none.
type Reading map[string]float64

// Add adds a counter or a gauge, or the sum of a histogram.
func (r Reading) Add(family *dto.MetricFamily) {
	for _, m := range family.GetMetric() {
		r[family.GetName()] += m.GetCounter().GetValue() + m.GetGauge().GetValue() + m.GetHistogram().GetSampleSum()
	}
}

// Meter reads a process at the edges of each slice, and returns what it used in each.
// If it misses some readings and then gives one, its CPU in between is spread evenly. Slices that no two readings span are unread.
func Meter(ctx context.Context, load *plan.Load, read func() Reading) []Usage {
	used := slices.Repeat([]Usage{{Unread: 1}}, load.Slices())
	var before Reading
	since := 0 // the slice at whose start that was read
	for end := 0; end <= len(used) && Sleep(ctx, load.Measured().Add(time.Duration(end)*load.Slice)); end++ {
		now := read()
		switch {
		case now == nil:
			continue
		case before == nil:
		case now[cpuMetric] < before[cpuMetric]: // it was started again
			used[end-1] = Usage{CPUSeconds: now[cpuMetric], Memory: now[memoryMetric]}
		default:
			for i := since; i < end; i++ {
				used[i] = Usage{CPUSeconds: (now[cpuMetric] - before[cpuMetric]) / float64(end-since), Memory: now[memoryMetric]}
			}
		}
		before, since = now, end
	}
	return used
}

// Charge adds the use of a named process to the group that of picks.
func (r *Result) Charge(process string, used []Usage, of func(*Slice) *Usage) {
	for i := range used {
		of(&r.Slices[i]).merge(used[i])
		if used[i].Unread > 0 {
			r.Unread[process] = append(r.Unread[process], i)
		}
	}
}

// MeterSelf meters this process, as part of the generator, until the measured time ends.
func MeterSelf(ctx context.Context, load *plan.Load) *Result {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	used := Meter(ctx, load, func() Reading {
		families, err := registry.Gather()
		if err != nil {
			return nil
		}
		reading := Reading{}
		for _, family := range families {
			reading.Add(family)
		}
		return reading
	})
	r := New(*load)
	r.Charge("the generator", used, func(s *Slice) *Usage { return &s.Generator })
	return r
}

// Sleep waits until a time. It returns false if ctx ends first.
func Sleep(ctx context.Context, until time.Time) bool {
	return sleep.For(ctx, time.Until(until)) && ctx.Err() == nil
}
