package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/server/audit"
	"example.com/freezeframe/internal/storage/backup"
	"example.com/freezeframe/internal/storage/recording"
)

func newEraseAgainCommand(cluster *target) *cobra.Command {
	return &cobra.Command{
		Use:   "again BACKUP AUDIT_LOG...",
		Short: "After a restore, repeat the erasures that were made since the backup",
		Long: `After a restore, repeat the erasures that were made since the backup.

Give the backup that was restored, and the audit logs of all the old cluster's nodes and edges, plain or gzipped.
Lines that are not about an erasure are passed over, so a process's whole output will do.
It is safe to repeat: rooms that were made after an erasure, and sessions that joined after it, are left alone.`,
		Example: "  freezeframe erase again backup.zip old/*.audit.jsonl",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			restored, err := backup.Open(args[0])
			if err != nil {
				return err
			}
			defer restored.Close()
			var erasures []audit.Entry
			for _, path := range args[1:] {
				if erasures, err = appendErasures(erasures, path, restored.Taken); err != nil {
					return err
				}
			}
			client, err := cluster.client()
			if err != nil {
				return err
			}
			return eraseAgain(cmd.Context(), client, erasures, cmd.OutOrStdout())
		},
	}
}

// appendErasures appends the erasures that an audit log shows to have been made since a time.
func appendErasures(erasures []audit.Entry, path string, since time.Time) ([]audit.Entry, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	entries := 0
	err = recording.EachLine(path, file, func(_ recording.Position, line []byte) error {
		// A service manager puts the time and the host before each line.
		start := bytes.Index(line, []byte(`{"v":`))
		if start < 0 {
			return nil
		}
		if entries++; !bytes.Contains(line, []byte(`"action":"erase_`)) {
			return nil
		}
		var e audit.Entry
		err := json.Unmarshal(line[start:], &e)
		if err == nil && e.Outcome == "ok" && !e.Time.Before(since) {
			erasures = append(erasures, e)
		}
		return err
	})
	if info, _ := file.Stat(); err == nil && entries == 0 && info != nil && info.Size() > 0 {
		err = fmt.Errorf("%s holds no entry of an audit log", path)
	}
	return erasures, err
}

func eraseAgain(ctx context.Context, client *apiclient.Client, erasures []audit.Entry, out io.Writer) error {
	absent := 0
	for _, e := range erasures {
		// An entry that was itself a repeat has the first one's time in From.
		err := client.EraseAgain(ctx, e.Room, e.Participant, cmp.Or(e.From, e.Time.UnixMilli()))
		if apierr.Is(err, apierr.UnknownRoom) || apierr.Is(err, apierr.UnknownParticipant) {
			absent++
		} else if err != nil {
			return fmt.Errorf("room %q: %w; run this again to finish", e.Room, err)
		}
	}
	_, err := fmt.Fprintf(out, "found %d erasures since the backup: repeated %d, and %d were of what the backup does not hold\n",
		len(erasures), len(erasures)-absent, absent)
	return err
}
