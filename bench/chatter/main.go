// Chatter counts what the processes of a local cluster say to each other, idle and under a thin load, at several sizes.
// Whatever grows faster than the nodes and the edges themselves do would stop a large cluster. It reads /proc, so it is Linux only.
//
//	go build ./cmd/freezeframe
//	go run ./bench/chatter -sizes 3x4,3x60,12x4,12x60,30x4,30x60,60x4,60x60
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"time"

	"example.com/freezeframe/internal/tools/launch"
)

var (
	binary       = flag.String("binary", "./freezeframe", "the program to measure")
	sizes        = flag.String("sizes", "3x4,12x4,12x60", "the clusters, each as NODESxEDGES")
	port         = flag.Int("port", 0, "the first of a cluster's 1000 ports; with 0, free ones")
	participants = flag.Int("participants", 40_000, "the load's participants")
	tickets      = flag.Int("tickets", 3000, "the load's tickets a minute")
	idleFor      = flag.Duration("idle", 4*time.Second, "how long the idle cluster is measured")
	loadedFor    = flag.Duration("loaded", 15*time.Second, "how long the loaded cluster is measured")
	benchFlags   = flag.String("bench-flags", "", "more flags for freezeframe bench, such as --wide")
	nodeFlags    = flag.String("node-flags", "", "more flags for each node, such as --shards=96")
)

const (
	// settle lets the leaders go to their places, and the gateways stop looking for them.
	settle = 12 * time.Second
	// The load's rooms open during ramp. After warmup, every client has sent its first run of reports.
	ramp, warmup = 6 * time.Second, 12 * time.Second
)

var waits = regexp.MustCompile(`(?m)^(prompt acks|registrations|tickets|reports) .*$`)

func main() {
	flag.Parse()
	for size := range strings.SplitSeq(*sizes, ",") {
		var nodes, edges int
		if _, err := fmt.Sscanf(size, "%dx%d", &nodes, &edges); err != nil {
			log.Fatalf("%q is not NODESxEDGES", size)
		}
		if err := measure(nodes, edges); err != nil {
			log.Fatal(err)
		}
	}
}

func measure(nodes, edges int) error {
	dir, err := os.MkdirTemp("", "chatter")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute+*idleFor+*loadedFor)
	defer cancel()
	cluster, err := launch.Start(ctx, launch.Config{
		Binary: *binary, Dir: dir, Port: *port, Nodes: nodes, Edges: edges, NodeFlags: strings.Fields(*nodeFlags), Env: []string{"GOMAXPROCS=2"},
	})
	if err != nil {
		return err
	}
	defer cluster.Stop()
	if err := count(ctx, cluster, "idle", settle, *idleFor); err != nil {
		return err
	}

	arguments := fmt.Sprintf("bench --participants %d --keynote %d --tickets %d --pack 20 --check-reports 0 --ramp %v --warmup %v --duration %v --slice 1s --drain 10s %s",
		*participants, *participants/10, *tickets, ramp, warmup, *loadedFor+2*time.Second, *benchFlags)
	load := exec.CommandContext(ctx, *binary, append(strings.Fields(arguments), "--cluster", dir)...) //nolint:gosec // the user's own flags
	var printed strings.Builder
	load.Stdout, load.Stderr = &printed, &printed
	if err := load.Start(); err != nil {
		return err
	}
	if err := count(ctx, cluster, "loaded", ramp+warmup, *loadedFor); err != nil {
		return err
	}
	if err := load.Wait(); err != nil {
		return fmt.Errorf("the load has failed: %w\n%s", err, &printed)
	}
	for _, line := range waits.FindAllString(printed.String(), -1) {
		fmt.Println(" ", strings.Join(strings.Fields(line), " "))
	}
	return nil
}
