# A `left_at` after a restore stores a name that an earlier release erased

**Found by** an independent test of upgrades and restores.

**How it showed.** A preview of 4.0.0 took a backup. A session was then registered ahead, and its name was erased. After the upgrade that backup was restored, and the session's `left_at` stored the name. Those releases did the same.

**Cause.** They logged an erasure's ids and time, and not [its sessions](restore-forgets-erased-sessions.md). This one's `joined_at` is after the erasure, so it looks new.

**What no fix can do.** Let the person instead join again after the erasure, and be registered only as they leave. The backup, the logs and the request are the same, and that name must be stored. The cluster's own tombstones could part the two, but are lost with it.

**Test.** `TestAnErasureThatAnEarlierReleaseLoggedCannotTellASessionThatWasAheadFromANewOne` plays both histories. It is an accepted limit. A backup that is taken after the upgrade has the tombstones.

**Cost.** None, as nothing was changed. For the same reason, [such a session of an erased room](old-erasure-voids-new-stay.md) is stored again without its name if the room's id is in use again.
