package main

import (
	"github.com/spf13/cobra"
)

func init() { commands = append(commands, newEraseCommand) }

func newEraseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "erase",
		Short: "Erase a room, or a participant's name",
		Long:  "Erase a room, or a participant's name, from every copy. This cannot be undone, and needs an operator key.",
		Args:  cobra.NoArgs,
		RunE:  func(*cobra.Command, []string) error { return usagef("say what to erase: person, room, name or again") },
	}
	cluster := addTargetFlags(cmd)
	cmd.AddCommand(&cobra.Command{
		Use:   "room ROOM",
		Short: "Erase a room's sessions, reports and issued verdicts",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			client, err := cluster.client()
			if err != nil {
				return err
			}
			return client.EraseRoom(cmd.Context(), args[0])
		},
	}, &cobra.Command{
		Use:   "person PARTICIPANT",
		Short: "Erase the name of a participant, given by id, in every room",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			client, err := cluster.client()
			if err != nil {
				return err
			}
			return client.ErasePerson(cmd.Context(), args[0])
		},
	}, &cobra.Command{
		Use:   "name ROOM PARTICIPANT",
		Short: "Erase the name of a participant, given by id, and keep their reports",
		Args:  cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			client, err := cluster.client()
			if err != nil {
				return err
			}
			return client.EraseName(cmd.Context(), args[0], args[1])
		},
	}, newEraseAgainCommand(cluster))
	return cmd
}
