# The monitor's node judged every case

**Found by** the profiles of the storm among 1.5 million, read for each node.

**How it showed.** From 130 s to the end of the run, one node had 4.3 of its 5 cores busy and the others 3.1. It had nearly all of the tickets' queues.

**Cause.** A case went to the first copy of its shard that answered a poll. In a small cluster the monitor's own node has a copy of every shard, and answers first.
Also, an overdue case may start a relay's watermark only 10 s after it was first listed. One that needed to was judged in vain up to twice more in that time.

**Fix.** A room's case goes to the copy that the room's id picks, unless that is slow, behind or silent for 25 ms. An overdue case that has not closed, and has no open incident, waits out the 10 s unless its trouble grows by half.

**Test.** `TestRoomsCasesAreSpreadOverTheCopiesThatAnswer` and `TestAnOverdueCaseIsNotJudgedAgainBeforeItMayCloseUnlessItHasGrown`.

**Cost.** A case that could have closed within those 10 s turns final up to 8 s later. A keynote's own case and its relays' may now be on two nodes, which each hear a jury. [The entry on the monitor's node](../the-monitors-node.md) has the gain.
