package main

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"syscall"
	"time"
)

// cost is what one piece of our own work took. CPU is the whole process's, so it includes the garbage collector.
type cost struct{ cpu, wall time.Duration }

func processCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

var profiled = map[string]int{}

// measure runs work after a collection, so that it does not pay for the generator's garbage.
func measure(name string, work func() error) (cost, error) {
	runtime.GC()
	if *profiles != "" {
		profiled[name]++
		file, err := os.Create(filepath.Join(*profiles, fmt.Sprintf("%s-%d.pprof", name, profiled[name])))
		if err != nil {
			return cost{}, err
		}
		defer file.Close()
		writeAllocations(file.Name() + ".before")
		defer writeAllocations(file.Name() + ".after")
		if err := pprof.StartCPUProfile(file); err != nil {
			return cost{}, err
		}
		defer pprof.StopCPUProfile()
	}
	cpu, began := processCPU(), time.Now()
	err := work()
	return cost{processCPU() - cpu, time.Since(began)}, err
}

// writeAllocations is for pprof's -base, which leaves what was allocated between two of them.
func writeAllocations(path string) {
	runtime.GC()
	var profile bytes.Buffer
	if err := cmp.Or(pprof.Lookup("allocs").WriteTo(&profile, 0), os.WriteFile(path, profile.Bytes(), 0o600)); err != nil {
		log.Print(err)
	}
}

func median[T cmp.Ordered](values []T) T { return slices.Sorted(slices.Values(values))[len(values)/2] }

func medianCost(costs []cost) cost {
	var cpu, wall []time.Duration
	for _, c := range costs {
		cpu, wall = append(cpu, c.cpu), append(wall, c.wall)
	}
	return cost{median(cpu), median(wall)}
}

func ms(d time.Duration) float64 { return d.Seconds() * 1000 }

// table is the results, in Markdown.
type table struct{ rows, notes []string }

// target bounds the ratio of our figure to the peer's.
type target struct {
	text string
	met  func(ratio float64) bool
}

func atLeast(bound float64) target {
	return target{fmt.Sprintf("at least %.2f", bound), func(ratio float64) bool { return ratio >= bound }}
}

func atMost(bound float64) target {
	return target{fmt.Sprintf("at most %.2f", bound), func(ratio float64) bool { return ratio <= bound }}
}

// compare adds a row. The zero target is for a figure that is only shown.
func (t *table) compare(figure string, ours float64, peer string, theirs float64, goal target) {
	outcome := ""
	switch {
	case goal.met == nil:
	case goal.met(ours / theirs):
		outcome = goal.text + ": met"
	default:
		outcome = goal.text + ": MISSED"
	}
	t.rows = append(t.rows, fmt.Sprintf("| %s | %.2f | %s | %.2f | %.2f | %s |", figure, ours, peer, theirs, ours/theirs, outcome))
}

// note adds a line below the table.
func (t *table) note(format string, args ...any) {
	t.notes = append(t.notes, "- "+fmt.Sprintf(format, args...))
}

func (t *table) print(w io.Writer) {
	if len(t.rows) > 0 {
		fmt.Fprintf(w, "| figure | ours | peer | theirs | ratio | target |\n|%s\n%s\n\n", strings.Repeat(" --- |", 6), strings.Join(t.rows, "\n"))
	}
	fmt.Fprintln(w, strings.Join(t.notes, "\n"))
}
