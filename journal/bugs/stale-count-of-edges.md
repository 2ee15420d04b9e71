# Nodes kept, or imposed, a stale count of edges

Superseded by [a clock for each gateway](../gateway-clocks.md).

**How it showed.** A review of [an earlier fix](retired-edge.md) found that a running node which was cut off during an edge's goodbye paused the allowance for 10 minutes.
Another suspected that a node which had counted more goodbyes could impose its count, and a test confirmed it both ways. After a restart of all nodes they expected 30 edges of 29, which delays finals,
or no longer expected a dead one, which makes its clients' reports late.

**Cause.** Only a starting node listened to the others. Counts were ordered by one time, which each goodbye moved on by a second, so 28 at once put it half a minute ahead. A count that rose again had no date.

**Fix.** From cluster version 4 a count also has the real time of its last fall, and when all its edges were last heard. It is out of date only if another fell after both.
A running node that lacks edges takes the goodbyes that it missed. It takes no count from a node that gave an edge up, as that may be the one that was cut off.

An experiment then had a node hang through a goodbye. On waking it read the edge's earlier signals as new, and so refused the others' word. What a node hears within 3 s of waking now dates nothing: `TestANodeThatHungLearnsThatAnEdgeHasRetired`.
After a hang of over 2 minutes the others no longer name the edge, and the node waits 2 minutes for it.
An experiment showed the same when only the link to the node stalled, so that its own ticks had no gap. The first 3 s of signals from an edge that had been silent with no goodbye now date nothing either: `TestANodeWhoseLinkStalledLearnsThatAnEdgeHasRetired`.
The root remains: a signal has no time of sending, so a backlog that takes over 3 s to arrive still counts as new.

**Not chosen.** To let running nodes take a higher count too. One that cannot hear an edge which the others do would then pause for good.

**Tests.** `TestANodeThatWasCutOffLearnsThatAnEdgeHasRetired`, `TestANodeThatWasCutOffMakesNoOtherForgetAnEdge` and `TestNoStaleCountOfEdgesIsImposed` in `internal/ingest/presence`.

**Cost.** A second small file, and one more write of both when the last missing edge is back.
