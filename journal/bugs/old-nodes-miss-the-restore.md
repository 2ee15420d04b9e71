# Nodes of another release missed a restore

**Found by** an independent test of the operator's tools.

**How it showed.** Three of five nodes were lost in mid-upgrade, and restored in place with the new release. The other two woke, and acknowledged reports in 25 of 40 rooms, which the restored cluster never got. A restore with the earlier release lost as many.

**Cause.** A process learns of its successor from a poll. A cluster refuses all calls of the releases that it has left behind, and makes no connection to them.

**Fix.** A poll between two clusters passes whatever their versions. A node answers any release that names another cluster, and a process that finds an earlier release at a member's address polls it on a connection of its own. It believes only another cluster's answer. So an old process of the same cluster stays shut out, and holds up no version.
A restore also greets the backup's nodes in that way, or it would no longer have seen that a cluster of 4.0.0 still runs.

**Tests.** `TestARestoreIsNoticedByAProcessOfAnotherRelease` in `internal/cluster/membership`, and `TestSomeCallsPassBetweenAnyReleases` in `internal/cluster/rpc`.
On real processes the old nodes acknowledged 0 of 40, in each of four runs: against 4.0.0 and against 5.0.0, with this release as the restored one and as the old one.

**Left.** Nothing here helps between 4.0.0 and 5.0.0 themselves, and releases before 4.0.0 look for no successor.

**Cost.** The poll and its answer can never change their form.
