# A backup outlived its packs

**How it showed.** A backup referred to the archive for most reports. The cluster that it was taken from went on deleting packs as they passed the retention. A cluster restored from it lacked those reports.

**Cause.** The backup and the cluster shared one copy of a report, which the retention must delete and the backup must keep.

**Fix.** A backup copies the archived blocks, and checks each page. It keeps the records of their packs as spare, so after a hand-over the restored cluster still erases and deletes the old cluster's packs.
`--thin` gives the small backup. The command refuses a thin one that it did not ask for, as a node of 2.0.0 sends.

**Not chosen.** Pinning packs for each backup would end retention in the archive for anyone who backs up daily, and the cluster is never told that a backup was thrown away. A warning alone was tried, and kept nothing.

**Tests.** `TestABackupNeedsNothingOfTheOldClustersArchive` in `internal/server/node`, `internal/storage/history/whole_test.go`, and `TestAThinBackupReplacesNoneUnlessItWasAskedFor`.

**Cost.** A backup is as large as the history, needs the archive to be up, and restores to the disks first. Its snapshots have version 3, which 2.0.0 refuses. Backups that 2.0.0 took stay thin.
