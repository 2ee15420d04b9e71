# A node that had missed an edge's goodbye paused the allowance

Superseded by [a clock for each gateway](../gateway-clocks.md).

**How it showed.** An experiment stopped a node, then an edge, and started the node 130 s later. The rooms on its shards stayed provisional for `edge_missing`.

**Cause.** A starting node took the highest count of edges, its own file's included. The others remember a goodbye for only two minutes.

**Fix.** Each count goes with the time at which it last fell, in the signal and in the file. A starting node gives up a count that is older than another's, and takes none that is older than its own.

**Not chosen.** To believe any node that has been up for longer. One that started alone on an empty disk would then make the others forget their edges.

**Test.** `TestANodeThatWasAwayLearnsThatAnEdgeHasRetired` in `internal/ingest/presence`.

**Left over.** A running node that was cut off, and two ways in which a stale count won, are mended in [cluster version 4](stale-count-of-edges.md).
