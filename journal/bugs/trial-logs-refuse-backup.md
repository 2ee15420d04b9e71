# An earlier trial's logs made init refuse a good backup

**Found by** an independent test of access and auditing.

**How it showed.** With all the cluster's logs and those of a trial from before the backup, `init` said that none was the cluster's.

**Cause.** It judged only the youngest cluster in the logs, as in [the opposite case](trial-logs-pass-for-majority.md).

**Fix.** A cluster that was last heard before the backup is left out.

**Tests.** `TestAnEarlierRehearsalsLogsDoNotRefuseABackup`.

**Cost.** It changes no format and no protocol, and was not timed by itself.
