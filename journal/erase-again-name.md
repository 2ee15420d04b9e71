# After `erase again`, a `left_at` brought the name back

**How it showed.** A person joined after the backup, and their name was erased. After the restore and the repeat, the backend's `left_at` registered them with the name.

**Cause.** The repeat did nothing if the backup lacked the person, or the room.

**Fix.** It leaves its tombstones all the same: in the room's lanes, in the place of a room that is absent, and for `erase person` on every shard. It still answers 404, and spares the room's notes.

**Test.** `TestARepeatedErasureHoldsForAPersonWhoJoinedAfterTheBackup`, `TestARepeatedErasureHoldsForARoomThatWasMadeAfterTheBackup`, `TestNothingErasedComesBack`.

**What remains.** A shard that is added after the repeat lacks the tombstones of people, until it is run again.

**Cost.** A few keys. Those of absent rooms and of people need cluster version 3.
