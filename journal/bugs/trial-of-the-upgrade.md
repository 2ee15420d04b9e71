# A rehearsal of the upgrade acknowledges the running cluster's reports

**Found by** an independent test of the operator's tools.

**How it showed.** A trial beside an upgraded cluster took the tokens that 3.1.0 had issued. And a restore by 4.0.0 beside a cluster that still ran 3.1.0 was no trial at all.

**Cause.** That release names its cluster neither in tokens nor in backups, and its nodes nowhere.

**Fix.** A trial refuses every token that names no cluster.

**Test.** `TestTokenFormatIsStable`.

**Cost.** None.

**What failed, or is left.** With no address to ask, a restore of such a backup cannot tell a rehearsal from a disaster, and takes itself for the replacement. The restored nodes are given the same bytes in both, and hear the same. Only the operator's word could tell them apart. Requiring it would break every documented restore of such a backup, and making it a trial would refuse the clients after a failed upgrade, which is what that backup is for. So `init` says what it has assumed, and takes `--as trial`.

`TestARestoreOfAnEarlierReleasesBackupBesideItsClusterIsATrial` shows it, and is expected to fail.
