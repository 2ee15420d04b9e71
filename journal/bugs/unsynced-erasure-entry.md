# A power cut could take an erasure's audit entry

Superseded by [numbered erasures](../numbered-erasures.md).

**How it showed.** A review. The entry was written and never synced, and `erase again` knows of an erasure only by it.

**Fix.** The entry of an erasure that succeeded is synced, with the file's name, before the answer leaves. That also holds for standard output, if it is a file.
The wait ends after 3 s, and the entry then goes to the process's log as well. Further erasures wait 50 ms each until one has been written.
Two more ways to lose one were of the same kind. lumberjack removed a rotated file before its compressed copy was on disk, so the log now compresses its own.
And an entry that followed a line torn by a crash could not be read, so opening the log ends that line.

**Tests.** `TestAnErasuresEntryOutlastsAPowerCut`, `TestAStalledDiskHoldsUpOneErasureAndLosesNone` and `TestALogIsTakenUpWhereACrashLeftIt`. No power was cut: the first uses a writer that forgets what is not synced.

**Cost.** An erasure waits for a sync of the file and of each directory above it. Other entries are as before.
