# The backup from before an upgrade restored a stranger

**Found by** an independent test of operating a cluster.

**How it showed.** A cluster was upgraded from 3.1.0, and later restored from the backup that the upgrade asks for. It refused every renewed token, and two old nodes that woke went on acknowledging reports.

**Cause.** Such a backup names no cluster, so the restored one began an origin of its own.

**Fix.** It gets an origin that stands for any cluster that is old enough. All ids so far were odd, and new clusters now get even ones, so the token of a cluster that is founded by mistake still gets 503. Reading the origin from the audit logs would not have helped a restore without them.

**Tests.** `TestTheTokensOfAnUpgradedClusterHoldAfterARestoreOfItsEarlierBackup`, and `TestLeftoversStopBesideTheRestoreOfABackupThatNamesNoCluster`.

**Cost.** Such a cluster cannot tell two older clusters with one signing key apart.
