# After a vouch, an erased room stayed in the archive

**Found by** an independent test of the fixes to vouches.

**How it showed.** One node was down while a meeting was archived, and the other two then lost their disks. After the vouch, the room's erasure succeeded, and its reports of that time stayed in their pack. The shard also wrote no pack for as long as the node had been away.

**Cause.** Those packs are of commits that the new log gives out again. A copy took itself for behind, and waited until the log had got that far. It then saw blocks that seemed younger than the erasure, and spared them, as a lane can go on after it was emptied.

**Fix.** A copy that finds a pack ahead of it asks how far the log is committed. A pack is written only after its commits, so one that is still ahead was given up, and is taken into the catalog at once. A dropped lane's part of any new pack is overwritten unless the copy has later blocks of that lane.

**Tests.** `TestAnErasureReachesThePacksOfCommitsThatAVouchGaveUp` and `TestThePacksOfCommitsThatAVouchGaveUpHoldUpNoLaterOne`. `TestACopyWaitsForAPackThatItsGroupHasCommitted` guards the copy that is only behind.

**Cost.** One read of the log's commit index in each round in which a copy waits for a pack.

**What was left.** A room whose reports only the lost copies had stays in those packs until it expires, as no catalog can say whose lane that was. Its erasure gets 404 if the room is unknown. `TestARoomThatOnlyLostCopiesHadLeavesTheArchive` was marked as a known bug in 4.0.0.
Emptying all of such a pack was not built. Once the new log has passed it, it looks like one of a peer that cuts its blocks differently, and may be that peer's only copy.

## Overwriting what was given up

**Fix.** The reports of lost commits are overwritten as their pack is linked, with no erasure. [Erased data returns](../erased-data-returns.md#the-archive) says how a copy knows them, also once the log has passed the pack. `TestARoomThatOnlyLostCopiesHadLeavesTheArchive` passes, also if the lane's id was given out again, and `TestACopyThatAVouchLeftOutOverwritesNothing` guards the copy that must not judge.

**Cost.** One search of the catalog for each extent of a new pack. A thin backup from before the vouch loses the reports that the vouch gave up.
