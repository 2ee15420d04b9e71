# A moved archive kept expired packs for ever

**How it showed.** An experiment moved an archive as the docs say, by copying it twice. A pack that expired between the two copies stayed in the new one, with a room that had been erased meanwhile.

**Cause.** A shard deletes only the packs in its catalog, and had forgotten that one.

**Fix.** The leader's hourly listing also deletes the packs of its own folder that have a number which the catalog has passed, if it reads them through and all their blocks have expired.

**Tests.** `TestAnExpiredPackThatComesBackIsDeleted` and `TestAForgottenNumberOfAPackThatHasNotExpiredIsLeftAlone` in `internal/storage/history`.

**Not chosen.** Going by the number alone: a copy may have learnt its numbers from another archive.

**Failed try.** It also deleted an expired pack that the copy had just left alone as another's, which `TestAnotherPackOfTheSameNumberIsLeftAlone` caught. The process now remembers those.

**A damaged one** cannot show its age, and stayed for ever. It now goes one retention after the leader first found it, which `TestADamagedPackThatComesBackIsDeletedAfterOneRetention` shows.

**In an inherited folder**, nothing looked for such packs. The same listing now covers each folder that has been handed over: `TestAnExpiredPackThatComesBackInAnInheritedFolderIsDeleted`.

**What remains.** That wait starts again when the leader restarts.
