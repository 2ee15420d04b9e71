# After a restore, a token reported to another room

**How it showed.** A host was in two rooms with one session id and `joined_at`. After a restore they were registered in the other order, and the first room's token had its reports saved in the second.

**Cause.** A restored shard gives lane ids out again, and a token's check covered the session but not the room.

**Fix.** In a lane that is made from cluster version 3, the check also has a hash of the room. Every lane that a restored cluster makes is one. Older lanes keep their checks, so their tokens go on working.

**Test.** `TestATokenFromBeforeARestoreReportsToNoOtherRoom`, `TestTokensOfEitherVersionWorkAfterARestart`.

**Cost.** One flag in a lane's head. The token's layout is the same.
