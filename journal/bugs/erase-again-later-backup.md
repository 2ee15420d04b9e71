# `erase again` repeated nothing once the regular backup had replaced its file

Superseded by [numbered erasures](../numbered-erasures.md).

**How it showed.** An experiment followed the runbook, and let the regular job write `backup.zip` again after the restore. The command found no erasure since that backup, and succeeded. The erased room and name were served.

**Cause.** It took a backup to lack only the erasures after its own time. One of a restored cluster also lacks those that have not been repeated yet.

**Fix.** Such a backup says from when a restore may have undone erasures, as far as anything of that time is still kept, and the command starts there. That also serves a cluster that is restored twice before the repeat.

**Test.** `TestABackupOfARestoredClusterSaysWhichErasuresItMayLack`.

**Cost.** The command then also repeats erasures that are in force, which changes nothing. A backup that release 3.0.0 took does not say.
