# The Go client's own holes can end its session

**Found by** an independent test of the clients. It is open.

**How it showed.** An app had every other report refused, as a track's sender was not yet known. After 2,048 refusals the cluster answered "too many gaps". The client took that for final: 5 reports that it had queued were not delivered, and every later one got `ErrRejected`. No acknowledged report was lost.

**Cause.** The client gives up a seq for each stretch of waking time that no report covers. The cluster counts each such hole twice towards its limit of 4,096.

**What was weighed.** The client could stop making holes near the limit. But time between two consecutive seqs is read as the device's sleep, which excuses a freeze, so that trades a loud failure for wrong verdicts. Counting a hole once only doubles the limit. A fix needs a report that can say "no data" without a hole.

**Test.** `TestAnAppWhoseReportsAreOftenRefusedStaysWithinTheLimitOfHoles` is expected to fail.
