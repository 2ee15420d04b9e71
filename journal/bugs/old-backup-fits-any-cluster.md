# A backup of 3.1.0 was taken for any cluster's

**Found by** an independent test of the operator's tools.

**How it showed.** A restore of production's backup took staging's audit logs, and an erased room was back. Staging's `backup` also replaced that file.

**Cause.** Such a backup names no cluster, and both checks gave it the benefit of the doubt.

**Fix.** The logs must have the request for a backup that ended within 12 hours after this one began. Another cluster's still pass if it took one of its own in that time, as the old logs say no more. `backup` leaves such a file alone unless the cluster was restored from it.

**Tests.** `TestAnEarlierReleasesBackupNeedsTheLogThatHasItsRequest`, and `TestABackupNeverReplacesAnotherClusters`, which used to allow that replacement.

**Cost.** A restore of such a backup needs the log of the process that served it, or `--trust-logs`. A regular job's file must be moved away once, after the upgrade.
