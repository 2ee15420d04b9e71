# A relay's watermark did not wait for rooms that had not voted

Superseded by [a clock for each gateway](../gateway-clocks.md).

**How it showed.** Four rooms named the relay, listed no stream yet, and straggled well within the allowance. A fifth room's verdict was final at once, against its host, and was then revised.

**Cause.** A lane held a relay only through the pages of its votes. A session that had reported, but nothing that votes, held none.

**Fix.** Every report holds the relay that it names: a sender's, a waiting viewer's, a paused one's, a background tab's. One that names none holds all relays, as a session does until its first report is in.

**Not chosen.** To let every session that owes hold every relay. One crashed client would then keep all relays an allowance behind. So a straggler that has moved to another relay meanwhile can still be late there, as the contract allows.

**Tests.** `TestAStragglerHoldsItsRelayBeforeItsFirstVote` and `TestASessionThatSendsItsNewestFirstHoldsEveryRelay`, in `internal/cluster/shard`.

**Cost.** A comparison for each report that does not vote. Clients that never name a relay hold all relays while they owe. It needs cluster version 3.
