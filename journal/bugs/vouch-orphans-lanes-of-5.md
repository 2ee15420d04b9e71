# A vouch still orphaned the lanes that 5.0.0 had made

**Found by** an independent test of the fix for [orphaned lanes](vouch-orphans-lanes.md).

**How it showed.** After the upgrade, a vouch took a home back to before some rooms of 5.0.0. 36 of 156 reports that got 200 afterwards were in no recording.

**Cause.** A lane was offered to its home by the date of its last registration, which those of 5.0.0 lack. And a disk from before the upgrade replayed the vouch at version 7, so it began no era.

**Fix.** [The date of the lane's last change stands in](../one-shard-goes-back.md#lanes-and-disks-of-500), and the entry that raises a shard's version begins the era of a recent vouch.

**Test.** `TestAHomeThatWentBackToBeforeTheUpgradeReclaimsTheLanesOfThatTime`.

**Cost.** After a vouch, a lane of 5.0.0 that still takes reports is listed again, at 8 bytes a session. A shard that had a vouch in the last ten minutes of the upgrade is held once more as that ends.
