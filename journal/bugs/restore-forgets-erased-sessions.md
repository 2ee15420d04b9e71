# After a restore, a renewal brought an erased name back

**Found by** the seeded model of erasures.

**How it showed.** A session was registered after the backup, and its name was erased. The restored cluster stored the name again when the backend renewed the token without `joined_at`.

**Cause.** The audit logs had only an erasure's ids and time, so the restore could not tell that session from a new one.

**Fix.** The list of erasures, and so the logs, carry the tombstones of the sessions whose name was taken. A restore gives them to every shard.

**Test.** `TestARestoreKnowsTheErasedSessionsThatItsBackupLacks`.

**Cost.** About 50 bytes of each node's log for each such session, and one more read for each room of an erasure. After a restore that repeats one, every registration reads three more keys until those tombstones expire.

## An erased room's sessions

These were left out at first, as there can be millions. So one that was registered ahead came back, and `erase person` after `erase room` found none to carry.

**Fix.** A tombstone's key now begins with its room, so an erasure lists them. Over 1,000 are summed up in one entry, with their latest `joined_at`. A session that may be one of those is stored without its name. Once the model repeated such sessions too, it showed that a shard which is added after a restore lacked the tombstones, so that inherits them now.

**Tests.** `TestARestoreKnowsTheSessionsOfAnErasedRoomThatItsBackupLacks` and `TestNothingFromBeforeAnErasureIsReadableAfterIt`.

**Cost.** A room's erasure reads its tombstones once more, and takes up to ten entries of the list. After a restore, new sessions without `joined_at` can lose their names in a large room that was erased.

**What was left.** In such a room, the `left_at` of a session that was registered ahead stores it again without its name, if the backup lacks it. The restored cluster has the same logs and gets the same request if that session is new, and is registered only as it ends. Dropping both would lose an acknowledged registration, and only a list of every session could part them. `TestALeftAtAfterARestoreStoresNoSessionOfALargeErasedRoom` was marked as a known bug in 4.0.0.

## A list of every session

A large room's sessions are now [listed by fingerprints of 6 bytes](../erased-data-returns.md#a-large-room-after-a-restore). That test passes, and also stores the new session that was its twin. A sum is left only past two million, and in the logs of 4.0.0.
