# A restore took its settings from old flags

**Found by** independent tests of operating a cluster and of erasure.

**How it showed.** An operator had set 3 days and 3 minutes. After a restore on the usual command lines, the cluster had the 7 days and 20 s of its founding.

**Cause.** The first settings preferred the nodes' flags to those that the data had.

**Fix.** Stored settings win, the lane size too. Only data of release 1.0.0, which stored none, still goes by flags. A flag can no longer lengthen the retention of an old backup, so what has expired by the backup's own retention goes when it is restored.

**Tests.** `TestARestoredClusterKeepsItsSettings`.

**Cost.** An operator who counted on the flags must run `settings` after the restore.
