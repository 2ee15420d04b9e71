package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.com/freezeframe/internal/server/auth"
	"example.com/freezeframe/internal/tools/launch"
	"example.com/freezeframe/internal/tools/load"
	"example.com/freezeframe/internal/tools/load/plan"
	"example.com/freezeframe/internal/tools/load/tally"
	"example.com/freezeframe/internal/tools/sim/mix"
)

func init() { commands = append(commands, newBenchCommand) }

// The customer's largest room.
const largestKeynote = 60_000

// stormDefaults are the flags of the main job, for a storm that is not given others.
var stormDefaults = map[string]string{
	"participants": "60000", "tickets": "6000", "backfill": "10m", "ramp": "1m", "warmup": "20s", "duration": "4m", "slice": "10s",
}

type benchFlags struct {
	plan               plan.Plan
	local              load.Local
	part, cluster, out string
	keys, keepWrong    string
	profiles, baseline string
	start              int64
	hedge              bool
	checkTime          time.Duration
}

func newBenchCommand() *cobra.Command {
	var b benchFlags
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Drive the standard mix at a cluster, check its answers, and print its speed and cost",
		Long: `Drive the standard mix, the wide mix, a mix of calls or a real storm at a cluster, with a real connection for each participant, and ask tickets meanwhile.

It starts a cluster of its own, unless --cluster, --node-url or --edge-url names one. It fails if
a report is lost or never acknowledged, or a verdict differs from diagnose, but never for being slow.`,
		Example: `  freezeframe bench --participants 100000 --keynote 60000 --backfill 5m --fault kill
  freezeframe bench --storm --node-cores 8 --tickets 0 --out calm.json
  freezeframe bench --storm --node-cores 8 --baseline calm.json
  freezeframe bench --participants 1500000 --part 0/12 --start 1799093520 --ramp 2m --duration 5m \
      --node-url ... --edge-url ... --keys keys.json --ca ca.pem --out part0.json`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return b.run(cmd) },
	}
	b.addLoadFlags(cmd.Flags())
	b.addClusterFlags(cmd.Flags())
	cmd.Flags().SortFlags = false
	cmd.PersistentFlags().StringVar(&b.out, "out", "", "also write the result as JSON to this `file`")
	cmd.PersistentFlags().StringVar(&b.baseline, "baseline", "", "count a storm's CPU a ticket over the result in this `file`, of the same storm with --tickets 0")
	cmd.AddCommand(&cobra.Command{
		Use:   "merge RESULT...",
		Short: "Add up the results of a run's parts",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			result, err := tally.ReadFiles(paths)
			return b.finish(cmd, result, err)
		},
	}, &cobra.Command{
		Use:    "worker",
		Hidden: true,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return load.Work(cmd.Context(), cmd.InOrStdin(), cmd.OutOrStdout())
		},
	})
	return cmd
}

