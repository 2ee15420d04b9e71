# The founders of a grown cluster founded a second one

**How it showed.** A tester grew a cluster, drained its three founders, emptied their directories and started them together. In 3 of 4 runs they were ready, called every saved room unknown, and acknowledged reports that the real cluster never saw.

**Cause.** Several empty founders founded at once. Only a member's poll, which comes once a second, could stop them. The guards of a lone founder did not apply.

**Fix.** Every founder listens for 1.2 s first. Each notes the later members in `DIR.peers`, and with that and an empty directory it only looks for them.
Away from loopback, `status` also asks for a `--peers` that cannot found.

**Tests.** `TestTheEmptiedFoundersOfAGrownClusterFindIt`, `TestTheFoundersOfAGrownClusterCanStillRestoreABackup`, `TestAFounderThatCouldForgetItsClusterIsWarnedOf`.

**Not chosen.** Refusing joiners until the founders' flags have changed, as for a lone one: every cluster's growth would fail as it is documented. Having a new cluster step back when another's member polls it: a node that is left over would stop a restored cluster.

**Restores.** A tester found that founders now always join an old node that still runs, and said nothing of their `--restore`. They warn of it: `TestANodeThatJoinsSaysThatItsBackupWasNotRestored`.
A second restore under the same path waits for the old members until `DIR.peers` is deleted, as the log and the runbook say. Going by the backup's content would drop the guard whenever the regular job replaces the file.

**What remains.** Founders whose whole machines are replaced together, with the warning unheeded, while no other member reaches them for 1.2 s. Nothing that they have tells that from a first start.

**Cost.** Founding takes 1.2 s longer.
