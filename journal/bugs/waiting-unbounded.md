# One session kept 76,000 reports waiting

**How it showed.** A session opened 4,000 holes and continued each run with reports that had no exchanges. All of them waited, each dearer to apply than the last.

**The cause.** Past 8,192 waiting reports a session may only continue its runs, and nothing counted the reports that waited after that.

**The fix.** From cluster version 3, a report without exchanges is refused once its session has 9,216 waiting, or 262,144 tracks in them. The lowest missing `seq` is always taken, so a client that sends in order gets on.

**Tests.** `TestOneSessionsWaitingReportsAreBounded`, `TestFewerWideReportsMayWait`, `TestAnEarlierVersionsLogKeepsAllItsWaitingReports`.

**Cost.** It changes what Apply does, so a cluster has no such bound until its upgrade has ended. Without that wait, a copy would refuse reports that 2.0.0 has acknowledged.
