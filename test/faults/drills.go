package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/internal/tools/launch"
	"example.com/freezeframe/test/faults/check"
	"example.com/freezeframe/test/faults/record"
	"example.com/freezeframe/test/faults/rig"
	"example.com/freezeframe/test/faults/workload"
)

// drills are the runs that need a cluster or a load of their own.
var drills = map[string]func(r run, ctx context.Context, binary string) (*check.Result, error){
	"reuse": run.reuse, "lopsided": run.lopsided, "up": run.up, "large": run.large, "large-brief": run.large,
	"regions": run.regions, "churn": run.churn, "links": run.links, "slow": run.slow, "rollback": run.rollback,
}

func newDrillsCommand() *cobra.Command {
	var seed uint64
	names := slices.Sorted(maps.Keys(drills))
	cmd := &cobra.Command{
		Use: "drills [NAME...]", Short: "Make the runs that need a cluster or a load of their own", ValidArgs: names, Args: cobra.OnlyValidArgs,
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) > 0 {
				names = args
			}
			return inDir(cmd, func(dir string) (err error) {
				for _, name := range names {
					fmt.Println(name)
					r := run{dir: filepath.Join(dir, name), seed: seed, port: portOf(cmd), memoryCap: memoryCapOf(cmd), progress: os.Stdout}
					err = errors.Join(err, os.Mkdir(r.dir, 0o700), judge(r.drill(cmd.Context(), name)))
				}
				return err
			})
		},
	}
	cmd.Flags().Uint64Var(&seed, "seed", 1, "fixes the faults' victims and lengths, and the clients' habits")
	return cmd
}

func (r run) drill(ctx context.Context, name string) (*check.Result, error) {
	if name == "large-brief" {
		r.patches = append(r.patches, rig.BriefAssignments)
	}
	binary, err := rig.Build(ctx, r.dir, r.patches...)
	if err != nil {
		return nil, err
	}
	return drills[name](r, ctx, binary)
}

// recorded starts a workload, finishes it once meanwhile returns, and checks its record.
func recorded(ctx context.Context, binary, dir string, config workload.Config,
	start func(context.Context, workload.Config) *workload.Workload, meanwhile func(*workload.Workload) error,
) (_ *check.Result, err error) {
	path := filepath.Join(dir, recordName)
	config.Record, err = record.Create(path, config.Seed, config.Lateness, config.Retention, 0)
	if err != nil {
		return nil, err
	}
	load := start(ctx, config)
	err = meanwhile(load)
	load.Finish(ctx)
	if err := errors.Join(err, config.Record.Close()); err != nil {
		return nil, err
	}
	return check.File(path, check.Options{Binary: binary, Dir: dir})
}

// onRig plays a script on a new cluster with no other load.
func (r run) onRig(ctx context.Context, binary string, lateness, retention time.Duration, script func(*rig.Rig, *workload.Workload) error, flags ...string) (_ *check.Result, err error) {
	var crashes sync.Map
	cluster, err := rig.Start(ctx, rig.Config{
		Binary: binary, Port: r.port, Dir: r.dir, Founders: r.founders, Edges: 1, MemoryCapMiB: r.memoryCap, Env: []string{"GOMAXPROCS=4"},
		NodeFlags: append(flags, fmt.Sprint("--shards=", rig.FoundingShards), "--seal-every=3s", "--lateness="+lateness.String(), "--retention="+retention.String()),
		OnCrash:   func(_ *rig.Process, why string) { crashes.Store(why, nil) },
	})
	if err != nil {
		return nil, err
	}
	defer func() {
		err = errors.Join(err, cluster.Stop())
		for why := range crashes.Range {
			err = errors.Join(err, fmt.Errorf("%s", why))
		}
	}()
	return recorded(ctx, binary, r.dir, workload.Config{
		URLs: cluster.URLs, Edges: cluster.EdgeURLs, Seed: r.seed, Lateness: lateness, Retention: retention,
		BackendKey: cluster.Keys["backend"], AgentKey: cluster.Keys["agent"], OperatorKey: cluster.Keys["operator"],
	}, workload.Idle, func(load *workload.Workload) error { return script(cluster, load) })
}

