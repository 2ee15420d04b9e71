# A host with no reports was judged on the panel

**Found by** an independent test of verdicts.

**How it showed.** A host who sends from an encoder that cannot report got a verdict with `"panel": 32`.

**Cause.** The role was tested only for each of the person's reports.

**Fix.** If none of their sessions has a report, the roles of all count.

**Test.** `TestAHostWhoSendsNoReportsIsComparedWithEverybody`.

**Cost.** Such a ticket compares everybody, as any host's does.
