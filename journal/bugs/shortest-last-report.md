# A last report of a few milliseconds was late

What was left is superseded by [a clock for each gateway](../gateway-clocks.md).

**How it showed.** A review of [the fix for leavers](last-report-after-left-at.md) found it. A session was settled if `left_at` was at most 5 ms after its newest report's placed end.
So a held-up last report was late if it was shorter than 5 ms plus the amount by which that placement was too late, which can be 250 ms.

**Cause.** A well-placed end was taken as it stood, so that a replay whose crashed clients leave at their newest report's end would not wait out the allowance.

**Fix.** From cluster version 4 the reports must surely reach `left_at`: by their end less its error, or by their length from `joined_at`. The length is exact for a replay, whatever its exchanges say.

**What is left.** A `left_at` at the very millisecond of the placed end still settles the session, as the contract says that nothing is owed after it. A last report is then missed only if its length is exactly the placement's error.
Nothing tells that from a crash: without the exception, a crashed client that began to report 700 ms after `joined_at` was awaited for the whole allowance.
`TestALastReportAsLongAsThePlacementsErrorIsAwaited` shows it, and is expected to fail.

No rule serves both of these runs. In each, the newest saved report has a round trip of 240 ms and is placed at T, and the backend gives `left_at` T.

| run | the way there and back | the report really ends | then |
| --- | --- | --- | --- |
| 1 | 120 and 120 ms | at T | the client crashes. It has delivered everything up to `left_at` |
| 2 | 160 and 80 ms | 40 ms before T | a last report of 40 ms is held up for a minute |

An exchange does not show how its round trip was split, so the cluster gets the same bytes in both until that report comes. In run 1, P48 has `left_at` stop the wait. In run 2, P18 has the watermark wait.
The contract decides for run 1: in corrected time that last report lies wholly after `left_at`, when nothing is owed. It is saved as late, and the verdicts that read it say `revised`.

**Tests.** `TestASessionThatLeftOwesItsLastReport` in `internal/lane/ledger`, and `TestALastReportOfThreeMillisecondsIsNotLate` in `internal/cluster/shard`.

**Cost.** A crashed client whose `left_at` lies within the error of its newest report's end now holds its room for the allowance, as one with a later `left_at` does.