// reuse has a room's first meeting expire while a second uses its id, and nodes fail.
func (r run) reuse(ctx context.Context, binary string) (*check.Result, error) {
	const retention, faultEvery = 200 * time.Second, 25 * time.Second
	return r.onRig(ctx, binary, lateness, retention, func(cluster *rig.Rig, load *workload.Workload) error {
		var playing sync.WaitGroup
		playing.Go(load.Reuse)
		defer playing.Wait()
		nemesis := &rig.Nemesis{Rig: cluster, Seed: r.seed, Lateness: lateness, Record: load.Record, CutOffClients: &load.CutOff}
		for _, name := range []string{"kill", "power-all", "wipe", "roll-back"} {
			if _, err := nemesis.Inflict(ctx, name); err != nil || !sleep.For(ctx, faultEvery) {
				break
			}
		}
		return nil
	})
}

// rollback has a vouch take one shard of five nodes back in time, and then another, with rooms of several lanes on both sides of each.
func (r run) rollback(ctx context.Context, binary string) (*check.Result, error) {
	r.founders = 5
	return r.onRig(ctx, binary, lateness, retention, func(cluster *rig.Rig, load *workload.Workload) error {
		nemesis := &rig.Nemesis{Rig: cluster}
		for _, shard := range rand.New(rand.NewPCG(r.seed, 0)).Perm(rig.FoundingShards)[:2] {
			if err := load.StraddleRollback(nemesis.Rollback(ctx, shard)); err != nil {
				return err
			}
		}
		return nil
	}, fmt.Sprint("--lane-size=", workload.NarrowLane))
}

// lopsided puts all the load on the two shards that one node leads, which gives it 150% of the mean. With one of them it has 113%.
func (r run) lopsided(ctx context.Context, binary string) (*check.Result, error) {
	const playFor, noticeWithin = 2 * time.Minute, 25 * time.Second
	return r.onRig(ctx, binary, lateness, retention, func(cluster *rig.Rig, load *workload.Workload) error {
		defer cluster.WatchElections(load.Record)()
		if err := cluster.AwaitLeaders(ctx); err != nil {
			return err
		}
		rng, rooms := rand.New(rand.NewPCG(r.seed, 0)), map[string]map[int]func(time.Duration){}
		var hot map[int]func(time.Duration)
		for len(hot) < 2 {
			var play func(time.Duration)
			shard, leader, err := cluster.Busiest(ctx, func() { play = load.OpenSteady(rng) })
			if err != nil {
				return err
			}
			if rooms[leader] == nil {
				rooms[leader] = map[int]func(time.Duration){}
			}
			hot = rooms[leader]
			hot[shard] = play
		}
		var playing sync.WaitGroup
		for _, play := range hot {
			playing.Go(func() { play(playFor) })
		}
		load.Record.Look(record.Balanced, "a load that is meant to be lopsided", cluster.AwaitLoad(ctx, noticeWithin, 140, 160))
		load.Record.Look(record.Balanced, "the load after a while", cluster.AwaitLoad(ctx, playFor-2*noticeWithin, 100, 115))
		playing.Wait()
		load.Record.Look(record.Balanced, "the load at its end", cluster.AwaitLoad(ctx, 0, 100, 115))
		return nil
	})
}

// large fails the hubs, nodes and edges of a cluster of six, under the usual load and that of ids with hundreds of lanes.
func (r run) large(ctx context.Context, binary string) (*check.Result, error) {
	r.grown, r.races, r.forensic = true, true, true
	r.schedule = []string{
		rig.Calm, rig.KillHub, rig.StrandHub, "isolate", rig.PauseHub, rig.Calm, rig.CutFromHub, "kill-edge", "wipe", rig.StrandHub,
		rig.Calm, "cut-edge", "clock", "power-all", "overlap", rig.Calm, rig.LoseShard, rig.Calm,
	}
	return r.executeWith(ctx, binary)
}

// regions puts the usual load on three zones that are 250 ms apart, and takes whole zones away.
func (r run) regions(ctx context.Context, binary string) (*check.Result, error) {
	r.roundTrip, r.races = 250*time.Millisecond, true
	r.schedule = []string{rig.Calm, rig.LoseZone, "kill", rig.CutZone, rig.Calm, "owner-fails", "wipe", rig.CutZone, "power-all", rig.LoseZone, rig.Calm}
	return r.executeWith(ctx, binary)
}

// links breaks single links under the usual load.
func (r run) links(ctx context.Context, binary string) (*check.Result, error) {
	r.races, r.schedule = true, []string{rig.Calm, rig.BreakEdgesLink, rig.Calm, rig.BreakNodesLink, rig.Calm}
	return r.executeWith(ctx, binary)
}

