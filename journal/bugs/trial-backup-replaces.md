# A trial's backup replaced the running cluster's

**Found by** an independent test of the fixes to restores.

**How it showed.** A backup job still had the URL of a machine on which a trial ran, and overwrote the real file.

**Cause.** Any cluster that was restored from a file could replace it.

**Fix.** A trial cannot.

**Tests.** `TestABackupNeverReplacesAnotherClusters`.

**Cost.** A trial's backup needs a file of its own.
