# A backup replaced a link or a pipe

**How it showed.** An experiment gave `backup` a link to another disk, and a link to a pipe. It succeeded, with a regular file in the link's place. The target stayed stale, and the pipe's reader got nothing.

**Cause.** The finished file is renamed over the name, and the check of what may be replaced passed anything of size 0.

**Fix.** Links are followed, also to a file that is not there yet. Anything but a regular file is refused. `ask --out` had the same fault, and has the same fix.

**Tests.** `TestABackupReplacesNoLinkOrPipe` in `cmd/freezeframe`, and `TestAnAnsweredSheetGoesThroughALink` in `test/cluster`.

**Not chosen.** Streaming to a pipe. A backup is read back before it counts as whole.
