# A backup left out the rooms behind a damaged index

**How it showed.** An experiment changed one byte in a pack's head. The cluster still answered on all its ten rooms, but every backup lacked them, said that the archive had lost them, and replaced the last whole one.
No damage to the bytes was needed: a pack that is lost within `--keep-local` is written again with zeros for an erased room's index, and a rebuilt copy then did the same.

**Cause.** Tickets find an extent by the catalog. A backup read the pack from its start, and stopped at the first section that failed its checksum. So did a rebuilt copy that was bringing the pack back to its disk.

**Fix.** Both go on at the catalog's offsets. `backup` keeps the file that it replaces if that lacks fewer parts.

**Tests.** `TestABackupHasWhatLiesBehindTheDamageInAPack` and `TestARebuiltCopyReadsAMendedPackPastAnErasedLane` in `internal/storage/history`, and `TestABackupThatLacksPartsKeepsTheOneThatHasThem`.

**Not chosen.** Writing the erased room's index again: no copy has its blocks' sizes any more.

**Cost.** A damaged pack is read twice, with one pass over the catalog's extents. A backup still takes each shard from one copy, and leaves out all of a room's part of a pack if one page of it is damaged.
