# A lone node with a bad segment header could not be vouched for

One bit flipped in the header of its only segment. Its history was whole, but it had no leader for good.

**Cause.** The whole segment was dropped, and the members with it. A vouch ignored a copy that knew no members.

**Fix.** Frames behind a bad header are read, as each has its own checksum, so nothing is lost. If a log is gone altogether, a vouch takes the members from the map, and the copy whose history reaches furthest goes first.

**Tests.** `TestALoneNodeWithADamagedSegmentHeaderCanBeVouchedFor`, `TestHistoryOutlivesTheLossOfEveryLog`, and two cases of `TestCorruptions` that now keep all nine entries.

**Cost.** None.
