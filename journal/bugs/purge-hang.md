# A purge that hung for ever

**How it showed.** One write of a purge's compaction failed. `Purge`, the next commit and `Close` then never returned. `TestFailureAtEveryWrite/purge` met it in 6 of 36 runs on a busy machine.

**Cause.** When a compaction fails, `engine.compact` stops the scheduler in a goroutine, and did not wait for it. The purge's second try could find the catalog fit and ask for a compaction just before that goroutine ran.
Nothing would then run or abandon the request, and it kept the catalog in use.

**Fix.** `compact` waits for the goroutine, and refuses an engine whose scheduler has stopped. The second try therefore reopens the catalog.

**Test.** `TestAPurgeWhoseCompactionFailsOnceEnds` forces the order with one core and a slow log.

**Cost.** None.
