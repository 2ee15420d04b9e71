# Growth under overload

**How it showed.** `TestNothingErasedComesBack` waited two minutes in vain for its cluster to grow, under the race detector at a load of 100.

**Wrong guess.** I first suspected the timers that follow the round trip. They were 0 in the traces. Side by side, growth took 10 to 17 s at `52f7eee3`, which lacks them, and 11 to 16 s with them.

**The cause.** With six copies of the test on four busy cores, all copies of a shard were seconds behind its log, the leader too. Three steps of growth each needed a copy that is current, which is within half a second: a learner's promotion, the handover by a leader that is leaving, and the word that a shard knows of the new ones. A learner was seen to wait while it was ahead of every voter. So an overloaded cluster might never get the relief of a new node.

**The fix.** For a move, it is enough that a copy has the log and has applied what its leader had within the last second. Any open copy may say how many shards it knows of. `TestAMoveEndsThoughNoCopyIsCurrent` gives up after a minute without the first change, and passes in 10 s with it.

**What it did not gain.** The starved test grew in 20 to 51 s before, at a load near 130, and in 15 to 69 s with the first change, at a load near 200. That shows no gain, and no run reached two minutes. Most of the time went to the learner's replay, and up to 23 s to the wait that the second change removes.

**What is left.** Under the race detector Pebble takes a stack trace for each table that it reads, which was 16% of the test's CPU. In the starved runs most erasures ran out of time and were tried again. A cache of the catalog's reads might shorten both, and was not built.
