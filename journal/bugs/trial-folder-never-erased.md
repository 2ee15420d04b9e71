# An erased room stayed in a trial's folder of the archive

**Found by** an independent test of access and auditing.

**How it showed.** A restore was tried with the same `--archive`, and thrown away. A room that was erased afterwards was still in the archive, and no metric showed it.

**Cause.** The trial archived the backup's reports again, in a folder that no other cluster knew.

**Fix.** [A trial](../trial-or-replacement.md) only reads the archive. So it keeps all of a whole backup on its disks, where the restore has put it anyway.

**Tests.** `TestATrialLeavesNothingInTheArchive`.

**Cost.** A trial frees no disk by archiving.
