# `erase room` gave up at once when the cluster was partly away

**Found by** a review of the operator's commands.

**How it showed.** After all three nodes had crashed and one had started, the command failed at its first 503, though its help promises two minutes of tries.

**Cause.** [A repeat must say when the first try was](retried-erasure.md), so the command asked for the time, and without one it tried only once. But a node that has started while its peers are down gives no time either.

**Fix.** Before a repeat it asks again, and takes off what has passed since the first try. That try still needs no time, so a node with a wrong clock erases as before.

**Test.** `TestARoomsErasureIsRepeatedThoughTheClusterGaveNoTimeAtFirst`.

**Cost.** In such an outage the command takes two minutes to fail.
