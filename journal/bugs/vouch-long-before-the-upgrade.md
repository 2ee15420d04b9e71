# A vouch long before the upgrade was never mended

**Found by** a reading of [the first mending of 5.0.0's lanes](vouch-orphans-lanes-of-5.md).

**How it showed.** A home that a vouch had taken back under 5.0.0 did not list its further lanes, whose reports still got 200. If the upgrade was complete over ten minutes later, they were in no recording for good.

**Cause.** The mending asked for every lane of the retention, which was too much to do in the upgrade of every cluster that has had a vouch.

**Fix.** An era's number is the vouch's second. So after an older vouch the shard asks only for the lanes that had begun by then and have been used since, with ten minutes' margin. It does nothing if their reports would have expired. 5.0.0 gave lost ids out again, so there a home that is absent or was made anew takes its old id without the proof that the id was skipped. A room's tombstone still forbids that.

**Test.** `TestAVouchLongBeforeTheUpgradeIsMendedWithIt`, with a home that was kept, lost and made anew.

**Cost.** Such a shard is held for a round of calls as the upgrade completes. A session that 5.0.0 gave a second place meanwhile is then listed in both. A lane whose number its room has given out again on another shard, or whose room was made anew and has further lanes of its own, is still given up.
