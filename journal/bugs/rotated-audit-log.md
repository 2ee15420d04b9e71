# `erase again` missed the erasures in a rotated audit log

Superseded by [numbered erasures](../numbered-erasures.md).

**How it showed.** An experiment erased a room and a name, filled the audit log until it rotated, restored a backup and ran the runbook's command. It found no erasure and succeeded, and both were served again.

**Cause.** A rotated file has another name, which the runbook's pattern does not match.

**Fix.** The command also reads the files beside each log that it was rotated into since the backup. A second experiment showed that this missed them beside a log that had been gzipped, which is mended too.

**Not chosen.** Refusing a log that begins after the backup: a quiet process's does too.

**Test.** `TestEraseAgainReadsTheRotatedFilesOfALog`.

**Cost.** It reads up to 50 more files for each process.
