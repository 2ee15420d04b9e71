# The allowance ran on while one edge was cut off

The fix is superseded by [a clock for each gateway](../gateway-clocks.md).

**How it showed.** One of two edges was cut from the nodes for longer than the allowance. Its clients' reports were then late, and overturned finals: 1,424 with an allowance of 30 s, and 133 at the default.

**Cause.** A missing edge paused the allowance for 5 s, the time that clients need to move, and for longer only if most edges were missing. But an edge that is cut off keeps its clients for 90 s, and some have nowhere else to go.

**Fix.** The allowance is paused while any edge is silent with no goodbye, or says that it cannot reach the shard. A node cannot tell a dead edge from one that is cut off, so the pause ends after 10 minutes. An edge that says goodbye costs none.
An edge whose streams all fall silent also pauses it, while other gateways still hear theirs.

**Tests.** `TestReportsThatWaitAtOneOfTwoEdgesAreNotLate` in `test/cluster`, and `TestWhenTheAllowanceRuns` in `internal/ingest/presence`. That one's cases that had one edge's loss pause it "briefly" held the fault itself, and now hold the opposite.

**Cost.** An edge that dies and stays away keeps the rooms of crashed clients, and their relays, provisional for 10 minutes more. A cut that lasts longer than that and the allowance still makes reports late, and verdicts `revised`.

## Clients that are cut from a healthy edge

No rule can wait for these. Take two runs that are the same until time T. In the first, some clients lose power at T. In the second, the network drops all their packets from T until T + D.
No packet of theirs reaches any gateway from T to T + D in either run, and all else is alike. So the cluster's inputs, and its watermarks, are the same in both until T + D.

In the first run, the contract has those sessions hold the watermark for one allowance, and no longer. So in the second it passes them too, whenever D is longer.
A rule that waited for them would wait for every crashed client, which is a longer allowance. That is the operator's choice, `--lateness`. Their reports are saved as late, and the verdicts that they touch say `revised`.

A crowd that falls silent together is likelier to be a cut, but a hall that loses power gives the same packets. So only an edge that hears nobody at all pauses the allowance, until it closes its silent streams.
