# Reports were acknowledged for a room that had expired

**How it showed.** With a long `--token-life`, sessions in a further lane reported for more than the retention and 26 hours with no registration. Their reports were acknowledged, and the room was unknown.

**Cause.** A room lasts as long as its home lane, which saw registrations but not the further lanes' reports. 26 hours was taken as the longest life of a token.

**Fix.** The leader of a further lane that is older than the retention tells the home when the lane last changed, with the command KeepHome. A home with further lanes lasts 4 hours longer, which covers the telling.
A report in the same tick as an Expire also did not count as a use of its lane. It does now.

**Test.** `TestARoomIsKnownWhileItsReportsAreAcknowledged`, `TestAHomeOutlivesTheReportsOfItsFurtherLanes`, `TestAReportCountsAsUseAlsoJustAfterAnExpire`.

**Not done.** Keeping lanes for the tokens' life would keep every room's names on disk for up to a year, and tokens that are already out say nothing to the shard.

**Cost.** A command an hour for each such lane, at the default retention. It needs cluster version 3.

## A lane made at time 0

This was real too. A further lane that was made before its shard's first tick, by a process that did not trust its clock, was dated 0 and expired at that tick. The shard now refuses that, and the process waits for its clock and tries once more. The test is `TestNoLaneIsMadeWithoutATime`.
