# An emptied member still joined a trial

**Found by** an independent test of the fixes to restores.

**How it showed.** Two of three founders had been replaced, and a trial ran on both machines. The third lost its disk, joined the trial, and acknowledged reports there.

**Cause.** Our first rule let a node join a trial that had all its other peers. The node decided before its own cluster had called it.

**Fix.** A trial takes only the nodes that it lists. Waiting for a call would have failed while the cluster is down.

**Tests.** `TestAProcessChoosesItsOwnCluster`.

**Cost.** A trial cannot grow.
