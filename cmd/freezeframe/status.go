package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/placement"
)

func init() { commands = append(commands, newStatusCommand) }

func newStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show a cluster's nodes and shards",
		Long:  "Show a cluster's nodes and shards. It exits with 1 unless every node is ready, every shard has a leader, and nothing has halted or fails. It needs a monitor or operator key.",
		Args:  cobra.NoArgs,
	}
	cluster := addTargetFlags(cmd)
	// Gives every field. Off, as people read the table; turn it on in scripts. No gain was measured, and the journal has no entry.
	asJSON := cmd.Flags().Bool("json", false, "print the API's answer, with every shard")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		client, err := cluster.client()
		if err != nil {
			return err
		}
		status, text, err := fetchStatus(cmd.Context(), client)
		if err != nil {
			return err
		}
		if *asJSON {
			_, err = cmd.OutOrStdout().Write(text)
		} else {
			err = printStatus(cmd.OutOrStdout(), status)
		}
		return errors.Join(err, unhealthy(status))
	}
	return cmd
}

// fetchStatus returns the status, and the text that it was read from.
func fetchStatus(ctx context.Context, client *apiclient.Client) (*dispatch.Status, []byte, error) {
	text, err := client.Operate(ctx, http.MethodGet, "/v1/status", nil)
	if err != nil {
		return nil, nil, err
	}
	status := new(dispatch.Status)
	return status, text, json.Unmarshal(text, status)
}

func printStatus(out io.Writer, status *dispatch.Status) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tZONE\tSTATE\tCOPIES\tLEADS\tLOAD\tLOG\tCLOCK\tHEALTH")
	for _, n := range status.Nodes {
		clock := fmt.Sprintf("%+d ms", n.ClockOffsetMs)
		if !n.Reachable {
			clock = "-"
		} else if !n.ClockTrusted {
			clock += ", distrusted"
		}
		health := cmp.Or(n.Problem, "ready")
		if n.Slow {
			health += ", slow"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%d%%\t%d MiB\t%s\t%s\n", n.Addr, cmp.Or(n.Zone, "-"), n.State, n.Copies, n.Leads, n.LoadPercent, n.LogBytes>>20, clock, health)
	}
	var leaderless, behind, moving int
	for _, shard := range status.Shards {
		if shard.Moving {
			moving++
		}
		if shard.Leader == "" {
			leaderless++
		} else if !shard.Moving && shard.Current < len(shard.Replicas) {
			behind++
		}
	}
	if status.DirectoryMoving {
		moving = max(moving, 1) // it is no shard, but its node must not be stopped either
	}
	fmt.Fprintf(table, "\n%d shards: %d without a leader, %d with a copy behind, %d moving\n", len(status.Shards), leaderless, behind, moving)
	fmt.Fprintf(table, "Cluster version %d. %s\n", max(1, status.ClusterVersion), describeSettings(status, placement.Settings{}))
	if status.Trial {
		fmt.Fprintln(table, "This is a trial restore. What is erased or changed here does not reach the cluster that its backup is of.")
	}
	for _, n := range status.Nodes {
		for _, warning := range n.Warnings {
			fmt.Fprintf(table, "Warning: %s: %s\n", n.Addr, warning)
		}
	}
	fmt.Fprint(table, vouchAdvice(status))
	return table.Flush()
}

// vouchAdvice says what to run, if some group is down because a node cannot prove that its disk is current.
func vouchAdvice(status *dispatch.Status) string {
	var waiting, lossy, absent, holders []string
	for _, n := range status.Nodes {
		down := func(s dispatch.ShardStatus) bool { return s.Leader == "" && slices.Contains(s.Replicas, n.Addr) }
		switch {
		case !n.Reachable:
			absent = append(absent, n.Addr)
			continue
		case !n.NeedsVouch || !status.DirectoryLeaderless && !slices.ContainsFunc(status.Shards, down):
			continue
		case n.LostData:
			lossy = append(lossy, n.Addr)
		default:
			waiting = append(waiting, n.Addr)
		}
		holders = append(holders, n.ReliesOn...)
	}
	command, caution := "  freezeframe member vouch ", ""
	if holders = slices.Compact(slices.Sorted(slices.Values(holders))); len(holders) > 0 {
		command += "--stopped " + strings.Join(holders, ",") + " "
		caution = "Before you vouch, make sure that the process of " + strings.Join(holders, " and ") + " has ended, or that its machine is off. A node that is only cut off can cause a loss later.\n"
	}
	switch {
	case len(waiting)+len(lossy) == 0:
		return ""
	case status.AgainstVouching() != "":
		return "\n" + status.AgainstVouching() + ".\n"
	case len(absent) == 0:
		return "\n" + caution + "Some shards cannot tell whether they have lost reports. Unless a node is still starting, or cut off from the others, go on with what is left:\n" +
			command + strings.Join(slices.Concat(waiting, lossy), " ") + "\n"
	}
	advice := fmt.Sprintf("\nSome shards are down until %s is back, and that is the safe way to bring them up.\n", strings.Join(absent, " and ")) + caution
	if len(waiting) > 0 {
		advice += "If that cannot be, and each node below has the disk that it stopped with (no snapshot, no copy), run:\n" + command + strings.Join(waiting, " ") + "\n"
	}
	if len(lossy) > 0 {
		advice += "Each node below has lost data, so an absent one may be alone in holding acknowledged reports. If it has stopped and is gone for good, give those up with:\n" +
			command + "--accept-loss " + strings.Join(lossy, " ") + "\n"
	}
	return advice
}

func unhealthy(status *dispatch.Status) error {
	if slices.ContainsFunc(status.Shards, func(s dispatch.ShardStatus) bool { return s.Leader == "" }) {
		return errors.New("some shards have no leader")
	}
	if status.DirectoryLeaderless {
		return errors.New("the directory has no leader, so members and settings cannot change")
	}
	if slices.ContainsFunc(status.Nodes, func(n dispatch.NodeStatus) bool { return !n.Ready }) {
		return errors.New("some nodes are not ready")
	}
	if slices.ContainsFunc(status.Nodes, func(n dispatch.NodeStatus) bool { return n.Halted > 0 }) {
		return errors.New("some copies have halted")
	}
	if slices.ContainsFunc(status.Nodes, func(n dispatch.NodeStatus) bool { return n.Failing }) {
		return errors.New("some nodes fail at a part of their work")
	}
	return nil
}
