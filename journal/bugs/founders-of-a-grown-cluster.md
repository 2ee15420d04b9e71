# The founders of a grown cluster founded a second one

Superseded by [init](../init.md).

**How it showed.** An experiment grew a cluster, drained its three founders, emptied their directories and started them together. In 3 of 4 runs they were ready, called every saved room unknown, and acknowledged reports that the real cluster never saw.

**Cause.** Several empty founders founded at once. Only a member's poll, which comes once a second, could stop them. The guards of a lone founder did not apply.

**Fix.** Every founder listens for 1.2 s first. Each notes the later members in `DIR.peers`, and with that and an empty directory it only looks for them.
Away from loopback, `status` also asks for a `--peers` that cannot found.

**Tests.** `TestTheEmptiedFoundersOfAGrownClusterFindIt`, `TestTheFoundersOfAGrownClusterCanStillRestoreABackup`, `TestAFounderThatCouldForgetItsClusterIsWarnedOf`.

**Not chosen.** Refusing joiners until the founders' flags have changed, as for a lone one: every cluster's growth would fail as it is documented. Having a new cluster step back when another's member polls it: a node that is left over would stop a restored cluster.

**Restores.** An experiment found two bugs that this left. Founders always joined an old node that still ran, and the `vouch` that `status` then advised lost rooms that the backup had. And a second restore under the same path waited for ever for the old members.
A warning and a step in the runbook were tried first, and mended neither. Now the founders ask the members that they had. They restore if those are empty. If the old cluster runs and cannot take them back whole, or may be down or cut off, they refuse to start.
Tests: `TestALaterBackupIsRestoredOnceEveryNodeIsEmpty`, `TestTheSameBackupIsRestoredOnceEveryNodeIsEmpty`, `TestFoundersRefuseARestoreWhileAnOldNodeRuns`, `TestFoundersThatKeptTheirRestoreFoundNoSecondCluster`, `TestFoundersThatKeptTheirRestoreFindTheirCluster`, `TestANodeThatJoinsSaysThatItsBackupWasNotRestored`.

**Failed try.** The founders also restored if the backup had been replaced and the other members' machines refused connections for 15 s. An experiment first cut those off by a proxy that closed each connection (`TestAMemberWhoseConnectionsAreClosedIsNotTakenForGone`).
A review then showed that the rule itself is wrong: the regular job replaces the file, and members can be down for longer. It is gone, and the refusal says which file to delete.
`TestALaterBackupUnderTheSamePathIsRestoredOnlyOnTheOperatorsWord`.

**What remains.** Founders whose whole machines are replaced together, with the warning unheeded, while no other member reaches them for 1.2 s. `TestFoundersOnNewMachinesFoundNoSecondCluster` is expected to fail.

**Why no founder can tell.** Take two histories. In A, the founders start for the first time. In B, they ran, the cluster grew, and they start on new machines while the other members are down.
A founder acts on its command line, its machine's files and the messages that it gets. The command lines are equal, the files are those of a new machine, and in both only the other empty founders answer, for as long as the members stay down.
So it does the same in both. It must found in A within some time, and the members in B can be down for longer. An archive is optional, and clusters may share one, so it does not part them either.

A fix must therefore make the two differ, by a step of the operator's in one of them:

| step | why not |
| --- | --- |
| in A: a command that founds, given once. A flag would stay in the command line | Every deployment and restore that starts `node` as documented would wait for ever |
| in B: no node joins until a founder has been restarted with other `--peers` | With one of three founders dead, adding its heir would need the restart of a second, which stops every shard. `status` asks for this step after the join instead |

**Cost.** Founding takes 1.2 s longer. A second restore under the same path, without the other members, is refused after 30 s until `DIR.peers` is deleted.
