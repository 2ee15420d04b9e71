# A restore repeated an erasure that was only rehearsed

**Found by** an independent test of the fixes to restores.

**How it showed.** A rehearsal could not reach the cluster during `init`, and a room was erased in it for practice. A later real restore with all the logs destroyed that room. Conversely, a backup from before 4.0.0 could not be restored with its erasures once one node's log was lost.

**Cause.** Where the logs could not show whose they were, one fix had chosen to repeat everything, and another to refuse with no way on.

**Fix.** In both cases `init` refuses and says why, and `--trust-logs` gives the operator's word.

**Test.** `TestARehearsalsLogsDoNotStandForTheClusters`, and the test of `readErasures`.

**Cost.** A true replacement's logs need that flag if the old cluster came back beside it.

**What failed, or is left.** Dropping the younger cluster's erasures [brought an erased room back](replacement-taken-for-rehearsal.md). Such a rehearsal [still passed for a replacement](rehearsal-still-erases.md) if the cluster made no erasure after it. Another cluster's logs still pass for a backup from before 4.0.0 if it took a backup at the same time. That window was 12 hours, and is now two minutes, and a second more for each 100 KiB of the backup. Within it, the two logs can be the same bytes. Asking for `--trust-logs` always would break every documented restore of such a backup.

`TestAnEarlierReleasesBackupRefusesTheLogsOfAnotherClusterThatTookOneAtTheSameTime` showed the last, and was marked as a known bug in 4.0.0.

**Since 5.0.0** such a backup always needs `--trust-logs`, and that test passes. A wrong restore destroys rooms and serves erased ones, which is worse than one more flag on a rare command. The search for the backup's request stays, but only words the refusal, so that the operator sees whether the logs fit at all.
