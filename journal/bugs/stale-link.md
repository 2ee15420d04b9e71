# A verdict named an incident that had ended 40 s before

**How it showed.** In an upgrade from 2.0.0 under the fault harness, tickets on a relay's second fault named the incident of its first.

**Cause.** Before cluster version 3 an open incident is stored without how far it was seen to go, and was taken to have no end. The likely reason that it stayed open so long: a monitor that takes over knew nothing of it, and judged weightier slices first.

**Fix.** Such an incident counts only for a lull from its start. Shards say which slices have a provisional incident, and a new monitor judges those at once.

**Tests.** `TestAVerdictNamesAnOpenIncidentOnlyAsFarAsItWasJudged`, `TestANewMonitorJudgesACaseWithAProvisionalIncidentAtOnce`.

**Cost.** Until the upgrade has ended, a verdict on the later part of an open incident does not name it.
