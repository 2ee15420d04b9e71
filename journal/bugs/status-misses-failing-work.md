# Status was well while the archive, a seal or the audit log failed

**Found by** independent tests of operating, of storage and of auditing.

**How it showed.** `status` exited with 0 while old tickets, reports or erasures were being refused.

**Cause.** Work in the background told only a metric and the log of its failures.

**Fix.** Each copy keeps the outcome of its last seal, expiry, purge and round on the archive, and the audit log that of its last write. `status` names each failure once for a node, and exits with 1. The node stays ready, as it still serves. A later test found that stale keys were named, but left the exit code at 0. They count too now, and so does a directory without a leader.

**Tests.** `TestStatusNamesAnArchiveThatFails`, `TestStatusNamesAnAuditLogThatFails` and `TestStatusFailsWhileSomeWorkDoes`.

**Cost.** An alert on the exit code of `status` fires in more cases, also midway in a rotation of the cluster key.
