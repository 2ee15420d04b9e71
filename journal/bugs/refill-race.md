# A lane without blocks while they came back from the archive

**How it showed.** On a copy that was rebuilt or restored, a lane was now and then listed with no blocks and no error, so a verdict could be judged on part of a room.

**Cause.** A lane's blocks on the disk and its extents in the archive were read by two iterators. That order is safe while blocks leave the disk, and not while they come back.

**Fix.** One iterator reads both, for short lanes and long ones. A read that finds its block in neither place looks on the disk once more.

**Test.** `TestNoBlockIsMissedWhileItComesBackFromTheArchive`.

**Cost.** One more seek to list a lane in a store with no archive.
