# A hand-over to the wrong cluster deleted a folder's packs

**Found by** an independent reading of a change to `hand-over`.

**How it showed.** Two clusters shared an archive, and `hand-over` named the unrelated one as the heir. It deleted every pack of the folder, which the true heir needed.

**Cause.** A cluster took up any folder that it was handed, and deleted the packs that it did not know.

**Fix.** It takes up only the folders of its own line of restores. A restored cluster notes its origin in the archive for that.

**Test.** `TestAFolderThatIsHandedToAnUnrelatedClusterKeepsItsPacks`.

**Cost.** One small object for each restored cluster.

**What failed, or is left.** A cluster that was restored from a backup from before 4.0.0 does not know its origin, and takes any cluster of that age for its own line.