// slow starves one node under the usual load. The faults that follow meet a cluster that still calls it slow.
func (r run) slow(ctx context.Context, binary string) (*check.Result, error) {
	r.races, r.schedule = true, []string{rig.Calm, rig.SlowNode, "kill", "isolate", rig.SlowNode, rig.Calm}
	return r.executeWith(ctx, binary)
}

// churn has the default allowance, and so the default pace. One new edge after another dies together with a client, and every verdict must turn final in time.
func (r run) churn(ctx context.Context, binary string) (*check.Result, error) {
	const defaultLateness, deaths = 2 * time.Minute, 3
	return r.onRig(ctx, binary, defaultLateness, retention, func(cluster *rig.Rig, load *workload.Workload) error {
		var playing sync.WaitGroup
		defer playing.Wait()
		steady := cluster.EdgeURL()
		playing.Go(func() { load.PlayBesideChurn(steady) })
		for death := range uint64(deaths) {
			edge, err := cluster.AddEdge(ctx)
			if err != nil {
				return err
			}
			await := load.CrashAt(edge.URL, rand.New(rand.NewPCG(r.seed, death)))
			cluster.EndEdge(edge, syscall.SIGKILL)
			playing.Go(func() { await(workload.AnyFinalWithin) })
		}
		return nil
	})
}

// up puts the usual load on a cluster that up has started with TLS. Each node in turn is killed, and started from its command with an emptied directory.
func (r run) up(ctx context.Context, binary string) (_ *check.Result, err error) {
	var started []*exec.Cmd
	start := func(argv ...string) error {
		log, err := os.Create(filepath.Join(r.dir, fmt.Sprint("process", len(started), ".log")))
		if err != nil {
			return err
		}
		defer log.Close()
		cmd := exec.Command(argv[0], argv[1:]...)
		// Its own home keeps ask from finding this cluster.
		cmd.Stdout, cmd.Stderr, cmd.Env = log, log, []string{"HOME=" + r.dir, "GOMAXPROCS=4"}
		err = cmd.Start()
		if err == nil {
			started = append(started, cmd)
		}
		return err
	}
	defer func() {
		for _, cmd := range started {
			err = errors.Join(err, cmd.Process.Signal(syscall.SIGTERM), cmd.Wait())
		}
	}()
	data := filepath.Join(r.dir, "data")
	if err := start(binary, "up", "--nodes=3", "--edges=1", "--tls", "--port=0", "--data", data, "--seal-every=3s",
		"--lateness="+lateness.String(), fmt.Sprint("--lane-size=", workload.NarrowLane)); err != nil {
		return nil, err
	}
	var m *launch.Manifest
	whole := func() error {
		return rig.Eventually(ctx, func() (err error) {
			m, err = launch.ReadManifest(data)
			if err != nil {
				return err
			}
			if out, err := exec.CommandContext(ctx, binary, "status", "--data", data).CombinedOutput(); err != nil {
				return fmt.Errorf("status: %w: %s", err, out)
			}
			return nil
		})
	}
	if err := whole(); err != nil {
		return nil, err
	}
	urls := append(m.NodeURLs(), m.Edges[0].URL)
	config := workload.Config{
		URLs: func() []string { return urls }, Edges: func() []string { return urls[len(m.Nodes):] }, Seed: r.seed, Lateness: lateness,
		BackendKey: m.BackendKey, AgentKey: m.AgentKey, OperatorKey: m.OperatorKey,
	}
	config.TLS, err = m.TLS()
	if err != nil {
		return nil, err
	}
	return recorded(ctx, binary, r.dir, config, workload.Start, func(load *workload.Workload) error {
		load.AddRaces(m.Edges[0].URL)
		for _, node := range m.Nodes {
			sleep.For(ctx, 2*lateness)
			e := &record.Event{Kind: record.Fault, Start: record.Now(), Fault: record.Trouble{Name: "wipe", Restarted: []string{node.URL}}}
			if err := syscall.Kill(node.PID, syscall.SIGKILL); err != nil {
				return err
			}
			for syscall.Kill(node.PID, 0) == nil && sleep.For(ctx, 10*time.Millisecond) {
			}
			if err := errors.Join(os.RemoveAll(node.Dir), start(node.Command...), whole()); err != nil {
				return err
			}
			e.End = record.Now()
			load.Record.Add(e)
		}
		sleep.For(ctx, 2*lateness)
		return nil
	})
}
