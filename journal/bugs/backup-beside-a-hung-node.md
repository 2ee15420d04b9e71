# A backup lost the news of late reports

**Found by** an independent test of operating a cluster.

**How it showed.** A node hung while a backup began. The restored cluster had all the reports, but an incident stayed final with 12 viewers compared, where `diagnose` found 24.

**Cause.** The shards were cut 10 s apart. In between, the monitor told shard 0 of the late reports, and dropped the note on their own shards. The backup had shard 0 from before, and the others from after. A note of trouble could be lost in the same way.

**Fix.** A frozen shard refuses all of a review but its lease, and the monitor brings it again. Keeping only the notes would have left the opposite case, in which an incident counts reports that the backup lacks. Debts to owners need nothing, as a restored owner holds no votes.

**Tests.** `TestANoteOfLateReportsStaysWhileABackupCutsTheShards`.

**Cost.** Incidents wait while a backup cuts the shards, for at most 30 s.
