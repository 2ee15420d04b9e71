package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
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
The files that --audit-log has rotated are read too, so keep them in the same directory.
Lines that are not about an erasure are passed over, so a process's whole output will do.
It is safe to repeat: rooms that were made after an erasure, and sessions that joined after it, are left alone.
If an erased room's sessions share a lane with a later meeting that has over about a million reports, or is in a thin backup, only their names can go. The command then names the room and fails, once it has made the other erasures.`,
		Example: "  freezeframe erase again backup.zip old/*.audit.jsonl",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			restored, err := backup.Open(args[0])
			if err != nil {
				return err
			}
			defer restored.Close()
			erasures, err := erasuresIn(args[1:], restored.Taken)
			if err != nil {
				return err
			}
			client, err := cluster.client()
			if err != nil {
				return err
			}
			return eraseAgain(cmd.Context(), client, erasures, cmd.OutOrStdout())
		},
	}
}

func erasuresIn(logs []string, since time.Time) (erasures []audit.Entry, err error) {
	paths, err := audit.WithRotated(logs, since)
	for i := 0; err == nil && i < len(paths); i++ {
		erasures, err = appendErasures(erasures, paths[i], since)
	}
	return erasures, err
}

// appendErasures appends the erasures that an audit log shows to have been made since a time.
func appendErasures(erasures []audit.Entry, path string, since time.Time) ([]audit.Entry, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	lines, entries := 0, 0
	err = recording.EachLine(path, file, func(_ recording.Position, line []byte) error {
		entry := entryIn(line)
		if lines++; entry != nil {
			entries++
		}
		if !namesErasure.Match(line) {
			return nil
		}
		var e audit.Entry
		if err := json.UnmarshalDecode(jsontext.NewDecoder(bytes.NewReader(entry)), &e); err != nil {
			return fmt.Errorf("this is about an erasure, and cannot be read as an entry of an audit log: %w", err)
		}
		if e.Erased() && !e.Time.Before(since) {
			erasures = append(erasures, e)
		}
		return nil
	})
	if err == nil && entries == 0 && lines > 0 {
		err = fmt.Errorf("%s holds no entry of an audit log", path)
	}
	return erasures, err
}

var (
	// Both allow for the backslashes of an entry that is quoted, once or more.
	namesErasure = regexp.MustCompile(`"action\\*":\\*"erase_`)
	startsEntry  = regexp.MustCompile(`\{\\*"v\\*":`)
	quoted       = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)
)

// entryIn returns a line from where its audit entry starts, or nil. A service manager puts the time and the host before each line.
// An entry that its own file refused is quoted in the process's log, and a collector of logs may quote that again.
func entryIn(line []byte) []byte {
	if start := bytes.Index(line, []byte(`{"v":`)); start >= 0 {
		return line[start:]
	} else if !startsEntry.Match(line) {
		return nil
	}
	for _, text := range quoted.FindAll(line, -1) {
		inner, err := strconv.Unquote(string(text))
		if entry := entryIn([]byte(inner)); entry != nil && err == nil {
			return entry
		}
	}
	return nil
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
		repeat := func() error { return client.EraseAgain(ctx, e.Room, e.Participant, cmp.Or(e.From, e.Time.UnixMilli())) }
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
