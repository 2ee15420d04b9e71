package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"example.com/freezeframe/test/faults/app"
	"example.com/freezeframe/test/faults/bucket"
	"example.com/freezeframe/test/faults/check"
	"example.com/freezeframe/test/faults/record"
	"example.com/freezeframe/test/faults/rig"
	"example.com/freezeframe/test/faults/workload"
)

const (
	// lateness is short, so that outages and sleeping clients outlast it within seconds.
	lateness = 8 * time.Second
	// retention outlasts any run, so only the rooms that are made to expire do.
	retention = 12 * time.Hour
	// warmUp lets the rooms fill and the first history be sealed.
	warmUp     = 4 * time.Second
	recordName = "record.jsonl"
	// With largeEdges, some hub nearly always has two to bundle.
	largeEdges = 5
)

// run is one fault run on a local cluster.
type run struct {
	dir      string
	seed     uint64
	schedule []string
	patches  []rig.Patch
	// oldBinary, if set, founds the cluster, and an upgrade comes before the schedule.
	oldBinary string
	// checkouts are those whose client libraries report too.
	checkouts []string
	port      int
	archive   bool
	timed     bool
	// leap adds that fault after the closing audit, and repeats the audit.
	leap bool
	// forensic searches the disks for erased names after the closing audit, and follows each restore with the runbook's other steps.
	forensic bool
	// shapes adds the rooms that take the checker longest.
	shapes bool
	// races adds a second edge, and the load of Workload.AddRaces once any upgrade is over.
	races bool
	// grown founds enough nodes for hubs, and adds the load of Workload.AddSeries.
	grown bool
	// founders is the number of nodes in a drill with no other load, or 0 for three.
	founders int
	// panel builds the cluster so that its keynotes have one.
	panel bool
	// roundTrip, if set, founds three zones so far apart, each with two nodes and an edge.
	roundTrip time.Duration
	// memoryCap is in MiB for each process, or 0.
	memoryCap int
	progress  io.Writer
}

func (r run) execute(ctx context.Context) (*check.Result, error) {
	if r.panel {
		r.patches = append(r.patches, rig.SmallPanel)
	}
	binary, err := rig.Build(ctx, r.dir, append(r.patches, rig.ApplyHook)...)
	if err != nil {
		return nil, err
	}
	return r.executeWith(ctx, binary)
}

func (r run) executeWith(ctx context.Context, binary string) (*check.Result, error) {
	path := filepath.Join(r.dir, recordName)
	events, err := record.Create(path, r.seed, lateness, retention, rig.KeepLocal)
	if err != nil {
		return nil, err
	}
	measuring, stop := context.WithCancel(ctx)
	measured := make(chan waits)
	go func() { measured <- measureWaits(measuring) }()
	err = r.suffer(ctx, binary, events)
	stop()
	fmt.Fprint(r.progress, (<-measured).warning())
	if err := errors.Join(err, events.Close(), ctx.Err()); err != nil {
		return nil, err
	}
	options := check.Options{Binary: binary, OldBinary: r.oldBinary, Dir: r.dir, Timed: r.timed}
	if r.panel {
		options.PanelFrom = rig.SmallPanelFrom
	}
	result, err := check.File(path, options)
	if err == nil && r.panel && result.Counts[check.OfPanel] == 0 {
		err = errors.New("no verdict rested on a panel")
	}
	return result, err
}

