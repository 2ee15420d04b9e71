package tally

import (
	"context"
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

// Add adds a counter or gauge.
func (r Reading) Add(family *dto.MetricFamily) {
	for _, m := range family.GetMetric() {
		r[family.GetName()] += m.GetCounter().GetValue() + m.GetGauge().GetValue()
	}
}

// Meter reads a process at the edges of each slice, and returns what it used in each.
func Meter(ctx context.Context, load *plan.Load, read func() Reading) []Usage {
	used := make([]Usage, load.Slices())
	var before Reading
	for i := -1; i < len(used) && Sleep(ctx, load.Measured().Add(time.Duration(i+1)*load.Slice)); i++ {
		now := read()
		switch {
		case i < 0:
		case now == nil || before == nil:
			used[i].Unread = 1
		case now[cpuMetric] < before[cpuMetric]: // it was started again
			used[i] = Usage{CPUSeconds: now[cpuMetric], Memory: now[memoryMetric]}
		default:
			used[i] = Usage{CPUSeconds: now[cpuMetric] - before[cpuMetric], Memory: now[memoryMetric]}
		}
		if now != nil {
			before = now
		}
	}
	return used
}

// Charge adds a process's use to the group that of picks.
func (r *Result) Charge(used []Usage, of func(*Slice) *Usage) {
	for i := range used {
		of(&r.Slices[i]).merge(used[i])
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
	r.Charge(used, func(s *Slice) *Usage { return &s.Generator })
	return r
}

// Sleep waits until a time. It returns false if ctx ends first.
func Sleep(ctx context.Context, until time.Time) bool {
	return sleep.For(ctx, time.Until(until)) && ctx.Err() == nil
}
