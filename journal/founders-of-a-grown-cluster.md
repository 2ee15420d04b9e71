# The founders of a grown cluster founded a second one

**How it showed.** A tester grew a cluster, drained its three founders, emptied their directories and started them together. In 3 of 4 runs they were ready, called every saved room unknown, and acknowledged reports that the real cluster never saw.

**Cause.** Several empty founders founded at once. Only a member's poll, which comes once a second, could stop them. The guards of a lone founder did not apply.

**Fix.** Every founder listens for 1.2 s first. Each notes the later members in `DIR.peers`, and with that and an empty directory it only looks for them.
Away from loopback, `status` also asks for a `--peers` that cannot found.

**Tests.** `TestTheEmptiedFoundersOfAGrownClusterFindIt`, `TestTheFoundersOfAGrownClusterCanStillRestoreABackup`, `TestAFounderThatCouldForgetItsClusterIsWarnedOf`.

**Not chosen.** Refusing joiners until the founders' flags have changed, as for a lone one: every cluster's growth would fail as it is documented. Having a new cluster step back when another's member polls it: a node that is left over would stop a restored cluster.

**Restores.** A tester found two bugs that this left. Founders always joined an old node that still ran, and the `vouch` that `status` then advised lost rooms that the backup had. And a second restore under the same path waited for ever for the old members.
A warning and a step in the runbook were tried first, and mended neither. Now the founders ask the members that they had. They restore if those are empty, or if the backup was replaced and nothing listens there for 15 s. If the old cluster runs and cannot take them back whole, or may be cut off, they refuse to start.
Going by the backup's content alone would drop the guard whenever the regular job replaces the file.
Tests: `TestALaterBackupIsRestoredUnderTheSamePath`, `TestTheSameBackupIsRestoredOnceEveryNodeIsEmpty`, `TestFoundersRefuseARestoreWhileAnOldNodeRuns`, `TestFoundersThatKeptTheirRestoreFoundNoSecondCluster`, `TestFoundersThatKeptTheirRestoreFindTheirCluster`, `TestANodeThatJoinsSaysThatItsBackupWasNotRestored`.

**What remains.** Founders whose whole machines are replaced together, with the warning unheeded, while no other member reaches them for 1.2 s. Nothing that they have tells that from a first start. `TestFoundersOnNewMachinesFoundNoSecondCluster` is expected to fail.
Likewise founders that all lose their disks with a kept `--restore` whose file has been replaced, while every other member's process is down for 15 s: those are the very steps of a restore.

**Cost.** Founding takes 1.2 s longer.

**A gap.** A third tester cut the members off by a proxy that closed each connection, and any quick failure counted as gone. Now only a refused connection does: `TestAMemberWhoseConnectionsAreClosedIsNotTakenForGone`.
