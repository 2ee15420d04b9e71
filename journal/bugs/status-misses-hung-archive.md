# `status` missed an archive that hung

**Found by** an independent test of the operator's tools.

**How it showed.** A mount hung, nothing was archived or erased there, and `status` exited with 0.

**Cause.** A failure was noted when a round ended, and a call to a file cannot be cancelled.

**Fix.** Each step of a round has a time by which it is due, and `status` names one that is overdue. That is 30 s for the reads with which a round begins, and 15 minutes for a transfer.

**Test.** `TestAnArchiveThatHangsIsNoticedBeforeItsRoundEnds`.

**Cost.** An archive that is merely that slow is named too.

**What is left.** The archive's gauges are still set only when a round ends.
