# A recording of a partly expired span got 200

**Found by** an independent test of the operator's tools.

**How it showed.** The export lacked a third of a meeting's reports and did not say so. `diagnose` on it gave a final `inconclusive`, where the cluster's final had been `viewer`.

**Cause.** The export asked the room from when it is kept, and ignored the answer.

**Fix.** A `from` before that time gets 404 `expired`. Without `from`, or with 0, the export has all that is left. If a session joined before that time, the session lines have `kept_from`, and `diagnose` refuses what the cluster refuses.

**Test.** `TestAnExportOfAPartlyExpiredSpanIsRefused`.

**Cost.** A program that asks with an expired `from` must now leave it out, and session lines have one more field.

**What failed.** A test of the fix found that `diagnose` then gave no incidents at all, and refused tickets near the expired time, as one case that read that time failed the rest. It now passes over such a case, as the monitor does: `TestAPartlyExpiredExportStillGivesItsIncidentsAndVerdicts`.

**Not chosen.** A line of a new type would break readers that know only sessions and reports.