func (b *benchFlags) addLoadFlags(flags *pflag.FlagSet) {
	l := &b.plan.Load
	flags.IntVar(&l.Participants, "participants", 10_000, "participants connected at a time, each with a report a second")
	flags.IntVar(&l.Keynote, "keynote", 0, "how many of them are in the keynote (default: half, up to 60000)")
	// Loads the nodes as galleries and failing relays do; it has no gain to measure. Off, so that runs compare with the standard mix's.
	// Turn it on to size a cluster for such rooms. See journal/other-rooms.md.
	flags.BoolVar(&l.Wide, "wide", false, "use the wide mix: shared relays that fail, galleries, reused room ids, more tickets on small rooms")
	// Shows what each room costs, which rooms of 50 hide; it has no gain to measure. Off, so that runs compare with the standard mix's.
	// Turn it on to size a cluster for calls. See journal/what-a-room-costs.md.
	flags.BoolVar(&l.Calls, "calls", false, "use the mix of calls: two or three to a room, and no keynote unless --keynote is given")
	// Measures the main job; it has no gain of its own. Off, so that runs compare with the standard mix's, and as it takes six minutes.
	// Turn it on to judge a change to tickets. See journal/real-storm.md.
	flags.BoolVar(&l.Storm, "storm", false, "play a real storm: by default for 4m, on a keynote of 60000 with 10m of past, and 6000 tickets in the busiest minute")
	// Looks for traffic that a storm's servers handle badly; it has no gain of its own. Off, as the main job's shares are the likelier ones.
	// Set it after a change to what tickets cost. See journal/real-storm.md.
	flags.StringVar((*string)(&l.Twist), "twist", "", fmt.Sprintf("with --storm: give three viewers or callers in ten one of %s", mix.Twists))
	flags.BoolVar(&b.hedge, "hedge", true, "callers try another node when one is slow or refuses; in a storm only if this or --fault is given")
	flags.IntVar(&l.Relays, "relays", 0, "with --wide: how many relays the rooms share (default: one for 5000 participants, from 6 to 300)")
	flags.IntVar(&l.TicketsPerMinute, "tickets", 5000, "tickets a minute")
	flags.IntVar(&l.TimelinesPerMinute, "timelines", 60, "timelines of the keynote a minute")
	flags.Uint64Var(&l.Seed, "seed", 1, "picks the rooms, people and faults")
	flags.DurationVar(&l.Ramp, "ramp", 10*time.Second, "the time over which the rooms open")
	flags.DurationVar(&l.Warmup, "warmup", 35*time.Second, "the time between the ramp and the measuring")
	flags.DurationVar(&l.Duration, "duration", 30*time.Second, "the measured time")
	flags.DurationVar(&l.Slice, "slice", 5*time.Second, "the time that one row of the table covers")
	flags.DurationVar(&l.Drain, "drain", 30*time.Second, "the longest wait for the last acks")
	flags.DurationVar(&l.Backfill, "backfill", 0, "give the keynote this much past, which is sent during the ramp")
	flags.DurationVar(&l.JoinBurst, "join-burst", 0, "open the keynote in the measured time, and have all join within this long")
	// Keeps a long ramp's registrations within their grace, so that the keynote's verdicts turn final and not revised. Off, so that runs
	// compare with earlier ones. Turn it on with a ramp of over 10 s. See journal/checking-a-million.md.
	flags.BoolVar(&l.JoinInRamp, "join-in-ramp", false, "have the keynote's viewers join over the ramp, and not all in its first second")
	flags.IntVar(&l.Reconnect, "reconnect", 0, "cut this `percentage` of the connections at once, a third of the way through")
	// Measures clients that ignore the pace, and gains nothing. Off, as the shipped clients follow it.
	// Set it to 1 to size a cluster that runs with --pace 1. See journal/waking.md.
	flags.IntVar(&l.PerMessage, "per-message", 0, "reports in every message (default: as the shipped clients, which follow the server's pace and send trouble at once)")
	// At 1, packing is off. It lets few machines offer a large load; that gain was not measured. Off, as it hides much of the edges' cost.
	// Raise it to measure the nodes alone. See journal/runs-of-1.0.0.md.
	flags.IntVar(&l.Pack, "pack", 1, "sessions on one connection, to find the limits behind the edge")
	// Measures the clients' fallback, and gains nothing: a report costs the servers 80 to 85 µs. Off, as clients prefer the WebSocket.
	// Turn it on to size a cluster behind a proxy that passes none. See journal/json-posts.md.
	flags.BoolVar(&l.JSON, "json-reports", false, "post reports as JSON over HTTP")
	flags.StringVar(&b.keepWrong, "keep-wrong", "", "keep each wrongly answered ticket in this `directory`, for diagnose to replay")
	flags.StringVar(&b.profiles, "profiles", "", "write the nodes' CPU profiles of the measured time to this `directory`")
	flags.IntVar(&l.CheckReports, "check-reports", 200_000_000, "the most reports of one room to judge again offline; 0 judges none")
	flags.DurationVar(&b.checkTime, "check-time", 15*time.Minute, "the longest that the checks take; any that are left then fail the run")
}

