package main

import (
	"fmt"
	"net/http"

	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"

	"example.com/freezeframe/internal/server/erasure"
)

func newRepeatCommand(cluster *target) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "repeat",
		Short: "Repeat the erasures that a vouch may have undone",
		Long: `Repeat the erasures in the nodes' audit logs that the cluster has lost in a vouch, and let it serve again.
The nodes do that by themselves if a majority can read back their logs. Otherwise status asks for this command. It is safe to run again.`,
		Example: "  freezeframe erase repeat --erasures a.audit.jsonl,b.audit.jsonl",
		Args:    cobra.NoArgs,
	}
	var logs []string
	var noErasures bool
	cmd.Flags().Var((*items)(&logs), "erasures", "the audit `logs` of a majority of the nodes, from before the vouch")
	// Ends the wait without the logs. Off, as what only the lost disks had erased is then served again.
	// Turn it on only if nothing has been erased lately, or the logs are lost. See journal/bugs/vouch-undoes-erasure.md.
	cmd.Flags().BoolVar(&noErasures, "no-erasures", false, "serve again, with whatever the vouch has brought back")
	setRivals(cmd.Flags(), []string{"erasures"}, []string{"no-erasures"})
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		request := map[string]any{"no_erasures": noErasures}
		if hasLogs := len(logs) > 0; hasLogs == noErasures {
			return usagef("give either --erasures, with the nodes' audit logs, or --no-erasures, which serves whatever the vouch has brought back")
		} else if hasLogs {
			statements, err := erasure.ReadStatements(logs)
			if err != nil {
				return fmt.Errorf("--erasures: %w", err)
			}
			request["logs"] = statements
		}
		body, err := json.Marshal(request)
		if err != nil {
			return err
		}
		client, _, err := cluster.clientToChange(cmd.Context())
		if err != nil {
			return err
		}
		defer client.Close()
		return insist(cmd.Context(), func() error {
			_, err := client.Operate(cmd.Context(), http.MethodPost, "/v1/erasures/repeat", body)
			return err
		})
	}
	return cmd
}
