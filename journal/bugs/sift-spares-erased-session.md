# A repeated erasure spared a session that it had named

**Found by** two independent tests, of vouching and of restores.

**How it showed.** A false vouch lost a session's registration and its room's erasure, and the backend registered the session again. If it had no `joined_at`, or one after the erasure, it was still served with its name once the erasure was repeated, and after a restore: 3 of 6 rooms.

**Cause.** [Sifting](../sifting-by-the-slot.md) went by times alone, and both of that session's times were later than the erasure.

**Fix.** A repeat gives every shard the erasure's tombstones first, so each lane now asks them of every later session, by the lookup that screens a registration. A stored session gave no `joined_at` if that equals the time of its registration. After a vouch, one that gives the very same millisecond is stored as registered one earlier, so a new stay with an erased one's ids is kept.

**Test.** `TestARepeatedErasureTakesTheSessionsThatItNamedThoughTheyWereRegisteredAgain` and `TestSiftingTellsAnUndatedRepeatFromAStayThatJoinsAsItIsRegistered`.

**Cost.** A sifting looks up two keys for each later session. A room whose only later sessions were undated repeats is left empty, and not removed. A stay that 5.0.0 registered in the millisecond of its `joined_at`, with both ids of an erased one, passes for a repeat.

**Left.** If the room itself was made in the lost entries and a repeated registration makes it again, `EraseUndoneRoom` takes it for a later room and spares it. That has been read, and not run.
