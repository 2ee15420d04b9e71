package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/server/audit"
	"example.com/freezeframe/internal/storage/backup"
)

func newEraseAgainCommand(cluster *target) *cobra.Command {
	return &cobra.Command{
		Use:   "again BACKUP AUDIT_LOG...",
		Short: "After a restore, repeat the erasures that were made since the backup",
		Long: `After a restore, repeat the erasures that were made since the backup.

Give the backup that was restored, or a later one of the restored cluster, and the audit logs of all the old cluster's nodes and edges, plain or gzipped.
The files that --audit-log has rotated are read too, so keep them in the same directory.
Lines that are not about an erasure are passed over, so a process's whole output will do.
If a log or an erasure's line is damaged, the command makes the other erasures, and then fails.
It is safe to repeat: rooms that were made after an erasure, and sessions that joined after it, are left alone.
If an erased room's sessions have reported since the restore, and share a lane with a later meeting that has over about a million reports, only their names can go. If they share a part of the archive with one that a thin backup needs, that part stays. The command then names the room and fails, once it has made the other erasures.`,
		Example: "  freezeframe erase again backup.zip old/*.audit.jsonl",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			restored, err := backup.Open(args[0])
			if err != nil {
				return err
			}
			defer restored.Close()
			erasures, unread := erasuresIn(args[1:], restored.LacksErasuresFrom())
			if unread != nil && len(erasures) == 0 {
				return unread
			}
			client, err := cluster.client()
			if err != nil {
				return errors.Join(unread, err)
			}
			return errors.Join(eraseAgain(cmd.Context(), client, erasures, cmd.OutOrStdout()), unread)
		},
	}
}

// eraseAgain goes on past an erasure that is refused, so that it keeps none of the others from being made.
// For the same reason it insists on one that gets 429 or 503 only once all have had a try.
func eraseAgain(ctx context.Context, client *apiclient.Client, erasures []audit.Entry, out io.Writer) error {
	absent := 0
	var refused []error
	queue := slices.Clone(erasures)
	for i := 0; i < len(queue); i++ {
		e, first := queue[i], i < len(erasures)
		// From is when it took effect. Releases up to 2.0.0 gave that only for a repeat, and otherwise just the request's end.
		at := cmp.Or(e.From, e.Time.UnixMilli())
		repeat := func() error {
			if e.Hashed() {
				return client.EraseHashed(ctx, e.RoomHash, e.ParticipantHash, at)
			}
			return client.EraseAgain(ctx, e.Room, e.Participant, at)
		}
		var err error
		if first {
			err = repeat()
		} else {
			err = insist(ctx, repeat)
		}
		failed, answered := errors.AsType[*apiclient.Error](err)
		switch {
		case first && answered && (failed.RetryAfter > 0 || apierr.Is(err, apierr.Unavailable)):
			queue = append(queue, e)
		case apierr.Is(err, apierr.UnknownRoom), apierr.Is(err, apierr.UnknownParticipant):
			absent++
		case apierr.Is(err, apierr.Conflict):
			refused = append(refused, err)
		case err != nil:
			return errors.Join(append(refused, fmt.Errorf("room %q: %w; run this again to finish", e.Room, err))...)
		}
	}
	_, err := fmt.Fprintf(out, "found %d erasures since the backup: repeated %d, and %d were of what the backup does not hold\n",
		len(erasures), len(erasures)-absent-len(refused), absent)
	return errors.Join(append(refused, err)...)
}
