# A restarted edge served a trial restore

**Found by** an independent test of operating a cluster.

**How it showed.** A trial ran at one of an edge's three peers. In 20 restarts of the edge, 10 acknowledged reports went to the trial.

**Cause.** The edge kept the first map that any peer returned, and the trial took the same tokens.

**Fix.** An edge hears all its peers, and [chooses as a node does](../trial-or-replacement.md). A trial refuses the running cluster's tokens. The first version compared maps by pointer, and took one cluster for several. With three peers a later try soon passed, so only a test with many nodes showed it.

**Tests.** `TestAnEdgeNeverServesATrialOnAFormerNodesMachine`, `TestATrialRestoreNamesTheClusterThatRunsAndLeavesItServing` and `TestEqualMapsAreOneCluster`.

**Cost.** An edge that starts asks all its peers, and not only the first that answers.
