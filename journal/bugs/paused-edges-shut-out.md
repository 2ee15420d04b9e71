# Edges that paused for 8 s were shut out

**Found by** an independent test of the upgrade. [It had been fixed once before](old-edge-cut-off.md), by a list of edges that went with a later design.

**How it showed.** The nodes were upgraded, and both old edges were paused for 8 s. The cluster's version rose. The edges then refused every report, and no node could go back.

**Cause.** Five seconds of silence were taken for the end of all old edges.

**Fix.** The nodes already know each gateway's port, knock at those that fall silent, tell each other, and keep the list through restarts. A signal now names its release. The version waits for every edge in that list that is not known to be upgraded, and `status` names them.

| the edge | holds the version |
| --- | --- |
| says goodbye, or signals as the new release | no longer |
| has a port that refuses | for 30 s, in which a supervisor may start it again |
| is paused, cut off or has vanished | for ten minutes, which is as long as its clients keep their reports |

**Not chosen.** A command with which the operator ends the upgrade would never guess, but is a new step, and scripts that wait for the version would hang. To wait for ever lets one vanished machine keep every fix that needs the version from working.

**Tests.** `TestTheVersionWaitsForAPausedEdgeOfTheReleaseBefore` in `test/cluster`, and `TestAnOldEdgeIsAwaitedWhileItMayReturn` in `internal/cluster/wayin`. With real edges of 5.0.0, both served after the pause, a node went back, and a killed edge held the version for 32 s.

**Cost.** An edge that is killed and replaced under another name delays the end of the upgrade by those times. One behind a firewall that refuses connections counts as crashed.
