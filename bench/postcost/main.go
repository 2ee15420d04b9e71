// Postcost measures the JSON interface of a local cluster of three nodes: reports posted
// over kept-alive connections, and registration. It reads the nodes' CPU from /proc, so it is Linux only.
//
//	go build ./cmd/freezeframe
//	go run ./bench/postcost -clients 3000 -every 1s   # live clients
//	go run ./bench/postcost -clients 16 -batch 1000   # each posts again as soon as it is answered
//	go run ./bench/postcost -clients 64 -register     # -batch sessions a call
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/tools/launch"
	"example.com/freezeframe/internal/tools/load/tally"
)

var (
	binary  = flag.String("binary", "./freezeframe", "the program to measure")
	clients = flag.Int("clients", 16, "connections, each with one request at a time")
	batch   = flag.Int("batch", 1, "reports or sessions in each request")
	every   = flag.Duration("every", 0, "the time between a client's requests; with 0 the next follows the answer")
	// Times registration; it has no gain to measure. Off, as posts are the commoner request.
	// Turn it on after a change to registration. See journal/json-posts.md.
	register = flag.Bool("register", false, "register sessions, in place of posting reports")
	length   = flag.Duration("for", 10*time.Second, "how long to measure")
	secure   = flag.Bool("tls", true, "use TLS")
)

// warmUp lets every client connect and send its first requests.
const warmUp = 3 * time.Second

func main() {
	flag.Parse()
	if err := measure(); err != nil {
		log.Fatal(err)
	}
}

func measure() error {
	dir, err := os.MkdirTemp("", "postcost")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir) //nolint:errcheck // scratch
	cluster, err := launch.Start(context.Background(), launch.Config{Binary: *binary, Dir: dir, Nodes: 3, TLS: *secure})
	if err != nil {
		return err
	}
	defer cluster.Stop()
	crowd, err := gather(&cluster.Manifest)
	if err != nil {
		return err
	}

	start := time.Now()
	from, to := start.Add(warmUp), start.Add(warmUp+*length)
	var running errgroup.Group
	for i, c := range crowd {
		running.Go(func() error { return c.run(start.Add(*every*time.Duration(i)/time.Duration(len(crowd))), from, to) })
	}
	time.Sleep(time.Until(from))
	before := cpuSeconds(cluster)
	time.Sleep(time.Until(to))
	used := cpuSeconds(cluster) - before
	if err := running.Wait(); err != nil {
		return err
	}
	var waits tally.Waits
	items := 0
	for _, c := range crowd {
		for _, wait := range c.waits {
			waits.Add(wait)
			items += *batch
		}
	}
	fmt.Printf("%d clients, %d a request: %.0f a second, %.1f us of server CPU each; waits %v\n",
		*clients, *batch, float64(items)/length.Seconds(), used/float64(items)*1e6, waits.Spread())
	return nil
}

func cpuSeconds(cluster *launch.Cluster) (total float64) {
	for _, node := range cluster.Nodes {
		process, _ := procfs.NewProc(node.PID) // if a node has died, its clients fail the run
		stat, _ := process.Stat()
		total += stat.CPUTime()
	}
	return total
}