func (b *benchFlags) addClusterFlags(flags *pflag.FlagSet) {
	own, target := &b.local, &b.plan.Target
	flags.IntVar(&own.Nodes, "nodes", 3, "own cluster: nodes")
	flags.IntVar(&own.Edges, "edges", -1, "own cluster: edges; with -1, one for each 17000 connections")
	flags.StringVar(&own.Binary, "servers", "", "own cluster: run this other build's executable `file` as its nodes and edges")
	flags.IntVar(&own.NodeCores, "node-cores", 0, "own cluster: hold the nodes to this many cores in all, and the load and the edges to the others (needs taskset)")
	flags.BoolVar(&own.TLS, "tls", true, "own cluster: use TLS")
	flags.StringVar(&own.Dir, "data", "", "own cluster: keep its data and logs in this `directory`")
	flags.IntVar(&own.Port, "port", 0, "own cluster: the first of its 1000 ports (default: free ones)")
	flags.StringArrayVar(&own.NodeFlags, "node-flag", nil, "own cluster: a `flag` for each node, such as --node-flag=--lane-size=1000")
	flags.StringArrayVar(&own.EdgeFlags, "edge-flag", nil, "own cluster: a `flag` for each edge")
	flags.StringArrayVar(&own.Env, "server-env", nil, "own cluster: a `NAME=value` for each node and edge")
	flags.StringVar((*string)(&own.Fault), "fault", string(load.NoFault), fmt.Sprintf("own cluster: a fault a third of the way through, one of %s", load.Faults))
	flags.DurationVar(&own.FaultFor, "fault-for", 10*time.Second, "own cluster: how long the fault lasts")
	// Times an operator's work on real data; it has no gain to measure. Off, as it lengthens the run and wipes a node.
	// Turn it on after a change to storage or recovery. See journal/runs-of-1.0.0.md.
	flags.BoolVar(&own.Chores, "chores", false, "own cluster: afterwards time a restart, a rebuild, an export and registration")

	flags.StringVar(&b.cluster, "cluster", "", "use the running cluster that up started in this `directory`")
	flags.Var((*items)(&target.Nodes), "node-url", "use the cluster with these nodes: all their `URLs`")
	flags.Var((*items)(&target.Edges), "edge-url", "and all its edges' `URLs`")
	flags.Var((*items)(&target.Nearby), "report-url", "send this part's reports only to these `URLs`, such as the edges on its own machine")
	flags.StringVar(&b.keys, "keys", "", "its keys `file`")
	flags.StringVar(&target.CAFile, "ca", "", "a PEM `file` of certificates to trust, in place of the system's")
	byURL := []string{"node-url", "edge-url", "report-url"}
	setRivals(flags, []string{"cluster"}, byURL)
	setRivals(flags, []string{"data", "nodes", "edges", "port", "servers"}, append(byURL, "cluster"))
	// Gives a baseline: a server that only acknowledges took 25 to 27 µs a report, against 18 to 24 for 1.0.0.
	// Off, as it checks no verdict. Turn it on only against such a server. See journal/runs-of-1.0.0.md.
	flags.BoolVar(&b.plan.AckOnly, "ack-only", false, "the --edge-url servers only acknowledge: register and ask nothing")
	flags.StringVar(&b.part, "part", "0/1", "this machine's share of the load, as `i/n` with i from 0")
	flags.Int64Var(&b.start, "start", 0, "when the ramp begins, in Unix `seconds`; the same for all parts (default: now)")
}

