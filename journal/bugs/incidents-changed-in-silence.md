# Final incidents changed in an upgrade, and stayed final

**Found by** an independent test of the upgrade.

**How it showed.** Final incidents had other times or counts once the new rules had judged them, and their status was still `final`.

**Cause.** A judgement is `revised` only for late or erased evidence. It does not know what earlier rules made of the same reports.

**Fix.** From cluster version 8, the shard compares each judgement with what was final of the same fault. If the blame, times or counts differ, it is `revised`, and stays so.

**Test.** `TestAFinalIncidentThatOtherRulesChangeIsRevised`.

**Cost.** None.
