# A short cut in mid-upgrade locked the old edges out

The counting of edges is superseded by [a clock for each gateway](../gateway-clocks.md), and the rolling upgrade by [the upgrade with one stop](../one-stop-upgrade.md).

**How it showed.** An experiment upgraded the nodes, and cut the old edges from them for 7 s. The cluster's version rose, and those edges were refused until they were upgraded.

**Cause.** Five seconds of silence counted as the end of all old edges, goodbye or not.

**Fix.** While an edge is missing with no goodbye, it takes 10 minutes, as for the lateness allowance.

A review then saw that a new edge which started during the cut filled the count at once. A silent edge is now missing for 2 minutes whatever the count, by when it has let its clients go.

**Tests.** `TestAMissingEdgesSilenceDoesNotShowThatOldReleasesAreGone`, and a case of `TestWhenTheAllowanceRuns`.

**Cost.** An edge that is killed in an upgrade, and not replaced, delays the new version by 10 minutes. One that is replaced under another name delays it by 2.
