# `erase again` took a renewed name if the backup closely followed its registration

Superseded by [numbered erasures](../numbered-erasures.md).

**How it showed.** `TestALateRepeatRemovesTheEarlierMeeting` failed once on a busy machine: the later meeting had as many lines as before, but not the same. That run kept no more, so this cause is inferred.

**Cause.** A renewal was noted only for a session that was registered by the backup's time. That is the shard's last tick, and a registration after it has its proposer's later time.

**Fix.** It is noted for any session that lay ahead in a lane from the backup.

**Test.** `TestARenewalCountsForASessionThatWasRegisteredJustBeforeTheBackup`.

**Cost.** None.
