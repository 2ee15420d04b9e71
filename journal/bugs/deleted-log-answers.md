# Look-ups were answered off the record once both logs' file was deleted

**Found by** an independent test of the audit log.

**How it showed.** Both standard streams went to one file, which `gzip` then deleted. Verdicts and exports got 200, and no file had their entries.

**Cause.** The audit log noticed, and gave the entry to the process's log, which did not.

**Fix.** That has the same check, so the look-up gets 503.

**Test.** `TestNoEntryIsTakenWhenTheOneFileOfBothLogsIsDeleted`.

**Cost.** Such a process refuses look-ups until it is restarted.
