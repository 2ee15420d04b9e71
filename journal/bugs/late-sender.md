# A sender's late reports opened no incident

**How it showed.** A speaker's reports came after the allowance and showed the loss. `diagnose` had the incident, and the cluster never did.

**Cause.** A late report had only the slices judged again that already had an incident.

**Fix.** From cluster version 3 it reopens every slice that reads it. So does a report that is placed anew behind the watermark. Notes of changes are kept apart by 640 s, so that one stray timestamp does not reopen a week.

**Tests.** `TestASendersLateReportsOpenTheirIncident`, `TestLateReportsThatAreFarApartReopenOnlyTheirOwnSlices`.

**Cost.** About seven more judgements for each run of a room's late reports, and four for a relay's. They wait behind slices that show trouble.
