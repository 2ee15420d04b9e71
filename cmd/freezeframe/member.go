package main

import (
	"errors"
	"net/http"
	"net/url"
	"strings"

	"github.com/spf13/cobra"
)

func init() { commands = append(commands, newMemberCommand) }

func newMemberCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "member",
		Short: "Drain, remove or replace a node",
		Long: `Drain, remove or replace a node, named by its peer address as "freezeframe status" shows it.
Copies move in the background: status shows when they have. To add a node, just start it with --peers.
This needs an operator key.`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return usagef("name an action") },
	}
	cluster := addTargetFlags(cmd)
	for use, short := range map[string]string{
		"drain NODE":        "Move a node's copies away, and keep it a member",
		"resume NODE":       "Undo a drain, or a removal that has not finished",
		"remove NODE":       "Move a node's copies away, and then forget it",
		"replace NODE HEIR": "Move a node's copies to one other node, and then forget it",
		"vouch NODE...":     "Declare that restarted nodes' disks are not old copies, so that they stop waiting for a dead peer",
	} {
		several, count := strings.HasSuffix(use, "..."), cobra.ExactArgs(strings.Count(use, " "))
		if several {
			count = cobra.MinimumNArgs(1)
		}
		var acceptLoss bool
		var stopped []string
		action := &cobra.Command{
			Use: use, Short: short, Args: count,
			RunE: func(cmd *cobra.Command, args []string) error {
				client, where, err := cluster.clientToChange(cmd.Context())
				if err != nil {
					return err
				}
				path := func(node string) string { return "/v1/nodes/" + url.PathEscape(node) + "/" + cmd.Name() }
				switch cmd.Name() {
				case "drain", "resume":
					return client.Change(cmd.Context(), path(args[0]), url.Values{})
				case "remove", "replace":
					return client.Dismiss(cmd.Context(), args[0], path(args[0]), url.Values{"heir": args[1:]})
				}
				params := url.Values{}
				if acceptLoss {
					params.Set("accept_loss", "true")
				}
				if len(stopped) > 0 {
					params.Set("stopped", strings.Join(stopped, ","))
				}
				// One node's refusal must not keep the word from the others.
				var failed error
				for _, node := range args {
					_, err := client.Operate(cmd.Context(), http.MethodPost, path(node)+"?"+params.Encode(), nil)
					if err == nil && acceptLoss {
						cmd.PrintErrf("Vouched for %s in %s. Any reports that only an absent node holds are given up.\n", node, where)
					}
					failed = errors.Join(failed, err)
				}
				return failed
			},
		}
		if several {
			// Ends an outage that a plain vouch cannot; no gain was measured. Off, as it gives up acknowledged reports.
			// Turn it on only if the absent node will never return. See journal/bugs/vouch-damaged-log.md.
			action.Flags().BoolVar(&acceptLoss, "accept-loss", false, "also for a node that has lost data: give up the reports that only an absent node holds")
			action.Flags().Var((*items)(&stopped), "stopped", "absent `nodes` whose processes you know to have ended, and are not just cut off; status says which must be named")
		}
		cmd.AddCommand(action)
	}
	return cmd
}
