# A trial's audit logs passed for the cluster's

**Found by** an independent test of erasure.

**How it showed.** A restore took one of three logs, because a trial's logs came with it. An erased room was back.

**Cause.** Only the youngest cluster of the origin had to show a majority.

**Fix.** A trial [has an origin of its own](../trial-or-replacement.md). For a rehearsal that did not know that it was one, a younger cluster stands for an older only if that logged nothing after its founding.

**Tests.** `TestARehearsalsLogsDoNotStandForTheClusters` and `TestATrialsLogsCountForNothingEvenIfTheClusterLoggedNoMore`.

**Cost.** Some restores that went through on too few logs are now refused.