func (b *benchFlags) run(cmd *cobra.Command) error {
	p := &b.plan
	if err := b.fillInDefaults(cmd.Flags()); err != nil {
		return err
	}
	own := b.cluster == "" && len(p.Target.ReportURLs()) == 0
	if err := b.validate(own); err != nil {
		return usageError{err}
	}
	// A baseline that will not do must not cost a whole run.
	if _, err := b.readBaseline(&p.Load); err != nil {
		return err
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	options := load.Options{Worker: []string{self, "bench", "worker"}, Progress: cmd.ErrOrStderr(), KeepWrong: b.keepWrong, Profiles: b.profiles, CheckTime: b.checkTime}
	options.OneTry = !b.hedge
	if own {
		result, err := load.RunLocal(cmd.Context(), p.Load, b.local, options)
		return b.finish(cmd, result, err)
	}
	if err := b.findTarget(); err != nil {
		return err
	}
	options.Unchecked = func(result *tally.Result) {
		if err := b.show(cmd.ErrOrStderr(), result); err != nil {
			cmd.PrintErrln(err)
		}
	}
	p.Start = cmp.Or(b.start*1000, load.StartSoon())
	result, err := load.Run(cmd.Context(), p, options)
	return b.finish(cmd, result, err)
}

// fillInDefaults sets those that depend on other flags.
func (b *benchFlags) fillInDefaults(flags *pflag.FlagSet) (err error) {
	p := &b.plan
	for name, value := range stormDefaults {
		if p.Storm && !flags.Changed(name) {
			err = errors.Join(err, flags.Set(name, value))
		}
	}
	if p.Storm && !flags.Changed("hedge") {
		b.hedge = b.local.Fault != load.NoFault
	}
	switch {
	case flags.Changed("keynote"):
	case p.Storm:
		p.Keynote = min(p.Participants, largestKeynote)
	case !p.Calls:
		p.Keynote = min(p.Participants/4*2, largestKeynote)
	}
	return err
}

func (b *benchFlags) readBaseline(of *plan.Load) (*tally.Result, error) {
	if b.baseline == "" {
		return nil, nil
	}
	return tally.ReadBaseline(b.baseline, of)
}

func (b *benchFlags) validate(own bool) error {
	p := &b.plan
	if _, err := fmt.Sscanf(b.part, "%d/%d", &p.Part, &p.Parts); err != nil || p.Part < 0 || p.Part >= p.Parts {
		return errors.New("--part must be i/n, with i from 0 to n-1")
	}
	for _, address := range slices.Concat(p.Target.Nodes, p.Target.Edges, p.Target.Nearby) {
		if u, err := url.Parse(address); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
			return fmt.Errorf("%q is not an http or https URL", address)
		}
	}
	switch {
	case !slices.Contains(load.Faults, b.local.Fault):
		return fmt.Errorf("--fault must be one of %s", load.Faults)
	case b.local.Fault == load.KillEdge && b.local.Edges == 0:
		return errors.New("there is no edge to kill")
	case own && (p.Parts > 1 || p.AckOnly || b.start != 0):
		return errors.New("--part, --start and --ack-only need the URLs of running servers")
	case b.checkTime <= 0:
		return errors.New("--check-time must be positive")
	case b.local.NodeCores < 0:
		return errors.New("--node-cores cannot be negative")
	case !own && (b.local.Fault != load.NoFault || b.local.Chores || b.local.Binary != "" || b.local.NodeCores > 0):
		return errors.New("--fault, --chores, --servers and --node-cores need a cluster of the benchmark's own")
	case !own && b.cluster == "" && !p.AckOnly && (len(p.Target.Nodes) == 0 || b.keys == ""):
		return errors.New("a running cluster needs --node-url and --keys, or --cluster")
	case p.Parts > 1 && b.start == 0:
		return errors.New("--part needs a --start, the same for all parts")
	}
	return p.Validate()
}

func (b *benchFlags) findTarget() error {
	t := &b.plan.Target
	if b.cluster != "" {
		manifest, err := launch.ReadManifest(b.cluster)
		if err != nil {
			return err
		}
		*t = load.TargetOf(manifest)
	}
	if b.keys != "" {
		keys, err := auth.ReadFile(b.keys)
		if err != nil {
			return err
		}
		t.BackendKey, t.AgentKey, t.OperatorKey = keys.CommonSecret(auth.Backend), keys.CommonSecret(auth.Agent), keys.CommonSecret(auth.Operator)
	}
	return nil
}

// finish shows whatever result there is, and fails if the run did or the cluster got something wrong.
func (b *benchFlags) finish(cmd *cobra.Command, result *tally.Result, err error) error {
	if result == nil {
		return err
	}
	return errors.Join(err, b.show(cmd.OutOrStdout(), result), result.Err())
}

// show saves and prints a result.
func (b *benchFlags) show(w io.Writer, result *tally.Result) (err error) {
	if b.out != "" {
		err = result.WriteFile(b.out)
	}
	baseline, unread := b.readBaseline(&result.Load)
	return errors.Join(err, unread, result.Print(w, baseline))
}
