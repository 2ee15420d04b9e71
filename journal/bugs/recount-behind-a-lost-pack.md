# One damaged pack stopped the count after an upgrade

**How it showed.** An experiment inverted one byte of a pack that held history of 1.0.0, and upgraded. Every verdict on the time before the upgrade that needed other rooms stayed `provisional`.
By the same code, no later room of that shard had its incidents judged again.

**Cause.** The recount went through lanes in order, and tried one that it could not read for ever.

**Fix.** Such a lane is deferred in the log, with its time, and the pass goes on. The leader tries the deferred lanes in turn. Only verdicts on a deferred lane's time wait for its votes.

**Test.** `TestALostPackHoldsUpOnlyItsOwnTimesRecount` in `internal/cluster/shard`, which also puts the pack back.

**Not chosen.** Counting on without the lane. Its pack may come back, and finals would have been given on part of the evidence.

**Cost.** Verdicts that need other rooms within 15 minutes of the unreadable room still wait, on any relay, as its relays are in the pack too. The experiment's rooms all shared that time.
With 1,024 lanes deferred on a shard, the pass waits as before.
