# A report's first placement stayed in its session's end

**How it showed.** An experiment gave a device a clock two days fast, and no exchange in its first report. The second report put the first in its place, but the session still ended two days on. A ticket in free text was read for the wrong day, unlike in `diagnose`, and the name outlived the retention.

**Cause.** The ledger's span of ends only ever grew, and its runs kept the times at which their reports had first been placed.

**Fix.** From cluster version 3 a session with waiting reports keeps the span of its others apart, and works out the whole anew when one moves. That span is stored in place of the whole, so the format is as it was. A move also corrects its run's start, end and reach, which had let a fast clock carry the frontier up to the present.

**Tests.** `TestAReportThatMovesLeavesItsFirstPlace` in `internal/lane`. `TestPlacementIgnoresArrivalOrder` now compares the ledgers too.

**Cost.** A pass over a session's waiting reports when one moves.

**Spans that were widened before.** A review found that they stayed so, as only their reports can tell. From cluster version 4, a shard's leader reads each lane of that age as it passes it to judge its incidents again, and puts the true spans in the log.
`TestASessionsEndThatRelease2WidenedIsPutRight`. An experiment found that a report which still waited kept its place when it moved later, so the command also has the span of the settled ones. Those lanes are read twice in that pass. A session that saves a report between the reading and the command keeps its span, as too narrow a one would hide reports from verdicts.
