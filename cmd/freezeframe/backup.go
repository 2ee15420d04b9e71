package main

import (
	"archive/zip"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/storage/backup"
	"example.com/freezeframe/internal/storage/durable"
)

func init() { commands = append(commands, newBackupCommand) }

var (
	errCutShort = errors.New("the backup was cut short")
	errThin     = errors.New("the node runs an earlier release, which leaves the archived reports out of a backup: upgrade it, or give --thin")
)

func newBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Write a backup of a running cluster",
		Long:  "Write a backup of a running cluster. FILE appears only once the backup is whole, and never replaces another cluster's. This needs an operator key.",
		Args:  cobra.ExactArgs(1),
	}
	cluster := addTargetFlags(cmd)
	// Makes a small backup: 650 MB in 17 s for 20.3 GB of history. Off, as such a backup loses reports as the archive does.
	// Turn it on if the archive outgrows the disks and has a replica, or while the nodes run 2.0.0. See journal/bugs/backup-outlives-packs.md.
	thin := cmd.Flags().Bool("thin", false, "leave out the reports that the archive holds, which then last only until the cluster's retention deletes them")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		client, err := cluster.client()
		if err != nil {
			return err
		}
		for tries := client.Tries(); ; tries-- {
			err := backUp(cmd.Context(), client, args[0], *thin, cmd.ErrOrStderr())
			if !errors.Is(err, errCutShort) && !errors.Is(err, errThin) || tries == 1 || cmd.Context().Err() != nil {
				return err
			}
			cmd.PrintErrf("%v; starting again at the next URL\n", err)
		}
	}
	return cmd
}

// checkReplaceable keeps a slip such as "backup keys.json" from destroying that file. An earlier backup may go, even a damaged one.
func checkReplaceable(path string) error {
	if info, err := os.Stat(path); err != nil || info.Size() == 0 {
		return nil //nolint:nilerr // there is nothing to keep, or writing will say what is wrong
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	isBackup, err := backup.Begins(file)
	if err == nil && !isBackup {
		return fmt.Errorf("%s exists and is not a backup, so it was left alone", path)
	}
	return err
}

func backUp(ctx context.Context, client *apiclient.Client, path string, thin bool, progress io.Writer) error {
	path, err := resolve(path)
	if err == nil {
		err = checkReplaceable(path)
	}
	if err != nil {
		return err
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o600))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	open := client.Backup
	if thin {
		open = client.ThinBackup
	}
	body, err := open(ctx)
	if err != nil {
		return err
	}
	defer body.Close()
	const mebibyte, progressEvery = 1 << 20, 5 * time.Second
	var size int64
	for told := time.Now(); err == nil; {
		var n int64
		n, err = io.CopyN(file, body, mebibyte)
		size += n
		if time.Since(told) > progressEvery {
			fmt.Fprintf(progress, "%d MiB so far\n", size/mebibyte)
			told = time.Now()
		}
	}
	var refers bool
	var lost uint64
	if errors.Is(err, io.EOF) {
		// Behind a proxy that speaks HTTP/1.0 upstream, a body that breaks off looks whole.
		refers, lost, err = inspect(file.Name())
	}
	if err != nil {
		return fmt.Errorf("%w after %d bytes: %w", errCutShort, size, err)
	} else if refers && !thin {
		return errThin
	}
	if err := checkSameCluster(path, file.Name()); err != nil {
		return err
	}
	if err := keepIfFuller(path, lost, progress); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	if err := durable.SyncDir(vfs.Default, filepath.Dir(path)); err != nil {
		return err
	}
	fmt.Fprintf(progress, "wrote %d bytes to %s\n", size, path)
	if refers {
		fmt.Fprintln(progress, "This backup leaves most reports to the archive, from which the cluster deletes them as they pass its retention.\n"+
			"To keep them for longer, or before you shorten the retention, copy the archive beside the backup now.")
	}
	if lost > 0 {
		return fmt.Errorf("%s has all but %d parts of rooms that the archive has lost, or that a shorter retention has deleted meanwhile; a cluster restored from it answers 503 for those", path, lost)
	}
	return nil
}

// checkSameCluster keeps a regular job from replacing a good backup with that of a cluster which was founded by mistake.
func checkSameCluster(path, replacement string) error {
	// The download may have taken hours, in which another file can have been put there.
	if err := checkReplaceable(path); err != nil {
		return err
	}
	earlier, err := backup.Open(path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, zip.ErrFormat) {
		return nil // There is nothing that could be restored.
	} else if err != nil {
		return fmt.Errorf("cannot tell whose backup the file is, so it was left alone: %w", err)
	}
	defer earlier.Close()
	later, err := backup.Open(replacement)
	if err != nil {
		return err
	}
	defer later.Close()
	switch {
	case later.Continues(&earlier.Manifest):
	case earlier.Cluster == 0:
		return fmt.Errorf("%s is a backup from before release 4.0.0, and may be of another cluster, so it was left alone: move it away, or give another name", path)
	default:
		return fmt.Errorf("%s is a backup of another cluster, and may hold what this one (%s) lacks, so it was left alone: move it away, or give another name",
			path, placement.ClusterName(later.Cluster))
	}
	return nil
}

// keepIfFuller gives the backup at path a second name, if the one that is about to replace it has lost more parts.
func keepIfFuller(path string, lost uint64, progress io.Writer) error {
	if lost == 0 {
		return nil
	}
	if _, before, err := inspect(path); err != nil || before >= lost {
		return nil //nolint:nilerr // there is no backup to keep
	}
	kept := path + ".before-" + time.Now().UTC().Format("20060102T150405Z")
	if err := vfs.LinkOrCopy(vfs.Default, path, kept); err != nil {
		return fmt.Errorf("the new backup lacks parts of rooms, and the earlier one cannot be kept beside it: %w", err)
	}
	fmt.Fprintf(progress, "The earlier backup may have what this one lacks, so it is kept as %s\n", kept)
	return nil
}

// inspect reads all of a backup.
func inspect(path string) (refersToArchive bool, lost uint64, err error) {
	written, err := backup.Open(path)
	if err != nil {
		return false, 0, err
	}
	defer written.Close()
	lost, err = written.Check()
	if err != nil {
		return false, 0, err
	}
	refersToArchive, err = written.RefersToArchive()
	return refersToArchive, lost, err
}
