# After `erase again`, a `left_at` brought the name back

What this says of `erase again` is superseded by [numbered erasures](../numbered-erasures.md).

**How it showed.** A person joined after the backup, and their name was erased. After the restore and the repeat, the backend's `left_at` registered them with the name.

**Cause.** The repeat did nothing if the backup lacked the person, or the room.

**Fix.** It leaves its tombstones all the same: in the room's lanes, in the place of a room that is absent, and for `erase person` on every shard. It still answers 404, and spares the room's notes.

**Test.** `TestARepeatedErasureHoldsForAPersonWhoJoinedAfterTheBackup`, `TestARepeatedErasureHoldsForARoomThatWasMadeAfterTheBackup`, `TestNothingErasedComesBack`.

The leader of an added shard copies the tombstones of people from shard 0, as it begins to lead and then hourly. The test is `TestAnAddedShardKnowsWhoWasErased`.

**What cannot be told apart.** A name is erased in a room, then the room, and then the same session is registered without `left_at`. That is a token's renewal by a backend that knows of neither, or an operator loading the room again, which the runbook allows and the fault harness does. The requests are the same bytes, so no rule serves both. It counts as loading. After `erase person` the name stays out in both.
Likewise, the `left_at` of a session that was registered over an hour ahead looks like that of the id's next meeting, once the room's session ids are gone.

**Cost.** A few keys. Those of absent rooms and of people need cluster version 3.
