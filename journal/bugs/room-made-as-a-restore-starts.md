# A room that was made as a restored cluster started counted as restored

Superseded by [numbered erasures](../numbered-erasures.md).

**How it showed.** The new `TestErasuresThatFoundNothingAreRepeatedAfterARestore` failed in about one run of three on a busy machine. `erase again` took sessions with an early `joined_at` from a room that had been made after the restore.

**Cause.** A lane is dated by its shard's time. Until a restored shard's first tick that is the backup's, so the room seemed older than the erasure.

**Fix.** From cluster version 4, such a lane also keeps its proposer's time, and erasures go by that.

**Not chosen.** Changing the lane's own date: expiry relies on its rising with the lanes' ids.

**Test.** `TestARoomThatIsMadeBeforeARestoredShardsFirstTickIsDatedAfterTheBackup`.
