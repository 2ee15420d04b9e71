package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/internal/storage/backup"
)

func init() { commands = append(commands, newInitCommand) }

func newInitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Found a cluster of empty nodes",
		Long: `Found a cluster of the node at --url and its --peers, and wait until that node serves.
Every one of them must answer and be empty. Nothing else founds a cluster: an empty node joins one, or answers 503.
A restore while the backup's cluster still runs is a trial, which never takes that one's place.
If init cannot tell, it founds nothing, and asks for --as.
If this is cut short, it is safe to run again. It needs an operator key.`,
		Example: `  freezeframe init --url https://a.internal:7400 --keys keys.json
  freezeframe init --url https://a.internal:7400 --keys keys.json --restore backup.zip --erasures a.audit.jsonl,b.audit.jsonl`,
		Args: cobra.NoArgs,
	}
	cluster := addTargetFlags(cmd)
	var from restoreFlags
	from.add(cmd.Flags())
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		restore, err := from.read()
		if err != nil {
			return err
		}
		client, err := cluster.client()
		if err != nil {
			return err
		}
		defer client.Close()
		node := client.FirstURL()
		founded, err := client.Init(cmd.Context(), node, restore)
		if err != nil {
			return err
		}
		cmd.PrintErrln(explainFounding(founded))
		return awaitServing(cmd, client, node)
	}
	return cmd
}

func explainFounding(founded *apiclient.Founding) string {
	running := "The cluster that the backup is of still runs on " + strings.Join(founded.StillRunning, ", ")
	switch {
	case founded.Trial && len(founded.StillRunning) == 0:
		return "The cluster is founded, as a trial.\nIt refuses the tokens of the cluster that the backup is of, and what is erased here is not erased there.\n" +
			"To replace that cluster instead, empty these nodes, and restore with --as replacement."
	case founded.Trial:
		return "The cluster is founded, as a trial.\n" + running + ", so this one refuses its clients' tokens, and what is erased here is not erased there.\n" +
			"To replace that cluster instead, stop its nodes, empty these, and restore again."
	case len(founded.StillRunning) > 0:
		return "The cluster is founded.\n" + running + ", and what it acknowledges does not reach this one.\nStop those nodes and their edges now."
	}
	return "The cluster is founded."
}

// awaitServing has no deadline, because a restore's erasures take as long as they take.
func awaitServing(cmd *cobra.Command, client *apiclient.Client, node string) error {
	const askEvery, tellEvery = 50 * time.Millisecond, 10 * time.Second
	ctx := cmd.Context()
	for told := time.Now(); ; {
		why := client.Ready(ctx, node)
		if why == nil {
			return nil
		}
		if time.Since(told) > tellEvery {
			cmd.PrintErrf("Waiting until %s serves: %v\n", node, why)
			told = time.Now()
		}
		if !sleep.For(ctx, askEvery) {
			return fmt.Errorf("the cluster is founded, and %s does not serve yet: %w", node, context.Cause(ctx))
		}
	}
}

// restoreFlags are those with which init and up found a cluster from a backup.
type restoreFlags struct {
	backup     string
	logs       []string
	noErasures bool
	trustLogs  bool
	as         string
}

func (r *restoreFlags) add(f *pflag.FlagSet) {
	f.StringVar(&r.backup, "restore", "", "found the cluster from this `backup`, with --erasures or --no-erasures")
	f.Var((*items)(&r.logs), "erasures", "the audit `logs` of a majority of the old nodes, and all from before release 4.0.0, whose erasures are made again")
	// Restores without the audit logs. Off, as names and rooms that were erased after the backup then come back.
	// Turn it on only if nothing has been erased since, or the logs are lost. See journal/init.md.
	f.BoolVar(&r.noErasures, "no-erasures", false, "restore the backup as it is, with whatever has been erased since")
	// Repeats the erasures of logs that init cannot tie to the backup. Off, as a rehearsal's logs would destroy rooms, and another
	// cluster's would repeat nothing. Turn it on only after init has refused the right logs. See journal/bugs/rehearsal-erases-real-room.md.
	f.BoolVar(&r.trustLogs, "trust-logs", false, "take the logs for those of the backup's cluster and its replacements, where init cannot tell")
	f.StringVar(&r.as, "as", "", "the restore's `purpose`, trial or replacement, where init cannot see whether the backup's cluster still runs")
	setRivals(f, []string{"erasures"}, []string{"no-erasures"})
}

// read returns the zero Restore if there is no --restore.
func (r *restoreFlags) read() (restore apiclient.Restore, err error) {
	hasLogs := len(r.logs) > 0
	switch {
	case r.backup == "" && (hasLogs || r.noErasures):
		return restore, usagef("--erasures and --no-erasures go with --restore")
	case !placement.Purpose(r.as).Valid(), r.backup == "" && r.as != "":
		return restore, usagef("--as goes with --restore, and is trial or replacement")
	case r.backup == "":
		return restore, nil
	case hasLogs == r.noErasures:
		return restore, usagef("--restore needs either --erasures, with the old nodes' audit logs, or --no-erasures, which brings back whatever has been erased since the backup")
	}
	// A mistyped or cut file is refused here, before any of it is sent.
	file, err := backup.Open(r.backup)
	if err != nil {
		return restore, err
	}
	defer file.Close()
	restore.Backup, restore.As = r.backup, r.as
	if hasLogs {
		restore.Erasures, err = readErasures(r.backup, r.logs, r.trustLogs)
	}
	return restore, err
}
