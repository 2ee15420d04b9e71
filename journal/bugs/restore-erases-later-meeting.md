# A restore deleted the later meeting of a room that a false vouch had revived

**Found by** an independent test of vouches and backups.

**How it showed.** A false vouch brought erased rooms back, later meetings joined them, and a backup was taken before the absent node returned. Its restore repeated the erasures on the whole rooms, and lost 276 of 276 later reports.

**Cause.** Only for a backup from before 4.0.0 was an owed erasure thought to have been undone while the cluster went on.

**Fix.** Any erasure that is older than the backup and still owed to it was undone in that way, so it is [sifted](../sifting-by-the-slot.md) as it is in a running cluster.

**Test.** `TestARestoreKeepsTheLaterMeetingOfARoomThatAFalseVouchHadRevived`.
