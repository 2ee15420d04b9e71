package cpuspeed

import (
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// readCounters leaves out what it cannot read. The naps then still show a process that is stopped.
func readCounters() counters {
	c := counters{threads: map[int]thread{}}
	threads, _ := procfs.AllThreads(os.Getpid())
	for _, t := range threads {
		if stat, err := t.Schedstat(); err == nil {
			c.threads[t.PID] = thread{time.Duration(stat.RunningNanoseconds), time.Duration(stat.WaitingNanoseconds)}
		}
	}
	var allowed unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return c
	}
	stat, _ := proc.Stat()
	for number, cpu := range stat.CPU {
		if allowed.IsSet(int(number)) {
			c.busy += seconds(cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ)
			c.stolen += seconds(cpu.Steal)
			c.idle += seconds(cpu.Idle + cpu.Iowait)
		}
	}
	return c
}

func seconds(n float64) time.Duration { return time.Duration(n * float64(time.Second)) }

// cpuTime is what the process has used.
func cpuTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // fails only for an unknown clock
	return time.Duration(used.Nano())
}
