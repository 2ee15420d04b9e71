# A rolling restart invented an edge

Superseded by [a clock for each gateway](../gateway-clocks.md).

**How it showed.** In the fault harness (seed 302), every node came to expect three edges where two existed. The allowance was paused for the rest of the run, so each room with a silent client stayed provisional.

**Cause.** A goodbye took one from the count, and the return added one. A node that had just started also took the other nodes' counts, which could be from before the goodbye. The return then counted twice, and later restarts copied the mistake.

**Fix.** An edge that says goodbye keeps its place in the count for 2 minutes, and is only marked as having left. Nodes tell each other those marks, so hearing of a goodbye twice, or not at all, changes nothing.

**Test.** `TestRestartsNeitherInventNorHideAnEdge` restarts nodes and edges at overlapping times, with signals in any order.

**Cost.** The presence signal has a new key, which earlier releases ignore. A node that was down from before an edge retired until 2 minutes after takes it for dead, and pauses its shards' allowance for 10 minutes.