func (r run) suffer(ctx context.Context, binary string, events *record.Writer) (err error) {
	var apps []app.Program
	for _, checkout := range r.checkouts {
		built, err := app.Build(ctx, r.dir, checkout)
		if err != nil {
			return err
		}
		apps = append(apps, built...)
	}
	config := rig.Config{
		Binary: binary, OldBinary: r.oldBinary, Port: r.port, Dir: r.dir, Edges: 1, MemoryCapMiB: r.memoryCap, Env: []string{"GOMAXPROCS=4"},
		// Rooms of a few people then have several lanes, and reports pass from the log into history all the time.
		NodeFlags: []string{fmt.Sprint("--lane-size=", workload.NarrowLane), fmt.Sprint("--shards=", rig.FoundingShards), "--seal-every=3s", "--dead-after=" + rig.DeadAfter.String(), "--lateness=" + lateness.String(), "--retention=" + retention.String()},
		OnCrash: func(p *rig.Process, why string) {
			events.Add(&record.Event{Kind: record.Crash, End: record.Now(), Node: p.URL, Error: why})
		},
	}
	receiver := &workload.Receiver{Record: events}
	hooks := httptest.NewServer(receiver)
	defer hooks.Close()
	config.Webhook = hooks.URL
	archive := new(bucket.Server)
	if r.archive {
		server := httptest.NewServer(archive)
		defer server.Close()
		defer func() { fmt.Fprintf(r.progress, "%9d reads of a part of the archive\n", archive.RangeReads.Load()) }()
		config.Env = append(config.Env, bucket.Environment(server.URL)...)
		config.NewFlags = []string{"--archive=" + bucket.Location, "--keep-local=" + rig.KeepLocal.String()}
	}
	if r.oldBinary != "" {
		var failed error
		config.FirstRelease, err = rig.IsFirstRelease(ctx, r.oldBinary)
		config.Rolls, failed = rig.Rolls(ctx, r.oldBinary)
		if err := errors.Join(err, failed); err != nil {
			return err
		}
	}
	if config.FirstRelease {
		config.EdgeFlags = []string{fmt.Sprint("--lane-size=", workload.WideLane)}
	}
	if r.races {
		config.Edges++
	}
	if r.grown {
		config.Founders, config.Edges = rig.HubsFrom, largeEdges
	}
	if r.roundTrip > 0 {
		config.Founders, config.Edges, config.RoundTrip = 6, 3, r.roundTrip
	}
	cluster, err := rig.Start(ctx, config)
	if err != nil {
		return err
	}
	secret, err := cluster.WebhookSecret(ctx)
	err = errors.Join(err, receiver.Trust(secret))
	if err != nil {
		return errors.Join(err, cluster.Stop())
	}
	var upgrading, dropsRemarks atomic.Bool
	if r.oldBinary != "" {
		if err := cluster.TrustOldWebhook(ctx, receiver.Trust); err != nil {
			return errors.Join(err, cluster.Stop())
		}
		// The calm lets the old release give final verdicts, and seal history.
		r.schedule = slices.Concat([]string{rig.Calm, rig.Upgrade}, r.schedule)
		upgrading.Store(config.FirstRelease)
		dropsRemarks.Store(!config.Rolls)
	}
	load := workload.Start(ctx, workload.Config{
		URLs: cluster.URLs, Edges: cluster.EdgeURLs, Keynotes: true, Shapes: r.shapes, WideURL: cluster.EdgeURL(), Seed: r.seed, Lateness: lateness, Retention: retention, Record: events, Upgrading: &upgrading,
		DropsRemarks: &dropsRemarks, Receiver: receiver, Archived: r.archive, Far: r.roundTrip > 0, Apps: apps,
		BackendKey: cluster.Keys["backend"], AgentKey: cluster.Keys["agent"], OperatorKey: cluster.Keys["operator"],
	})
	if r.grown {
		load.AddSeries()
	}
	time.Sleep(warmUp)
	nemesis := &rig.Nemesis{
		Rig: cluster, Seed: r.seed, Lateness: lateness, Record: events, CutOffClients: &load.CutOff, StrandClients: &load.Stranded, OpenSurge: load.OpenSurge, Bucket: archive,
		ExportKeynote: load.ExportKeynote, TrustWebhook: receiver.Trust, Reconnect: load.Reconnect, NextRelay: load.NextRelay, Settle: load.Settle,
	}
	for i, name := range r.schedule {
		if r.races && i == slices.Index(r.schedule, rig.Upgrade)+1 {
			load.AddRaces(cluster.EdgeURL())
		}
		began := time.Now()
		victim, err := nemesis.Inflict(ctx, name)
		fmt.Fprintf(r.progress, "%s %3d/%d %-16s %-7s %.1f s\n", began.UTC().Format(time.TimeOnly), i+1, len(r.schedule), name, victim, time.Since(began).Seconds())
		if err != nil || ctx.Err() != nil {
			break
		}
		if name == rig.Upgrade {
			upgrading.Store(false)
			dropsRemarks.Store(false)
		}
	}
	drained := load.Finish(ctx)
	if drained && r.forensic {
		nemesis.SearchDisks(ctx, load.ErasedNames(), workload.NamesBegin)
	}
	if drained && r.leap {
		if _, err := nemesis.Inflict(ctx, rig.Leap); err == nil {
			load.AuditAgain(ctx)
		}
	}
	err = cluster.Stop()
	config.OldBinary, config.Webhook = "", ""
	for i, backup := range nemesis.Backups {
		err = errors.Join(err, r.restore(ctx, config, backup, load, archive, backup.Thin && i+2 >= len(nemesis.Backups)))
	}
	return err
}

// restore founds a new cluster from a backup, and has the workload look at all that it holds.
// A forensic run then restores it once more with the audit logs, and looks for what was erased since.
// Only the last thin one is handed the archive, as the others need it as the old cluster left it.
func (r run) restore(ctx context.Context, config rig.Config, backup *record.Event, load *workload.Workload, archive *bucket.Server, last bool) error {
	inherited := archive.Objects()
	start := func(suffix string, flags ...string) (*rig.Rig, error) {
		config.Dir, config.InitFlags = strings.TrimSuffix(backup.Text, ".zip")+suffix, append(flags, "--restore", backup.Text)
		if err := os.Mkdir(config.Dir, 0o700); err != nil {
			return nil, err
		}
		return rig.Start(ctx, config)
	}
	cluster, err := start("", "--no-erasures")
	if err != nil {
		return fmt.Errorf("restore %s: %w", backup.Text, err)
	}
	load.AuditRestored(ctx, backup, cluster.URLs, cluster.Keys["agent"])
	if err := cluster.Stop(); err != nil || !r.forensic {
		return err
	}
	logs, err := filepath.Glob(filepath.Join(r.dir, "*.audit"))
	if err != nil {
		return err
	}
	cluster, err = start("-erased", "--erasures", strings.Join(logs, ","))
	if err != nil {
		return fmt.Errorf("restore %s with the audit logs: %w", backup.Text, err)
	}
	load.AuditErasedAgain(ctx, backup, cluster.URLs, cluster.Keys["agent"])
	if r.archive {
		cluster.Inherit(ctx, load.Record, archive, inherited, last)
		load.AuditErasedAgain(ctx, backup, cluster.URLs, cluster.Keys["agent"]) // a hand-over must spare the other rooms
	}
	return cluster.Stop()
}
