// Command joins measures what registrations cost a local cluster: their wait, the CPU of each and the memory that stays.
// It sends no reports, so it takes the idle cluster's CPU off. It reads /proc, and so needs Linux.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/tools/launch"
	"example.com/freezeframe/report"
)

var (
	binary   = flag.String("binary", "freezeframe", "the executable to measure")
	port     = flag.Int("port", 0, "the cluster's first port, or 0 for free ones")
	edges    = flag.Int("edges", 0, "how many edges take the registrations, or 0 for the three nodes")
	sessions = flag.Int("sessions", 60_000, "how many join")
	within   = flag.Duration("within", time.Minute, "the time over which they join")
	rooms    = flag.Int("rooms", 1, "how many rooms they join")
	batch    = flag.Int("batch", 1, "sessions in a request")
	backends = flag.Int("backends", 4096, "the most requests at once")
	profiles = flag.String("profiles", "", "a `folder` for the nodes' CPU and heap profiles")
	kill     = flag.Bool("kill", false, "kill each node in turn, and start it again")
)

// idleFor is how long the cluster's idle CPU is measured, and sealFor how long the last sessions take to be sealed.
const idleFor, sealFor = 4 * time.Second, 6 * time.Second

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "joins")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	cluster, err := launch.Start(ctx, launch.Config{Binary: *binary, Dir: dir, Port: *port, Nodes: 3, Edges: *edges, TLS: true, NodeFlags: []string{"--seal-every=5s"}})
	if err != nil {
		return err
	}
	defer cluster.Stop()
	config, err := cluster.ClientConfig()
	if err != nil {
		return err
	}
	config.URLs = cluster.ReportURLs()

	time.Sleep(time.Second)
	idle := measure(cluster)
	time.Sleep(idleFor)
	before, began := measure(cluster), time.Now()
	var beside sync.WaitGroup
	if *kill {
		beside.Go(func() { killEach(cluster) })
	}
	for i := range cluster.Nodes {
		if *profiles != "" {
			beside.Go(func() { profile(ctx, config, cluster.Nodes[i].URL, i) })
		}
	}
	waits, retries := join(ctx, config, began)
	took := time.Since(began)
	beside.Wait()
	slices.Sort(waits)
	fmt.Printf("%d sessions in %d rooms, %d a request: %.0f a second; wait p50 %v, p99 %v, longest %v; %d retries\n", *sessions, *rooms, *batch,
		float64(*sessions)/took.Seconds(), waits[len(waits)/2], waits[len(waits)*99/100], waits[len(waits)-1], retries)
	if *kill {
		return nil
	}
	time.Sleep(sealFor)
	after, idles, each := measure(cluster), time.Since(began).Seconds()/idleFor.Seconds(), float64(*sessions)
	for i, kind := range []string{"nodes", "edges"}[:min(2, 1+*edges)] {
		fmt.Printf("  the %s: %.0f µs of CPU and %.0f bytes of memory a session\n", kind,
			(after[i].cpu-before[i].cpu-idles*(before[i].cpu-idle[i].cpu))*1e6/each, (after[i].memory-before[i].memory)/each)
	}
	return nil
}

func profile(ctx context.Context, config apiclient.Config, url string, node int) {
	config.URLs = []string{url}
	operator := apiclient.New(config)
	defer operator.Close()
	for _, kind := range [][2]string{{"cpu", fmt.Sprintf("profile?seconds=%.0f", min(20, within.Seconds()))}, {"heap", "heap?gc=1"}} {
		taken, err := operator.Operate(ctx, http.MethodGet, "/debug/pprof/"+kind[1], nil)
		if err == nil {
			err = os.WriteFile(filepath.Join(*profiles, fmt.Sprint(kind[0], node)), taken, 0o600)
		}
		if err != nil {
			log.Print(err)
		}
	}
}

// killEach leaves the cluster a sixth of the run to heal between two deaths.
func killEach(cluster *launch.Cluster) {
	for i := range cluster.Nodes {
		time.Sleep(*within / 6)
		cluster.Kill(i)
		time.Sleep(*within / 12)
		if err := cluster.Restart(i); err != nil {
			log.Print(err)
		}
	}
}

// join counts each wait from when its request was due.
func join(ctx context.Context, config apiclient.Config, began time.Time) (waits []time.Duration, retries int64) {
	// A client keeps only so many connections open.
	const perClient = 256
	waits = make([]time.Duration, *sessions / *batch)
	free := make(chan *apiclient.Client, *backends)
	for range max(1, *backends/perClient) {
		client := apiclient.New(config)
		defer client.Close()
		for range min(perClient, *backends) {
			free <- client
		}
	}
	var retried atomic.Int64
	var requests sync.WaitGroup
	for i := range waits {
		due := began.Add(*within / time.Duration(len(waits)) * time.Duration(i))
		time.Sleep(time.Until(due))
		client := <-free
		requests.Go(func() {
			room, joining := fmt.Sprint("room-", rand.IntN(*rooms)), people(i**batch, due)
			for {
				_, err := client.Register(ctx, room, joining)
				if err == nil {
					break
				}
				if retried.Add(1) == 1 {
					log.Print("the first failure: ", err)
				}
				time.Sleep(200 * time.Millisecond)
			}
			waits[i] = time.Since(due).Round(time.Millisecond)
			free <- client
		})
	}
	requests.Wait()
	return waits, retried.Load()
}

func people(first int, at time.Time) []report.Session {
	joining := make([]report.Session, *batch)
	for i := range joining {
		n := first + i
		joining[i] = report.Session{
			ID: fmt.Sprint("s-", n), Participant: fmt.Sprint("u-", n), Name: fmt.Sprintf("First%d Last%d", n%997, n%9973), Role: report.Viewer, JoinedAt: at.UnixMilli(),
		}
	}
	return joining
}

// usage is in seconds and resident bytes.
type usage struct{ cpu, memory float64 }

// measure returns the sums over the nodes and over the edges.
func measure(cluster *launch.Cluster) (sums [2]usage) {
	for i, processes := range [][]launch.Process{cluster.Nodes, cluster.Edges} {
		for _, p := range processes {
			process, err := procfs.NewProc(p.PID)
			if err != nil {
				log.Panic(err)
			}
			stat, err := process.Stat()
			if err != nil {
				log.Panic(err)
			}
			sums[i].cpu += stat.CPUTime()
			sums[i].memory += float64(stat.ResidentMemory())
		}
	}
	return sums
}
