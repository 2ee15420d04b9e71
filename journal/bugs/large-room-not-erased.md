# A very large room could not be erased

**Found by** an independent test of the limits.

**How it showed.** On an idle cluster, `erase room` failed on two million sessions after its two minutes, and running it again hardly helped. Meanwhile the id took no registration.

**Cause.** Up to 16 lanes of each shard told the one home of their sessions at once. The home refused some, and the first refusal cancelled the rest before their lanes were removed. The command also sent each try to three nodes, as its first answer took over 2 s. The last step listed all the id's tombstones in one call that had 5 s.

**Fix.** See [erasures in steps](../erasures-in-steps.md). That room now goes in one run of the command, which took 82 s on a machine with other work.

**Tests.** `TestEachTryAtErasingALargeRoomGoesOnFromTheLast` and `TestThePagesOfARoomHaveEachSessionOnceAndARestoreWritesThemOnce`. Neither has a room of that size, so the limit on lanes at once is shown only by the original script.

**Cost.** A room of over 1,000 takes one more command for each 50,000 sessions.
