# A repeat deleted verdicts that were issued after the erasure

Superseded by [numbered erasures](../numbered-erasures.md).

**How it showed.** An experiment erased a person, registered a past stay of theirs in another room, which was stored without the name, and issued a verdict on somebody else there. `erase again` deleted that verdict.

**Cause.** Erasing a name takes all of a room's notes, and a repeat concerns any room in which the person had joined by then.

**Fix.** From cluster version 4, if no note of the room lists the person among those whom it quotes, a repeat takes only the notes from before the erasure. Those go as they did the first time, since a ticket's own words can have the name.

**Test.** `TestARepeatSparesLaterNotesUnlessOneHasTheName` in `internal/cluster/shard`.

**Not changed.** After a 404, the repeat takes the name from a stay that began before the erasure and was loaded after it. A restored cluster cannot tell that from the renewal of a session that the backup lacks, and the person has asked for it.
