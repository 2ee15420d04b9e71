package main

import (
	"errors"
	"fmt"
	"net/url"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/server/node"
)

func init() { commands = append(commands, newSettingsCommand) }

func newSettingsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "settings",
		Short: "Show or change a cluster's retention, lateness and lane size",
		Long: `Show or change a cluster's retention, lateness and lane size. They belong to the cluster:
a node's flags count only when it is founded. A change needs an operator key, and no restart.`,
		Example: "  freezeframe settings --set-retention 30d",
		Args:    cobra.NoArgs,
	}
	cluster, f := addTargetFlags(cmd), cmd.Flags()
	// These differ from a node's flags so that FREEZEFRAME_RETENTION and its like, left in a shell, change nothing.
	var wanted placement.Settings
	f.Var((*days)(&wanted.Retention), "set-retention", "how long reports are kept, such as 36h or 30d")
	f.DurationVar(&wanted.Lateness, "set-lateness", 0, "how long a session that owes reports holds its room's watermark")
	f.IntVar(&wanted.LaneSize, "set-lane-size", 0, "the `sessions` in each lane of a new room")
	f.Lookup("set-retention").DefValue = ""
	// Allows a shorter retention, which frees disk; no gain was measured. Off, so that a slip deletes no history.
	// Turn it on once the older reports are meant to go. See journal/cluster-settings.md.
	deleteOlder := f.Bool("delete-older", false, "confirm a shorter retention, which deletes what is older for good")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		query := url.Values{}
		for flag, param := range settingsParams(wanted) {
			if f.Changed("set-" + flag) {
				query.Set(param.name, fmt.Sprint(param.value))
			}
		}
		client, where, err := cluster.clientToChange(cmd.Context())
		if err != nil {
			return err
		}
		if len(query) > 0 {
			query.Set("delete_older", fmt.Sprint(*deleteOlder))
			if err := client.Change(cmd.Context(), "/v1/settings", query); err != nil {
				return err
			}
			cmd.PrintErrf("Changed the settings of %s.\n", where)
			if *deleteOlder && wanted.Retention != 0 {
				cmd.PrintErrf("It deletes what is older than %s.\n", placement.FormatDuration(wanted.Retention))
			}
		}
		status, _, err := fetchStatus(cmd.Context(), client)
		if err != nil {
			return err
		}
		// Another node may have answered, which has yet to hear of the change.
		_, err = fmt.Fprintln(cmd.OutOrStdout(), describeSettings(status, wanted))
		return err
	}
	return cmd
}

type settingsParam struct {
	name  string
	value int64
}

// settingsParams gives the API's parameter for each of a node's flags.
func settingsParams(s placement.Settings) map[string]settingsParam {
	return map[string]settingsParam{
		"lateness":  {"lateness_ms", s.Lateness.Milliseconds()},
		"retention": {"retention_ms", s.Retention.Milliseconds()},
		"lane-size": {"lane_size", int64(s.LaneSize)},
	}
}

func describeSettings(status *dispatch.Status, changed placement.Settings) string {
	if status.Settings == nil {
		return "No settings yet: the cluster takes them once every node and edge runs this release, and every shard is up."
	}
	s := changed.Or(status.Settings.Placement())
	return fmt.Sprintf("Retention %s, lateness %s, lane size %d.", placement.FormatDuration(s.Retention), placement.FormatDuration(s.Lateness), s.LaneSize)
}

// forgetDefaults leaves only the settings that the process was really given, as a default must not count against the cluster's.
func forgetDefaults(flags *pflag.FlagSet, c *node.Config) {
	if !flags.Changed("lateness") {
		c.Lateness = 0
	}
	if !flags.Changed("retention") {
		c.Retention = 0
	}
	if !flags.Changed("lane-size") {
		c.LaneSize = 0
	}
}

// applySettings gives a cluster that up has started again the settings on up's command line, short of deleting anything.
func applySettings(cmd *cobra.Command, client *apiclient.Client, given placement.Settings) error {
	status, _, err := fetchStatus(cmd.Context(), client)
	if err != nil || status.Settings == nil { // an upgraded cluster is about to take them from its nodes' flags
		return err
	}
	have, query := status.Settings.Placement(), url.Values{}
	if given.Retention != 0 && given.Retention < have.Retention {
		cmd.PrintErrf("The cluster keeps its retention of %s. To delete what is older than %[2]s, run: freezeframe settings --set-retention %[2]s --delete-older\n",
			placement.FormatDuration(have.Retention), placement.FormatDuration(given.Retention))
		given.Retention = 0
	}
	if given.Or(have) == have {
		return nil
	}
	for _, param := range settingsParams(given.Or(have)) {
		query.Set(param.name, fmt.Sprint(param.value))
	}
	if err := client.Change(cmd.Context(), "/v1/settings", query); err != nil {
		return errors.Join(errors.New("cannot change the cluster's settings"), err)
	}
	return nil
}
