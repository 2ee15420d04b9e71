package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"

	"example.com/freezeframe/internal/apiclient"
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
		if hasLogs := len(logs) > 0; hasLogs == noErasures {
			return usagef("give either --erasures, with the nodes' audit logs, or --no-erasures, which serves whatever the vouch has brought back")
		}
		var statements *erasure.Statements
		if !noErasures {
			var err error
			if statements, err = erasure.ReadStatements(logs); err != nil {
				return fmt.Errorf("--erasures: %w", err)
			}
		}
		client, where, err := cluster.clientToErase(cmd.Context())
		if err != nil {
			return err
		}
		defer client.Close()
		if noErasures {
			return askToRepeat(cmd.Context(), client, func() any { return map[string]any{"no_erasures": true} })
		}
		if err := repeatInParts(cmd.Context(), client, statements); err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "Repeated the erasures that %s may have lost.\n", where)
		return err
	}
	return cmd
}

// repeatInParts sends logs of any length. Only their last part lets the cluster serve again.
func repeatInParts(ctx context.Context, client *apiclient.Client, logs *erasure.Statements) error {
	parts, began, run := logs.Parts(), time.Now(), rand.Text()
	for i, part := range parts {
		field := "part"
		if i == len(parts)-1 {
			field = "logs"
		}
		err := askToRepeat(ctx, client, func() any {
			part.Run.ID = run
			if i > 0 {
				part.Run.BeganMsAgo = time.Since(began).Milliseconds()
			}
			return map[string]any{field: part}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func askToRepeat(ctx context.Context, client *apiclient.Client, request func() any) error {
	return insist(ctx, func() error {
		body, err := json.Marshal(request())
		if err == nil {
			_, err = client.Operate(ctx, http.MethodPost, "/v1/erasures/repeat", body)
		}
		return err
	})
}
