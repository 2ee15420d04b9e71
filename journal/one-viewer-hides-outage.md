# One viewer's overlapping reports hid an outage

**How it showed.** A host's uplink was out for 500 viewers. One more viewer sent 1,500 healthy reports on those seconds, and the host's ticket was a final "No episode".

**Cause.** The search for a sender's episodes starts from a grid, which adds up the time of all reports. That viewer counted as 1,500.

**Fix.** In a second on which one session's reports come to more than four seconds, it counts for nothing. The grid's sums cannot say who that is, and the reports may lie in any blocks. So a set keeps overlapping reports as intervals of their own,
a lane looks for sessions with three intervals at one instant, and takes their surplus out of its answer. The rule depends on the reports alone, so lanes, seals and `diagnose` agree.

**Not chosen.** To refuse such reports: a clock that is set back overlaps too, and which came first would decide. To cap each set's sums: the answer would depend on the seals.

**Tests.** `TestOverlappingReportsDoNotOutvoteAnAudience` in `internal/query/offline`; `TestOverlappingReportsCountAlikeHoweverTheyAreSealed` in `internal/cluster/shard`.

**Cost.** Each grid also reads its blocks' intervals of watching, 8 bytes for each session and block. No format changes. A viewer can still count four times.

## Still open: lanes and windows of earlier releases

Overlapping reports still count many times in two places, so a host's ticket can be "No episode" there.

- During an upgrade, at a lane of an earlier release. That answers only if no upgraded copy does in time.
- In the windows that an earlier release stored for a large lane or a gallery, until they expire. Those have joined the overlaps within each block.

Neither answer shows the asker who overlapped. To refuse every grid from an old lane would refuse all senders' tickets in every upgrade of more than three nodes.
To rebuild all old windows from the reports would have each ticket on an old keynote decode tens of millions. `TestOverlappingReportsHideNoOutageAtLanesOfReleaseTwo` in `internal/query/offline` is expected to fail.
