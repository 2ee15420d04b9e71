# A replacement's erasures were dropped as a rehearsal's

**Found by** an independent test of the fixes to restores.

**How it showed.** A cluster was replaced at another site, where a room was erased. The old site came back and made an erasure too. A restore with all the logs brought the room back.

**Cause.** Our fix for [a trial's logs](trial-logs-pass-for-majority.md) dropped a younger cluster if the older erased something after its last statement. But a quiet cluster makes no statements, so that proves nothing.

**Fix.** The erasures of both are repeated. That includes those of a rehearsal which did not know that it was one, if its logs are given. The backup still has what they take.

**Tests.** `TestARehearsalsLogsDoNotStandForTheClusters`.

**Cost.** A restore that is given the logs of such a rehearsal repeats its erasures too.
