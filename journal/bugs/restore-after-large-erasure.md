# A restored cluster served nothing if a very large room had been erased since the backup

**Found by** an independent test of the limits.

**How it showed.** With 750,000 erased sessions, the restored cluster served no room after two minutes, and with a million not after seven.

**Cause.** The repeat failed as [the erasure itself did](large-room-not-erased.md), and each try began by giving every shard all the fingerprints again. A shard sorted a whole group of them again for each entry of the log.

**Fix.** Each command of fingerprints is a step that is done once. They are put in order first, and a shard rewrites a group once for each command. The same restore served after 29 s and 119 core-seconds, on a machine with other work.

**Test.** `TestThePagesOfARoomHaveEachSessionOnceAndARestoreWritesThemOnce` counts the bytes that are written.
