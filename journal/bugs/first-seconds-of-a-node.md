# The allowance ran in a new node's first seconds, whatever went wrong

Superseded by [a clock for each gateway](../gateway-clocks.md).

**How it showed.** A search for flaky tests found it. `TestReportsThatWaitAtOneOfTwoEdgesAreNotLate` failed twice, with a final verdict while an edge was stopped, and then 60 late reports.

**Cause.** For 5 s after its start a node pauses the allowance as `starting`, before it looks for any other reason. On its first run it skips that pause, and so it skipped the others too.
Up to 5 s of the allowance could pass with an edge missing. The test has an allowance of 3 s, and failed when it stopped its edge soon enough.

**Fix.** A first run skips only `starting`.

**Test.** `TestAFirstRunWaitsOnlyForAGatewayInTrouble` in `internal/ingest/presence`.

**Cost.** None.
