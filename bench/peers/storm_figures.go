package main

import (
	"context"
	"fmt"
	"maps"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/scan"
)

// stormFigures is what some seconds of a storm cost, and what they answered.
type stormFigures struct {
	asking, saving expense
	saved          int
	rounds         map[string][]cost
	verdicts       []*verdict.Verdict
}

func newStormFigures() *stormFigures { return &stormFigures{rounds: map[string][]cost{}} }

// expense is the CPU and the allocations of one kind of work.
type expense struct {
	cpu            time.Duration
	bytes, objects uint64
}

// add runs work with the collector stopped. Most of the heap is the generator's, so the bytes tell more than the collector's time would.
func (e *expense) add(label string, work func() error) (err error) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	cpu := processCPU()
	pprof.Do(context.Background(), pprof.Labels("work", label), func(context.Context) { err = work() })
	e.cpu += processCPU() - cpu
	runtime.ReadMemStats(&after)
	e.bytes += after.TotalAlloc - before.TotalAlloc
	e.objects += after.Mallocs - before.Mallocs
	return err
}

// timeRound notes what the process spends until stop is called.
func (s *stormFigures) timeRound(kind string) (stop func()) {
	before, began := processCPU(), time.Now()
	return func() { s.rounds[kind] = append(s.rounds[kind], cost{processCPU() - before, time.Since(began)}) }
}

func kindOf(q *scan.Question) string {
	switch {
	case q.Find != nil:
		return "Round of names"
	case q.Coverage != nil:
		return "Round of coverage and accounts"
	case q.Windows == nil:
		return "Round of accounts"
	case len(q.Windows.Probes) > 0 && len(q.Windows.Grids) > 0:
		return "Round of probes and grids"
	case len(q.Windows.Probes) > 0:
		return "Round of probes"
	}
	return "Round of grids or moments"
}

func (s *stormFigures) perTicket(e expense) float64 { return ms(e.cpu) / float64(len(s.verdicts)) }

func (s *stormFigures) describe(t *table) {
	tickets := uint64(len(s.verdicts))
	t.note("%d tickets: %.2f ms of CPU each without the collector, and %d KB in %d allocations. Saving took %.2f µs a report.",
		tickets, s.perTicket(s.asking), s.asking.bytes/tickets>>10, s.asking.objects/tickets, 1000*ms(s.saving.cpu)/float64(s.saved))
	findings, coverage, sides := xxhash.New(), xxhash.New(), map[verdict.Side]int{}
	for _, v := range s.verdicts {
		fmt.Fprintln(findings, v.Rule, v.Blame, v.Start, v.End, v.Affected, v.Compared, v.Witnesses, v.Digest)
		fmt.Fprintln(coverage, v.Status, v.Coverage, v.Waiting, v.Sentence)
		sides[v.Side]++
	}
	t.note("The findings hash to %016x, and the coverage and sentences to %016x. Sides: %v.", findings.Sum64(), coverage.Sum64(), sides)
	for _, kind := range slices.Sorted(maps.Keys(s.rounds)) {
		var sum expense
		var cpus, walls []time.Duration
		for _, took := range s.rounds[kind] {
			sum.cpu, cpus, walls = sum.cpu+took.cpu, append(cpus, took.cpu), append(walls, took.wall)
		}
		t.note("%s: %d rounds, %.2f ms a ticket; a round takes %.2f ms at the median and %.2f at p99, and lasts %.2f at p99.",
			kind, len(cpus), s.perTicket(sum), ms(median(cpus)), ms(p99(cpus)), ms(p99(walls)))
	}
}

func p99(all []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(all))[len(all)*99/100]
}
