package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.com/freezeframe/internal/cluster/multiraft"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/lib/cpubudget"
	"example.com/freezeframe/internal/lib/runtimetune"
	"example.com/freezeframe/internal/server/audit"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/internal/server/webhook"
)

func init() { commands = append(commands, newNodeCommand) }

func newNodeCommand() *cobra.Command {
	var shared serving
	var config node.Config
	cmd := &cobra.Command{
		Use:   "node",
		Short: "Run one node of a cluster",
		Long: `Run one node of a cluster. It holds copies of shards, and serves every route.

A node with an empty directory joins the cluster of its --peers, and answers 503 until it has found one.
To found a cluster, start its nodes with each other in --peers, and run "freezeframe init" once.`,
		Example: `  freezeframe node --data /var/lib/freezeframe --keys keys.json \
    --listen :7400 --tls-cert cert.pem --tls-key key.pem \
    --peer-address a.internal:7700 --peers a.internal:7700,b.internal:7700,c.internal:7700`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := cmp.Or(validateStorage(&config), validatePeers(append(config.Peers, config.Address))); err != nil {
				return usageError{err}
			}
			forgetDefaults(cmd.Flags(), &config)
			runtimetune.KeepSpareThreads(cmd.Context(), cpubudget.Background)
			config.Founder = node.NewFounder(config.Dir)
			shared.gateway.Founder = config.Founder
			return shared.run(cmd, func(ctx context.Context, secrets []string, log *audit.Log) (*node.Node, error) {
				config.Secrets, config.Audit, config.Now, config.Dial = secrets, log, wallClock, dialPeer
				config.Speed = shared.gateway.Speed.Speed
				return node.Start(ctx, config)
			})
		},
	}
	f := cmd.Flags()
	f.StringVar(&config.Dir, "data", "", "the `directory` for all of the node's state (required)")
	f.StringVar(&config.Address, "peer-address", "127.0.0.1:7700", "the `host:port` at which other processes reach this node, which is also its name")
	f.StringVar(&config.Listen, "peer-listen", "", "the `host:port` to bind for them (default: the peer address)")
	f.Var((*items)(&config.Peers), "peers", "the peer `addresses` of some members, or of all the nodes of a cluster that init is to found")
	// Keeps a shard's copies from failing together; no gain was measured. Off, as a node cannot know its rack or zone.
	// Set it on every node where they span several. The journal has no entry of its own; journal/growth.md touches on it.
	f.StringVar(&config.Zone, "zone", "", "the `name` of this node's failure domain; a shard's copies spread over zones")
	f.AddFlagSet(storageFlags(&config))
	// The command line of a restored node of release 3 has this for good.
	f.String("restore", "", "")
	_ = f.MarkDeprecated("restore", `and is ignored: a backup is restored by "freezeframe init --restore"`)
	shared.addFlags(f)
	_ = cmd.MarkFlagRequired("data")
	return cmd
}

// storageFlags are those that up passes on to every node.
func storageFlags(c *node.Config) *pflag.FlagSet {
	f := pflag.NewFlagSet("", pflag.ContinueOnError)
	f.DurationVar(&c.Lateness, "lateness", node.DefaultLateness, "how long a session that owes reports holds its room's watermark, in a new cluster")
	c.Retention = node.DefaultRetention
	f.Var((*days)(&c.Retention), "retention", "how long a new cluster keeps reports, such as 36h or 30d")
	f.DurationVar(&c.SealEvery, "seal-every", node.DefaultSealEvery, "how often reports move from memory and the log into history; half as often on a shard with 60000 sessions")
	f.DurationVar(&c.DeadAfter, "dead-after", node.DefaultDeadAfter, "how long a node may be silent before its copies are rebuilt elsewhere")
	f.IntVar(&c.Shards, "shards", 0, "the number of shards to found a cluster with (default: by the number of founders)")
	// Keeps old history once, not three times: 14 TB in place of 43 for 30 days at the peak, worked out and not measured.
	// Off, as it needs a store, and old tickets then depend on that. Set it when the retention outgrows the disks. See journal/archive.md.
	f.StringVar(&c.Archive, "archive", "", "keep sealed history at this `URL`: s3://bucket/prefix, with the AWS_* variables, or file:///dir")
	c.KeepLocal = node.DefaultKeepLocal
	f.Var((*days)(&c.KeepLocal), "keep-local", "how long history that the archive holds also stays on the nodes' disks")
	f.IntVar(&c.CopyMiB, "copy-rate", multiraft.DefaultCopyRate>>20, "the `MiB` a second that a node may send to copies that are catching up")
	// Tells of an incident before anyone asks; that gain was not measured. Off, as there is no default receiver.
	// Set it when a pager or a desk should hear of incidents. See journal/incidents.md and journal/bugs/webhook-retries.md.
	f.StringVar(&c.Webhook, "webhook", "", "post each incident to this `URL` as it opens and ends; give every node the same")
	f.IntVar(&c.WebhookLeastRoom, "webhook-min-viewers", webhook.DefaultLeastRoom, "post a sender's incident only from a room with this many `viewers`")
	addLaneSizeFlag(f, c)
	return f
}

func addLaneSizeFlag(f *pflag.FlagSet, c *node.Config) {
	f.IntVar(&c.LaneSize, "lane-size", node.DefaultLaneSize, "the `sessions` in each lane of a room, in a new cluster")
}

func validateStorage(c *node.Config) error {
	switch {
	case min(c.Lateness, c.Retention, c.SealEvery, c.DeadAfter) < time.Millisecond:
		return errors.New("--lateness, --retention, --seal-every and --dead-after must be at least 1ms")
	case c.KeepLocal < 0 || c.CopyMiB < 1 || c.CopyMiB > 1<<20:
		return errors.New("--keep-local must not be negative, and --copy-rate must be from 1 to 1048576")
	case c.Shards < 0 || c.Shards > placement.MaxShards:
		return fmt.Errorf("--shards must be from 1 to %d", placement.MaxShards)
	case c.WebhookLeastRoom < 1:
		return errors.New("--webhook-min-viewers must be at least 1")
	case c.Webhook != "" && webhook.CheckURL(c.Webhook) != nil:
		return webhook.CheckURL(c.Webhook)
	}
	_, badArchive := c.OpenArchive()
	return cmp.Or(badArchive, validateLaneSize(c))
}

func validateLaneSize(c *node.Config) error {
	if c.LaneSize < 1 || c.LaneSize > placement.MaxLaneSize {
		return fmt.Errorf("--lane-size must be from 1 to %d", placement.MaxLaneSize)
	}
	return nil
}

func validatePeers(addresses []string) error {
	for _, address := range addresses {
		if host, port, err := net.SplitHostPort(address); err != nil || host == "" || port == "0" || net.ParseIP(host).IsUnspecified() {
			return fmt.Errorf("the peer address %q must be a host and port that other processes can dial", address)
		}
	}
	return nil
}
