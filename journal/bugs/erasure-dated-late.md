# `erase again` took a meeting that the erasure had spared

Superseded by [numbered erasures](../numbered-erasures.md).

**How it showed.** A review. An erasure frees the room's id and then sweeps all shards, which can take seconds. Its audit entry had only the time of the request's end, so the repeat counted a meeting that began during the sweep as erased.

**Fix.** The entry's `from` is now the time that the room's home gave the erasure, which is later than every registration that it took. If there was nothing to erase, it is the time before the look.
`erase again` has always preferred that field, so older logs and older commands work as they did.

**Tried.** The request's start would bring back what was registered while it queued. For `erase person`, so would the time of its first tombstone: it reads the index after the sweep, and takes what it finds there.
So it had the time of its last room, which never leaves a name that the erasure took.

**Test.** `TestARepeatSparesWhatBeganBeforeTheErasuresRequestEnded`. **Cost.** None.

**What that left.** A review: if the person joined another room while `erase person` worked through theirs, the erasure spared that session and the repeat took its name. No one time parts the two.
The entry now has the time of the tombstones. After the rooms, the index is read once more, and each room with a session that joined later gets an `erase_name` entry with its own time, which every release's `erase again` repeats.
Tests: `TestARepeatSparesARoomThatAPersonJoinedDuringTheirErasure`, `TestARepeatTakesWhatAPersonsErasureTookAfterItBegan`. It costs that search, and a synced line for each such room.

**Not chosen.** Listing every room in the one entry: a line of thousands is cut by service managers, and an earlier release's command would pass the list over.
