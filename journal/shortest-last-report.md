# A last report of a few milliseconds was late

**How it showed.** A review of [the fix for leavers](last-report-after-left-at.md) found it. A session was settled if `left_at` was at most 5 ms after its newest report's placed end.
So a held-up last report was late if it was shorter than 5 ms plus the amount by which that placement was too late, which can be 250 ms.

**Cause.** A well-placed end was taken as it stood, so that a replay whose crashed clients leave at their newest report's end would not wait out the allowance.

**Fix.** From cluster version 4 the reports must surely reach `left_at`: by their end less its error, or by their length from `joined_at`. The length is exact for a replay, whatever its exchanges say.

**What is left.** A `left_at` at the very millisecond of the placed end still settles the session, as the contract says that nothing is owed after it. A last report is then missed only if its length is exactly the placement's error.
Nothing tells that from a crash: without the exception, a crashed client that began to report 700 ms after `joined_at` was awaited for the whole allowance.
`TestALastReportAsLongAsThePlacementsErrorIsAwaited` shows it, and is expected to fail.

**Tests.** `TestASessionThatLeftOwesItsLastReport` in `internal/lane/ledger`, and `TestALastReportOfThreeMillisecondsIsNotLate` in `internal/cluster/shard`.

**Cost.** A crashed client whose `left_at` lies within the error of its newest report's end now holds its room for the allowance, as one with a later `left_at` does.
