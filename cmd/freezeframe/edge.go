package main

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"example.com/freezeframe/internal/lib/runtimetune"
	"example.com/freezeframe/internal/server/audit"
	"example.com/freezeframe/internal/server/node"
)

func init() { commands = append(commands, newEdgeCommand) }

// edgeGCPercent saves a quarter of an edge's memory for 3% more CPU, or 18% if all clients post JSON. See journal/edge-records.md.
const edgeGCPercent = 50

func newEdgeCommand() *cobra.Command {
	var shared serving
	var config node.Config
	cmd := &cobra.Command{
		Use:   "edge",
		Short: "Run a process that holds client connections and no data",
		Long: `Run a process that holds client connections and no data. It serves every route but the operator's, by asking the nodes.
Edges can be started and stopped at will.`,
		Example: "  freezeframe edge --keys keys.edge.json --listen :7400 --tls-cert cert.pem --tls-key key.pem --peers a.internal:7700,b.internal:7700",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := cmp.Or(validateLaneSize(&config), validatePeers(config.Peers)); err != nil {
				return usageError{err}
			}
			defer collectOften(edgeGCPercent)()
			shared.gateway.Edge = true
			forgetDefaults(cmd.Flags(), &config)
			return shared.run(cmd, func(ctx context.Context, secrets []string, _ *audit.Log) (*node.Node, error) {
				config.Secrets, config.Now, config.Dial = secrets, wallClock, dialPeer
				member, err := node.Connect(ctx, config)
				go runtimetune.Economize(ctx) // only now, as the gateway is about to size its queues by the number of threads
				return member, err
			})
		},
	}
	f := cmd.Flags()
	f.Var((*items)(&config.Peers), "peers", "the peer `addresses` of some nodes (required)")
	// Lets a rehearsal have edges; no gain was measured. Off, as an edge of the running cluster whose --peers are now a trial's
	// would take its clients there. Turn it on only for a trial's own edges. See journal/trial-or-replacement.md.
	f.BoolVar(&config.ServeTrial, "serve-trial", false, "also serve a cluster that is a trial restore")
	addLaneSizeFlag(f, &config)
	shared.addFlags(f)
	_ = cmd.MarkFlagRequired("peers")
	return cmd
}
