# A backup silently lacked what a shorter retention deleted while it ran

An independent test of the operator's tools shortened the retention during a whole backup. `backup` exited with 0, and the cluster restored from it had the old retention and answered 503 for the old rooms. That breaks P38.

**Cause.** A pack that had gone was excused if the live store had let it expire. But the snapshot has the retention of its cut.

**Fix.** It is excused only if that retention has outlived it too. Otherwise it counts as lost, so `backup` writes the rest, and exits with an error that says so.

To count every pack that expires would fail each long backup of a cluster whose retention has built up. Keeping the packs until they are copied would need the word of all three copies, since any of them deletes, and would let a stalled backup hold back a deletion that the operator has asked for.

**Test.** `TestABackupGivesNoPartOfWhatTheArchiveLacks`, in its case of a shorter retention.

**Cost.** None.
