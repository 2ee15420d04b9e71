# One viewer's valid reports killed all three nodes

**Found by** an independent test of the write path.

**How it showed.** 180,000 reports of 25 bytes, whose times lay eleven minutes apart, took three nodes past 1 GiB, and again at each restart.

**Cause.** Each opened its own page of votes, sheet of marks and up to a dozen notes of trouble. The rate limit and the budget of unsealed memory both counted only its bytes.

**Fix.** See [what a report costs](../what-a-report-costs.md).

**Tests.** `TestOddReportsCountWithTheMemoryThatTheyTakeAndOneSessionsAreBounded`, which 13 of its first 24 seeds failed before, `TestReportsThatAreScatteredOverTimeHaveARateLimit` and `TestNoBacklogMeetsTheLimitOnScatteredReports`.
