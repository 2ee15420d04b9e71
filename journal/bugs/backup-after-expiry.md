# A restored cluster's backups failed for what had merely expired

**How it showed.** A review found it. The retention was shortened while a backup ran, so the archive deleted packs that the backup had yet to copy. That backup succeeded. Every backup of the cluster that was restored from it then exited with an error, for parts that "the archive had lost". An erasure during the backup did the same.

**Cause.** A backup keeps a reference for each part that it could not copy, so that tickets on it are refused. The next backup counted every such reference as damage.

**Fix.** A pack's record in a backup says whether parts of it were lacking for damage. Only those count again.

**Test.** `TestABackupGivesNoPartOfWhatTheArchiveLacks` in `internal/storage/history`.

**Cost.** None. Tickets on the parts that were left out still get 503 until the restored cluster expires or erases them too.
