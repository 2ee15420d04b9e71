package main

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/tools/launch"
)

// counters has the sum of each series of some processes' metrics.
type counters map[string]float64

// writes stands for the system calls that write. Calls can share a packet, and it is the packets that cost.
const writes = "writes"

func inputOutput(pid int) (procfs.ProcIO, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcIO{}, err
	}
	return process.IO()
}

func scrape(ctx context.Context, key string, processes []launch.Process) (counters, error) {
	sums := counters{}
	var adding sync.Mutex
	var asking errgroup.Group
	for _, p := range processes {
		asking.Go(func() error {
			request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.URL+"/metrics", nil)
			if err != nil {
				return err
			}
			request.Header.Set("Authorization", "Bearer "+key)
			answer, err := http.DefaultClient.Do(request)
			if err != nil {
				return err
			}
			defer answer.Body.Close()
			io, err := inputOutput(p.PID)
			if err != nil {
				return err
			}
			adding.Lock()
			defer adding.Unlock()
			sums[writes] += float64(io.SyscW)
			lines := bufio.NewScanner(answer.Body)
			for lines.Scan() {
				series, text, _ := strings.Cut(lines.Text(), " ")
				if value, err := strconv.ParseFloat(text, 64); err == nil {
					sums[strings.TrimPrefix(series, "freezeframe_")] += value
				}
			}
			return lines.Err()
		})
	}
	return sums, asking.Wait()
}

// rates returns by how much each series rises in a second.
func rates(ctx context.Context, key string, processes []launch.Process, during time.Duration) (counters, error) {
	end := time.After(during)
	before, err := scrape(ctx, key, processes)
	if err != nil {
		return nil, err
	}
	<-end
	after, err := scrape(ctx, key, processes)
	for series := range after {
		after[series] = (after[series] - before[series]) / during.Seconds()
	}
	return after, err
}

// count waits, measures a cluster, and prints what it does in a second.
func count(ctx context.Context, cluster *launch.Cluster, state string, after, during time.Duration) error {
	time.Sleep(after)
	var nodes, edges counters
	var both errgroup.Group
	both.Go(func() (err error) { nodes, err = rates(ctx, cluster.OperatorKey, cluster.Nodes, during); return err })
	both.Go(func() (err error) { edges, err = rates(ctx, cluster.OperatorKey, cluster.Edges, during); return err })
	if err := both.Wait(); err != nil {
		return err
	}
	const cpu, copies = "process_cpu_seconds_total", 3
	fmt.Printf("%dx%d %s: nodes %.2f cores, edges %.2f; %.0f and %.0f writes, %.0f entries, %.0f batches, %.0f heartbeats, %.0f fsyncs\n ",
		len(cluster.Nodes), len(cluster.Edges), state, nodes[cpu], edges[cpu], nodes[writes], edges[writes], nodes["log_written_entries_total"]/copies,
		edges["ingest_entry_seconds_count"], edges["ingest_heartbeats_total"], nodes["log_sync_seconds_count"])
	for _, series := range slices.SortedFunc(maps.Keys(nodes), func(a, b string) int { return cmp.Compare(nodes[b], nodes[a]) }) {
		if method, isCall := strings.CutPrefix(series, `peer_calls_total{method="`); isCall && nodes[series] >= 10 {
			fmt.Printf(" %s %.0f", strings.TrimSuffix(method, `"}`), nodes[series])
		}
	}
	fmt.Println()
	return nil
}
