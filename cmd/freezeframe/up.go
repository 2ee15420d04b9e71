package main

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/internal/tools/launch"
)

func init() { commands = append(commands, newUpCommand) }

func newUpCommand() *cobra.Command {
	config := launch.Config{Announce: true}
	var shared serving
	var storage node.Config
	var from restoreFlags
	tuning, storing := shared.tuningFlags(), storageFlags(&storage)
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run a cluster on this machine",
		Long: `Run a cluster on this machine, each node a process on loopback, until Ctrl-C.

Node i serves HTTP on PORT+i and keeps its state in DIR/node<i>. No port beyond PORT+999 is used.
DIR/cluster.json has the random keys, and each node's URL, pid and command. A node that dies is
not restarted: run its command. Running up again on the same DIR brings back its keys and data,
and the nodes keep the peer ports of the first run, whatever --port is now.
If all their directories are empty, up founds a cluster, as init does.`,
		Example: "  freezeframe up --nodes 3 --data ./data --port 7400",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, badLog := shared.logHandler(cmd.ErrOrStderr())
			if err := cmp.Or(config.Validate(), shared.gateway.ValidateTuning(), validateStorage(&storage), badLog); err != nil {
				return usageError{err}
			}
			restore, err := from.read()
			if err != nil {
				return err
			}
			config.Restore, config.EdgeFlags = restore, changedFlags(tuning)
			config.NodeFlags = append(changedFlags(storing), config.EdgeFlags...)
			config.EdgeFlags = append(config.EdgeFlags, "--serve-trial") // they are this cluster's own, whatever it is
			forgetDefaults(cmd.Flags(), &storage)
			config.OnExit = func(name string, err error) {
				cmd.PrintErrf("%s ended (%v). Its command in cluster.json starts it again.\n", name, cmp.Or[any](err, "shut down"))
			}
			return up(cmd, config, placement.Settings{Lateness: storage.Lateness, Retention: storage.Retention, LaneSize: storage.LaneSize})
		},
	}
	f := cmd.Flags()
	f.IntVar(&config.Nodes, "nodes", 3, "the number of nodes")
	// Edges hold connections for the nodes; their gain on one machine was not measured. Off, as nodes serve every route too.
	// Add some to try a deployment's shape, or for more connections than the nodes may hold. See journal/edge-event-loop.md.
	f.IntVar(&config.Edges, "edges", 0, "the number of edges, which serve from PORT+600")
	f.StringVar(&config.Dir, "data", "freezeframe-data", "the `DIR` for keys, logs and data")
	f.IntVar(&config.Port, "port", 7400, "the first `PORT`, or 0 for any free ones")
	// Serves as a deployment does; no gain was measured. Off, as every client must be told to trust the certificate.
	// Turn it on to try clients over TLS. The journal has no entry.
	f.BoolVar(&config.TLS, "tls", false, "serve HTTPS, with a self-signed certificate that cluster.json names")
	from.add(f)
	f.AddFlagSet(storing)
	f.AddFlagSet(tuning)
	return cmd
}

// changedFlags spells out the flags that were set, also by the environment: a node's command must work without it.
func changedFlags(flags *pflag.FlagSet) (args []string) {
	flags.VisitAll(func(f *pflag.Flag) {
		if f.Changed {
			args = append(args, "--"+f.Name+"="+f.Value.String())
		}
	})
	return args
}

func up(cmd *cobra.Command, config launch.Config, settings placement.Settings) error {
	cluster, err := launch.Spawn(config)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	ctx, out := cmd.Context(), cmd.OutOrStdout()
	if err := cluster.WaitReady(ctx); ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	client, err := cluster.Client()
	if err != nil {
		return err
	}
	defer client.Close()
	// The cluster serves whether or not this works.
	if err := applySettings(cmd, client, settings); err != nil && ctx.Err() == nil {
		cmd.PrintErrln(err)
	}
	for i, p := range cluster.Nodes {
		fmt.Fprintf(out, "node%d  %s\n", i, p.URL)
	}
	for i, p := range cluster.Edges {
		fmt.Fprintf(out, "edge%d  %s\n", i, p.URL)
	}
	fmt.Fprintf(out, "Ready. The keys are in %s. Ctrl-C stops the cluster.\n", filepath.Join(cluster.Dir, "cluster.json"))
	<-ctx.Done()
	return nil
}
