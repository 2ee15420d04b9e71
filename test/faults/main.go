// Command faults puts a cluster of real processes through faults under load, and checks its promises. See docs/promises.md.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/test/faults/check"
	"example.com/freezeframe/test/faults/limits"
	"example.com/freezeframe/test/faults/overload"
	"example.com/freezeframe/test/faults/rig"
	"example.com/freezeframe/test/faults/workload"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	root := newRunCommand()
	root.AddCommand(newDriveCommand(), newCheckCommand(), newMutantsCommand(), newOverloadCommand(), newDrillsCommand(), newLimitsCommand())
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

const timedUsage = "also require tickets within 2 s while one process or the archive is away, and no refusal in a rolling restart"

func newRunCommand() *cobra.Command {
	r := run{progress: os.Stdout, leap: true, forensic: true, shapes: true}
	var count int
	var names []string
	cmd := &cobra.Command{
		Use: "faults", Short: "Build and start a local cluster, inflict faults under load, and check the record", Args: cobra.NoArgs, SilenceUsage: true,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if !r.archive {
				names = slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, rig.ArchivePrefix) })
			}
			if len(names) == 0 {
				return errors.New("the faults of the archive need --archive")
			}
			r.panel = r.panel && r.oldBinary == "" // which has the real threshold
			r.schedule, err = rig.Schedule(r.seed, count, names)
			if err != nil {
				return err
			}
			return inDir(cmd, func(dir string) error {
				r.dir, r.port, r.memoryCap = dir, portOf(cmd), memoryCapOf(cmd)
				return judge(r.execute(cmd.Context()))
			})
		},
	}
	cmd.PersistentFlags().String("dir", "", "a new `directory` for the record, logs and data (default: a temporary one, kept only on failure)")
	cmd.PersistentFlags().Int("port", rig.DefaultPort, "the first of the 1000 ports on which local clusters may listen")
	cmd.PersistentFlags().Int("memory-cap", 0, "kill a process that holds over so many `MiB`, which fails the run (not in overload, mutants or the drill up)")
	cmd.Flags().StringVar(&r.oldBinary, "upgrade-from", "", "found the cluster with this `binary` of an earlier release, and upgrade it under load before the faults")
	cmd.Flags().StringSliceVar(&r.checkouts, "clients-from", nil, "also report through the Go and browser clients of these `checkouts`, which needs Node")
	// Adds the archive's faults; it has no gain to measure. Off, as a default cluster has no archive.
	// Turn it on after a change to history, and before a release. See journal/fault-harness.md.
	cmd.Flags().BoolVar(&r.archive, "archive", false, fmt.Sprintf("move history to an archive after %s, and add its faults", rig.KeepLocal))
	cmd.Flags().BoolVar(&r.panel, "panel", true, fmt.Sprintf("build the cluster so that rooms of over %d have a panel, unless it is upgraded", rig.SmallPanelFrom))
	cmd.Flags().Uint64Var(&r.seed, "seed", 1, "fixes the faults, their victims and lengths, and the clients' habits")
	cmd.Flags().IntVar(&count, "faults", 0, "how many faults to inflict (default: one round of all)")
	cmd.Flags().StringSliceVar(&names, "only", rig.Names(), "the `faults` to draw from")
	cmd.Flags().BoolVar(&r.races, "races", true, "add racing erasures, odd clients, rooms that straggle in a lobby, and a second edge")
	cmd.Flags().BoolVar(&r.timed, "timed", true, timedUsage)
	return cmd
}

func newDriveCommand() *cobra.Command {
	var config workload.Config
	var urls, edges []string
	var binary, keysFile, caFile string
	var length time.Duration
	cmd := &cobra.Command{
		Use: "drive", Short: "Load a running cluster while you inflict faults on it, then drain and check the record", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			keys, err := rig.ReadKeys(keysFile)
			if err != nil {
				return err
			}
			config.TLS, err = apiclient.Trust(caFile)
			if err != nil {
				return err
			}
			config.URLs = func() []string { return slices.Concat(urls, edges) }
			config.Edges = func() []string { return edges }
			config.BackendKey, config.AgentKey, config.OperatorKey = keys["backend"], keys["agent"], keys["operator"]
			return inDir(cmd, func(dir string) error {
				return judge(recorded(cmd.Context(), binary, dir, config, workload.Start, func(*workload.Workload) error {
					select {
					case <-cmd.Context().Done():
					case <-time.After(length):
					}
					return nil
				}))
			})
		},
	}
	f := cmd.Flags()
	f.StringSliceVar(&urls, "url", nil, "the `URLs` of the nodes")
	f.StringSliceVar(&edges, "edge", nil, "the `URLs` of edges, which get every call but the operator's")
	f.StringVar(&keysFile, "keys", "", "the cluster's keys `file`")
	f.StringVar(&caFile, "ca", "", "a PEM `file` with a private certificate to trust")
	f.StringVar(&binary, "binary", "", "the `path` of the cluster's freezeframe, for diagnose")
	f.DurationVar(&config.Lateness, "lateness", 0, "the cluster's allowance, best about 8s")
	f.DurationVar(&config.Retention, "retention", 0, "the cluster's retention, best under 20h; with it, some rooms expire")
	// Checks rooms of several lanes; it has no gain to measure. Off, as it changes a setting of the cluster that it drives.
	// Turn it on against a cluster that is kept for tests. See journal/fault-harness.md.
	f.BoolVar(&config.Keynotes, "keynotes", false, fmt.Sprintf("add keynotes, which change the cluster's lane size and leave it at %d", workload.NarrowLane))
	f.DurationVar(&length, "for", 2*time.Minute, "how long to keep up the load; all faults must end within 2 minutes after it")
	f.Uint64Var(&config.Seed, "seed", 1, "fixes the clients' habits")
	for _, name := range []string{"url", "keys", "binary", "lateness"} {
		_ = cmd.MarkFlagRequired(name)
	}
	return cmd
}

