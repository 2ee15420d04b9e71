# An emptied node joined a trial restore

**Found by** an independent test of operating a cluster.

**How it showed.** A trial ran on the machine of a node that had been replaced. Another node lost its disk and joined the trial. Both healthy nodes then stopped serving, and an acknowledged report was lost.

**Cause.** The node preferred any younger cluster of its origin to the one that listed it. The others then saw a successor at a member's address.

**Fix.** [A restore records whether it is a trial](../trial-or-replacement.md), and a node goes by that and by which cluster lists it. A change of members also names its cluster now, as an old map could send it to the trial.

**Tests.** `TestAnEmptiedNodeReturnsToItsClusterBesideATrial` and `TestAProcessChoosesItsOwnCluster`.

**Cost.** The cluster's map says whether it is a trial, and a change of members carries its cluster's id.
