// Peers runs Flink, DuckDB, Parquet and NATS JetStream beside Freezeframe on the same reports,
// checks that both sides give the same counts, and prints a table. See README.md.
package main

import (
	"context"
	"embed"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"

	"example.com/freezeframe/internal/cluster/fanout"
	"example.com/freezeframe/internal/lib/runtimetune"
)

var (
	only     = flag.String("only", "engine,ticket,size", "the `parts` to run, of engine, ticket, size, timeline, storm, real-storm, views, lanes, gallery, flood, reuse, routes, small and jetstream")
	duckdb   = flag.String("duckdb", "duckdb", "the DuckDB `program`")
	flinkLib = flag.String("flink-lib", "", "the `folder` of Flink's jars (default $FLINK_HOME/lib)")
	scratch  = flag.String("scratch", "", "the `folder` in which to keep up to 8 GB while running (default: the system's temporary one)")
	seed     = flag.Uint64("seed", 1, "the seed of the mix")
	repeats  = flag.Int("repeats", 5, "how often each side runs; the median is shown")
	profiles = flag.String("profiles", "", "a `folder` for CPU profiles of our side")
	check    = flag.Bool("check", true, "compare the digests of gallery, flood, reuse, routes and small with those of diagnose")

	engineSeats  = flag.Int("engine-seats", 100_000, "sessions in the engine's minute of the mix")
	sizeSeats    = flag.Int("size-seats", 10_000, "sessions in the five minutes of the mix that are stored")
	viewers      = flag.Int("viewers", 60_000, "the size of the room that tickets and timelines ask about")
	stormRate    = flag.Int("storm-rate", 1660, "a storm's tickets a second: 83 at the customer's peak")
	stormSeconds = flag.Int("storm-seconds", 2, "for how long a storm is measured, after a second that fills the caches")
	stormOthers  = flag.Int("storm-others", 2000, "sessions in the rooms beside a storm's keynote. Their tickets read the relays' votes")
	stormAge     = flag.Int("storm-age", 2, "the `minutes` for which the keynote has run, with its churn, when the storm begins")
	stormRelays  = flag.Int("storm-relays", 0, "the keynote's relays (default: by its size). With 670, each lane is like one of a room of a million")
	stormNodes   = flag.Int("storm-nodes", 3, "the nodes over which a storm's lanes are spread")
	stormBeside  = flag.Int("storm-beside", 8000, "the size of a second keynote, to whose storm that on --viewers is compared, or 0 for none")
	realRate     = flag.Int("real-storm-rate", 6000, "the tickets in a real storm's busiest minute")
	shapeTickets = flag.Int("tickets", 200, "how many tickets of each shape gallery, flood and reuse ask")
	routeViewers = flag.Int("route-viewers", 2000, "the size of the largest room of routes")
	routeQuirk   = flag.String("quirk", "", "run routes only on the quirks whose `name` has this")
	laneSize     = flag.Int("lane-size", fanout.DefaultLaneSize, "sessions in a lane")

	natsServer  = flag.String("nats-server", "nats-server", "the NATS `program`")
	natsPort    = flag.Int("nats-port", 14222, "the first of six `ports` on loopback for its servers")
	natsRate    = flag.Int("nats-rate", 400_000, "the reports a second that JetStream is sent")
	natsBatch   = flag.Int("nats-batch", 1000, "the reports in one of its messages")
	natsStreams = flag.Int("nats-streams", 3, "how many streams it has")
)

//go:embed flink/*.java sql/*.sql
var jobs embed.FS

// A part works in a folder of its own, and adds its rows to the table.
var parts = map[string]func(dir string, t *table) error{
	"engine": compareEngines, "ticket": compareTickets, "size": compareSizes, "jetstream": timeJetStream,
	"timeline": timeTimelines, "storm": timeStorm, "real-storm": timeRealStorm, "views": timeViews, "lanes": compareLaneSizes,
	"gallery": timeGallery, "flood": timeFlood, "reuse": timeReuse, "routes": timeRoutes, "small": timeSmallRooms,
}

func main() {
	flag.Parse()
	log.SetFlags(log.Ltime)
	if err := run(strings.Split(*only, ",")); err != nil {
		log.Fatal(err)
	}
}

func run(names []string) error {
	for _, name := range names {
		if parts[name] == nil {
			return fmt.Errorf("--only: there is no part %q", name)
		}
	}
	if min(*stormOthers, *stormRelays, *stormBeside) < 0 {
		return errors.New("--storm-others, --storm-relays and --storm-beside must not be negative")
	}
	if min(*repeats, *laneSize, *stormRate, *stormSeconds, *stormAge, *stormNodes, *shapeTickets, *natsRate, *natsBatch, *natsStreams) < 1 {
		return errors.New("--repeats, --lane-size, --storm-rate, --storm-seconds, --storm-age, --storm-nodes, --tickets, --nats-rate, --nats-batch and --nats-streams must be at least 1")
	}
	root, err := os.MkdirTemp(*scratch, "freezeframe-peers-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(root)
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	go runtimetune.KeepHugePages(ctx) // as a node does
	var t table
	var failures error
	for _, name := range names {
		log.Println("running", name)
		dir := filepath.Join(root, name)
		if err := os.Mkdir(dir, 0o700); err != nil {
			return err
		}
		if err := parts[name](dir, &t); err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", name, err))
		}
		_ = os.RemoveAll(dir)
	}
	t.print(os.Stdout)
	return failures
}
