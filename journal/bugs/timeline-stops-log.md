# A timeline stopped a shard's log

**How it showed.** A timeline of a sender of 256 tracks held its lane for 25 s, and Apply waited.

**The cause.** The lane laid out each sender's reports under its lock, and read the whole sender again for each track. Nothing heeded the deadline.

**The fix.** `scan.Draft` only collects the rows under the lock, and `Finish` lays them out after it. The sender is read once, and a flood has fewer of its tracks listed. A lane checks the deadline before each sender and each probe.

**Tests.** `TestATimelineOfASenderOfManyTracksDoesNotStopTheLog` counts the bytes allocated and applies a report in between; `TestALaneStartsNoProbeThatNobodyWaitsFor`.

**Cost.** None. Grids and probes still run under the lock, as they read windows that Apply changes.
