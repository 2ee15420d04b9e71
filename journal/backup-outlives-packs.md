# A backup that outlives its packs

**How it shows.** A backup refers to the archive for most reports. The cluster that it was taken from goes on deleting packs as they pass the retention. Restored later, the backup lacks those reports.

**Why it stays.** The backup and the cluster share one copy of a report. Retention promises that the archive loses it at a certain time, and a backup would have to keep it past that time. Both cannot hold for the same bytes.
Pinning packs for each backup would end retention in the archive for anyone who backs up daily, and the cluster is never told that a backup was thrown away. So a backup that must last needs bytes of its own, which is a copy of the archive.
Only reports that are past the old cluster's retention are affected, never one that it would still have served.

**What was done.** `backup` says this, and what to do, whenever its file refers to an archive. The restored cluster gives 503 and no part of such reports, counts the packs in `freezeframe_archive_missing_packs`, and goes on archiving.

**Tests.** `TestABackupSaysIfItLastsOnlyAsLongAsTheRetention`, `TestABackupWhosePacksHaveExpiredGivesNoPartOfThem`.
