# One broken link stopped a drain or a rebuild for good

An independent test of the write path broke the link between two of four nodes, and drained a third. Six shards stayed `moving`. When that node died instead, eight shards never got their third copy back. That breaks P36.

**Cause.** Calls [went round a broken link](../detours.md), and Raft's messages did not, on the argument that Raft needs only a majority. That holds for a write. But a new copy is fed by the leader alone, and any copy that starts must hear its peers.

**Fix.** One-way messages take the way that calls take. A connection that carries them casts doubt on its way when it fails, since two nodes that share a group need make no call to each other once the cluster has hubs. `SendByAnyWay` is gone, as `Send` now does the same.

| option | why not |
| --- | --- |
| hand the lead to a copy that reaches the new one | The leader does not know which that is, and the new copy's testimony would still not arrive |
| have the planner choose another node | Of four nodes there is no other |
| go round the link only while a group moves | The new copy would fall behind as soon as it was counted as rebuilt, and a restart would still wait |

A broken link also no longer makes the copies at its ends anchor themselves to the third, whose death [would then strand them](majority-stays-stranded.md).

**Tests.** `TestADrainEndsBesideABrokenLink` and `TestMessagesGoRoundABrokenLinkThoughNoCallDoubtsIt`. On real processes the drain ends in 4 s. The rebuild ends 53 s after the death, and 54 s after it with all links whole. Among seven nodes with two broken links, they end in 2 s and 23 s.

**Cost.** A parcel of messages takes one more read of a map. While a link is broken, the node in between carries the log for it. A node now also searches for a dead peer that it only sends messages to, at most every 8 s in the end. A node of 5.0.0 still sends directly, so a move that needs its broken link ends once it is upgraded.
