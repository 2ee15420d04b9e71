package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/cluster/skew"
	"example.com/freezeframe/internal/lib/sleep"
)

// erasePatience counts from the last try that got further. It outlasts an election, a backup's cut or a burst of load.
const erasePatience = 2 * time.Minute

// insist repeats an erasure for as long as the cluster asks for that. One that broke off may have left a room half erased.
func insist(ctx context.Context, erase func() error) error {
	for began := time.Now(); ; {
		err := erase()
		refused, answered := errors.AsType[*apiclient.Error](err)
		if answered && refused.Refusal.Unfinished {
			began = time.Now()
		}
		if !answered || refused.RetryAfter <= 0 || time.Since(began)+refused.RetryAfter > erasePatience || !sleep.For(ctx, refused.RetryAfter) {
			return err
		}
	}
}

// eraseRoom dates its tries, as one that fails may have freed the room's id for the next meeting.
func eraseRoom(ctx context.Context, client *apiclient.Client, room string) error {
	// The first try must not take a room that was just made, by a faster clock, for a later one.
	const leeway = 2 * skew.Tolerance
	since, _ := client.Time(ctx) // a node that gives no time may still erase, and only a repeat needs one
	began, tries := time.Now(), 0
	return insist(ctx, func() error {
		tries++
		switch {
		case tries == 1 && since == 0:
			return client.EraseRoom(ctx, room)
		case tries == 1:
			return client.EraseRoomSince(ctx, room, since+leeway.Milliseconds())
		case since == 0:
			now, err := client.Time(ctx)
			if err != nil {
				return err
			}
			since = now - time.Since(began).Milliseconds()
		}
		return client.EraseRoomSince(ctx, room, since)
	})
}

func init() { commands = append(commands, newEraseCommand) }

func newEraseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "erase",
		Short: "Erase a room, or a participant's name",
		Long:  "Erase a room, or a participant's name, from every copy. This cannot be undone, and needs an operator key.\nIt succeeds once a majority of the nodes has it in their audit logs, from which a restore repeats it.\nIf the cluster is busy or partly away, it goes on trying, until it has got no further for two minutes.",
		Args:  cobra.NoArgs,
		RunE:  func(*cobra.Command, []string) error { return usagef("say what to erase: person, room or name") },
	}
	cluster := addTargetFlags(cmd)
	cmd.AddCommand(&cobra.Command{
		Use:   "room ROOM",
		Short: "Erase a room's sessions, reports and issued verdicts",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return cluster.erase(cmd, fmt.Sprintf("room %q", args[0]), func(client *apiclient.Client) error {
				return eraseRoom(cmd.Context(), client, args[0])
			})
		},
	}, &cobra.Command{
		Use:   "person PARTICIPANT",
		Short: "Erase the name of a participant, given by id, in every room",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return cluster.erase(cmd, fmt.Sprintf("the name of participant %q in every room", args[0]), func(client *apiclient.Client) error {
				return insist(cmd.Context(), func() error { return client.ErasePerson(cmd.Context(), args[0]) })
			})
		},
	}, &cobra.Command{
		Use:   "name ROOM PARTICIPANT",
		Short: "Erase the name of a participant, given by id, and keep their reports",
		Args:  cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			return cluster.erase(cmd, fmt.Sprintf("the name of participant %q in room %q", args[1], args[0]), func(client *apiclient.Client) error {
				return insist(cmd.Context(), func() error { return client.EraseName(cmd.Context(), args[0], args[1]) })
			})
		},
	}, newRepeatCommand(cluster))
	return cmd
}

// clientToErase stays with a process that has just answered. A second copy of a long erasure would only slow the first.
func (t *target) clientToErase(ctx context.Context) (*apiclient.Client, whereabouts, error) {
	client, where, err := t.clientToChange(ctx)
	if err == nil && where.status != nil {
		client.StayWith(where.answeredAt)
	}
	return client, where, err
}

// erase runs an erasure, and says what it took from which cluster.
func (t *target) erase(cmd *cobra.Command, what string, run func(*apiclient.Client) error) error {
	client, where, err := t.clientToErase(cmd.Context())
	if err != nil {
		return err
	}
	defer client.Close()
	if err := run(client); err != nil {
		return fmt.Errorf("in %s: %w", where, err)
	}
	if where.status == nil {
		where, _ = locate(cmd.Context(), client) // the cluster has come back meanwhile
	}
	fmt.Fprintf(cmd.OutOrStdout(), "Erased %s from %s.\n", what, where)
	if where.isTrial() {
		cmd.PrintErrln("That is a trial restore. Production, the cluster that its backup is of, keeps this data until you erase it there too.")
	}
	return nil
}