func newCheckCommand() *cobra.Command {
	var options check.Options
	cmd := &cobra.Command{
		Use: "check RECORD", Short: "Check the record of an earlier run", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			options.Dir = filepath.Dir(args[0])
			if options.OldBinary != "" {
				options.PanelFrom = 0
			}
			if options.Binary == "" {
				options.Binary, _ = filepath.Abs(filepath.Join(options.Dir, "freezeframe"))
			}
			return judge(check.File(args[0], options))
		},
	}
	cmd.Flags().StringVar(&options.Binary, "binary", "", "the `path` of the cluster's freezeframe, for diagnose (default: the one beside the record)")
	cmd.Flags().StringVar(&options.OldBinary, "upgrade-from", "", "the `binary` with which the run began, if it was an upgrade")
	cmd.Flags().IntVar(&options.PanelFrom, "panel-from", rig.SmallPanelFrom, "the `audience` above which that binary uses a panel: 0 after a run that had none")
	cmd.Flags().BoolVar(&options.Timed, "timed", true, timedUsage)
	return cmd
}

func newOverloadCommand() *cobra.Command {
	return &cobra.Command{
		Use: "overload [SCENARIO...]", Short: "Offer a small cluster three times its capacity, and hostile clients", ValidArgs: overload.Scenarios, Args: cobra.OnlyValidArgs,
		RunE: func(cmd *cobra.Command, scenarios []string) error {
			if len(scenarios) == 0 {
				scenarios = overload.Scenarios
			}
			return inDir(cmd, func(dir string) error {
				binary, err := rig.Build(cmd.Context(), dir)
				if err != nil {
					return err
				}
				return overload.Run(cmd.Context(), binary, dir, portOf(cmd), scenarios, os.Stdout)
			})
		},
	}
}

func newLimitsCommand() *cobra.Command {
	return &cobra.Command{
		Use: "limits [NAME...]", Short: "Try each stated limit, and ten times it, under a cap on memory", ValidArgs: limits.Names(), Args: cobra.OnlyValidArgs,
		RunE: func(cmd *cobra.Command, names []string) error {
			if len(names) == 0 {
				names = limits.Names()
			}
			return inDir(cmd, func(dir string) error {
				binary, err := rig.Build(cmd.Context(), dir)
				if err != nil {
					return err
				}
				config := rig.Config{Binary: binary, Dir: dir, Port: portOf(cmd), MemoryCapMiB: cmp.Or(memoryCapOf(cmd), limits.DefaultCapMiB)}
				return limits.Run(cmd.Context(), config, names, os.Stdout)
			})
		},
	}
}

func memoryCapOf(cmd *cobra.Command) int {
	mib, _ := cmd.Flags().GetInt("memory-cap") // every command has the flag
	return mib
}

func portOf(cmd *cobra.Command) int {
	port, _ := cmd.Flags().GetInt("port") // every command has the flag
	return port
}

// inDir runs work in the directory of --dir, or in a temporary one that is kept as evidence if work fails.
func inDir(cmd *cobra.Command, work func(dir string) error) (err error) {
	dir := cmd.Flag("dir").Value.String()
	temporary := dir == ""
	if temporary {
		dir, err = os.MkdirTemp("", "freezeframe-faults-")
	} else {
		dir, err = filepath.Abs(dir)
		if err == nil {
			err = os.Mkdir(dir, 0o700)
		}
	}
	if err != nil {
		return err
	}
	if err := work(dir); err != nil {
		return fmt.Errorf("%w; the evidence is in %s", err, dir)
	}
	if temporary {
		return os.RemoveAll(dir)
	}
	return nil
}

func judge(result *check.Result, err error) error {
	if err != nil {
		return err
	}
	result.Print(os.Stdout)
	if len(result.Broken) > 0 {
		return errors.New("a promise was broken")
	}
	return nil
}
