# An export gave another digest once earlier reports had expired

**How it showed.** A laptop woke from a long sleep with no time exchange. Once its reports from before the sleep had expired, `diagnose` on the export placed the rest 20 s from where the cluster had. An export narrowed by `from` and `to` did the same.

**Cause.** A report with no exchange is placed by its neighbours. The cluster keeps the placement, and the export kept only the reports.

**Fix.** Where an export may lack some of a session's reports, those that a neighbour placed carry `placed_end` and `placed_err`. `diagnose` uses them only while a neighbour is missing, so joined exports still give the placement of the whole set.

**Tests.** `TestAnExportGivesTheSameDigestOnceEarlierReportsHaveExpired` and `TestANarrowedExportGivesTheSameDigest` in `internal/server/node`.

**Cost.** Two optional fields, which earlier releases ignore. An export of whole sessions is as it was.
