# One viewer's overlapping reports hid an outage

**How it showed.** A host's uplink was out for 500 viewers. One more viewer sent 1,500 healthy reports on those seconds, and the host's ticket was a final "No episode".

**Cause.** The search for a sender's episodes starts from a grid, which adds up the time of all reports. That viewer counted as 1,500.

**Fix.** In a second on which one session's reports come to more than four seconds, it counts for nothing. The grid's sums cannot say who that is, and the reports may lie in any blocks. So a set keeps overlapping reports as intervals of their own,
a lane looks for sessions with three intervals at one instant, and takes their surplus out of its answer. The rule depends on the reports alone, so lanes, seals and `diagnose` agree.

**Not chosen.** To refuse such reports: a clock that is set back overlaps too, and which came first would decide. To cap each set's sums: the answer would depend on the seals.

**Tests.** `TestOverlappingReportsDoNotOutvoteAnAudience` in `internal/query/offline`; `TestOverlappingReportsCountAlikeHoweverTheyAreSealed` in `internal/cluster/shard`.

**Cost.** Each grid also reads its blocks' intervals of watching, 8 bytes for each session and block. A viewer can still count four times.

## Lanes and windows of earlier releases

**Stored windows.** Those of 2.0.0 have joined the overlaps within each block. To rebuild them all would have a ticket on an old keynote decode tens of millions of reports.
A joined overlap still shows, as a shape's time watched is more than its intervals cover, so only such a set is rebuilt. New sets carry a mark that 2.0.0 passes over, and are never checked.
A surplus of under a second, and 20 ms for each session of that shape, goes unnoticed in a block.

**A lane of 2.0.0 in mid-upgrade.** To refuse all its grids would refuse all senders' tickets. Its probes count each session once, so the asker probes the 16 most troubled streams, and gives 503 if the grid has half as many viewers again and four more.
That costs a round for each such grid.

**Tests.** `TestOverlappingReportsHideNoOutageInWindowsOfReleaseTwo`, on a shard that 2.0.0 wrote, and `TestOverlappingReportsHideNoOutageAtLanesOfReleaseTwo`.
