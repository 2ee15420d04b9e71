package load

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/procfs"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/tools/launch"
	"example.com/freezeframe/internal/tools/load/plan"
	"example.com/freezeframe/internal/tools/load/tally"
)

// kernelTick is the unit of a process's times in /proc.
const kernelTick = 10 * time.Millisecond

// meterNodeTimes returns what each node on this machine did in the measured time.
// It leaves out one that was not the same process at both ends, and all on a system that has no /proc.
func meterNodeTimes(ctx context.Context, p *plan.Plan, api *apiclient.Client, nodes []launch.Process) (used []tally.NodeTime) {
	readAll := func(at time.Time) map[int]tally.NodeTime {
		read := map[int]tally.NodeTime{}
		for i := 0; i < len(nodes) && tally.Sleep(ctx, at); i++ {
			if sofar, err := readNodeTime(ctx, api, &nodes[i]); err == nil {
				read[i] = sofar
			}
		}
		return read
	}
	before, after := readAll(p.Measured()), readAll(p.End())
	for i := range nodes {
		first, began := before[i]
		if last, ended := after[i]; began && ended {
			used = append(used, last.Since(fmt.Sprint("node", i), first))
		}
	}
	return used
}

func readNodeTime(ctx context.Context, api *apiclient.Client, node *launch.Process) (t tally.NodeTime, err error) {
	process, err := procfs.NewProc(node.PID)
	if err != nil {
		return t, err
	}
	stat, err := process.Stat()
	if err != nil {
		return t, err
	}
	t.Computing, t.Kernel = time.Duration(stat.UTime)*kernelTick, time.Duration(stat.STime)*kernelTick
	threads, err := procfs.AllThreads(node.PID)
	if err != nil {
		return t, err
	}
	for _, thread := range threads {
		// A thread that has just ended is left out. Go ends next to none.
		if scheduled, err := thread.Schedstat(); err == nil {
			t.Queued += time.Duration(scheduled.WaitingNanoseconds)
		}
	}
	metrics, err := readMetrics(ctx, api, node.URL)
	t.Syncing = time.Duration(metrics["freezeframe_log_sync_seconds"] * float64(time.Second))
	t.LogBytes = metrics["freezeframe_log_written_bytes_total"]
	return t, err
}
