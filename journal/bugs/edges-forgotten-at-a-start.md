# Windows closed before the edges were back

Superseded by [a clock for each gateway](../gateway-clocks.md).

**How it showed.** Experiments started the nodes and then, over an allowance later, the edges. Finals were overturned in two cases: after a clean stop of everything, and when a node with an empty disk had started 8 s before its peers.

**Cause.** A clean stop retired every edge, and only memory knew how lately. And a node listened to the others' counts for 5 s from its start, which passed while it waited to join.

**Fix.** From cluster version 4, a node that stops within 30 s of the last edge expects them all back, unless a node that stayed up says otherwise. The 5 s run from the joining, and each node's first signal counts whenever it comes.

**A second try.** An experiment showed that an edge which had been replaced in the last 2 minutes was then expected too, and paused the allowance. Now it is the most that ran together since 30 s last passed with no goodbye.

**Tests.** `TestACleanStopRemembersOnlyTheEdgesThatItStopped`, `TestWhenTheAllowanceRuns`, `TestANodeWithANewDiskLearnsOfTheEdgesHoweverLongItWaitsForItsPeers` and `TestANodeThatRestartsAloneExpectsNoRetiredEdge` in `internal/ingest/presence`.

**Cost.** A cluster that drops all its edges in such a stop waits for them as for dead ones. So does one that retires an edge under 30 s before it.
