# Three reports at the highest seq ended every node

**How it showed.** A report with the highest `seq` and no exchange, and then its two predecessors, panicked Apply on all three copies, and again at every start.

**The cause.** `clock.Place` lets such a report wait for the next `seq`. `loose.prune` knew that no such `seq` can come, and dropped the report's stamp. The next neighbour placed it again from a stamp that was gone.

**The fix.** `prune` counts the `seq` after the highest as missing, as `Place` does. That alone opens a log that holds the reports, but not a state that was sealed between the second and the third:
it has the waiting report and no stamp. No report can move such a one, so it keeps its place.

**Tests.** `TestAReportWithTheHighestSeqStopsNoReplica`, `TestAStateThatLacksAWaitingReportsStampTakesMore` on a state that 2.0.0's code wrote, and the seeded `TestOddSeqsAreSavedOnceAndPlacedAlike`.

**Cost.** Up to 129 more stamps for such a session. It waits for no cluster version, as the old behaviour is a crash.
