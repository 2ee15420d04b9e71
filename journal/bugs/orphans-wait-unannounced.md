# An erased room waited for a hand-over of which nothing told

**Found by** an independent test of erasure.

**How it showed.** After a restore, a room was erased whose reports the old cluster had packed after the backup. `status` exited with 0, and the alert's metric was 0.

**Cause.** Both counted only what is in the catalog, which lacks such packs.

**Fix.** Once a shard has made an erasure since the backup, those packs count as unerased.

**Test.** `TestThePacksFromAfterTheBackupAreCountedUntilTheHandOver`.

**Cost.** One more listing in each round, until the hand-over. The erasure of a name raises the alert too.
