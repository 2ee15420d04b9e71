# Where two promises conflict

In the cases on this page, the very same state calls for one answer by one promise, and for another by a second. A right answer comes before a quick one, so each is decided that way, and [the promises](../docs/promises.md) have that as a caveat.
Most have a test that runs the two histories side by side, and fails if what the service holds tells them apart. Each has a test of its caveat's bound. Those replaced tests that demanded the quick answer and were expected to fail.

Two conflicts that stood here were none. They were about [overloaded gateways](bugs/overload-holds-strangers.md), and the histories looked the same only because the log left out what the gateways knew.

## A straggler at a hung gateway

A client that waits at a hung gateway and one that has crashed leave the same log, byte for byte: `TestAStragglerAtHungGatewaysIsTheTwinOfACrashedClient`. The only trace of the first is in the kernel of the machine that hangs.
So the wait for a silent session must either grow during a hang, which delays rooms that have no session there, or be long at all times, or let the straggler be late.

I built the second, with a margin of 96 s for eight gateways. No hang then delays a room that has no session there. But every crashed client holds its room for 216 s in place of 132 with no fault at all, and the model breaks the bound of five minutes. Nobody gets a final sooner by it, so the margin still [grows only during a hang](bugs/hung-gateways.md).

Clients that try several gateways at once would need no such margin. I did not build that. It would do nothing for earlier clients or other people's, and a browser opens one WebSocket to a host at a time.

## A newcomer at a gateway that has failed

A session that has been registered and not yet heard may be waiting at a failed gateway, with no other to go to. Or its client may never come. Neither writes anything to a log. The first must not be late, and the second must not be delayed by a gateway that it is not on.

At first such sessions were awaited only at a gateway which said that it had lost the nodes. For a dead one the quick answer was kept, as every death of an edge would otherwise delay every room with a guest who does not turn up. That was the one case on this page in which the right answer lost. Now [they are awaited while any gateway is missing](bugs/newcomer-at-cut-off-gateway.md#dead-and-hung-gateways-and-sessions-that-are-registered-ahead), for up to a lapse.

A cut of under 90 s should also close no connection. But a straggler that connects as the cut begins is unknown to its shard, and the edge cannot tell whether the nodes' knocks will reach it. So it [is sent elsewhere](bugs/short-cut-closes-newcomers.md) once its allowance is nearly spent, as in `TestACutSendsElsewhereAStragglerThatConnectsAsItBegins`.

## The only edge has gone

If the last edge dies and nobody reports at a node, rooms that are owed reports wait for up to a day. The nodes could serve, so a final is due after five minutes. But clients that wait for an edge, and clients that have gone with it, send the nodes the same nothing.
A knock at the edge's port tells a dead edge from a hung one, but says nothing of its clients: `TestAnEdgeThatHasGoneForGoodIsTheTwinOfOneThatItsClientsAwait`.

With a wait of 110 s, the finals come in time. `TestEdgesAreAwaitedForADayAfterAnUpgrade` then fails, as the allowance runs through any longer outage. `TestTheAllowanceRunsADayAfterTheOnlyEdgeHasGoneForGood` has the bound.

One registration at an edge that then dies is the same case. On real processes, with an allowance of 5 s, that room was still provisional after a minute. One report at a node ended the wait, and was not late.

## A slow clock's bare backlog

Reports without exchanges that are dated five minutes ago may be timely ones from a slow clock, or late ones from a right clock. In the second case a verdict must read them, and be `revised`, as soon as they are acknowledged. The exchange that tells the two apart comes later, and beyond the 30 s that a verdict may read: `TestASlowClocksBareBacklogIsTheTwinOfOneThatIsLate`.
Nor does `joined_at` help, as a past stay that is registered without it joins after its reports too. Only the client can know, and [ours date such reports](bugs/unsynced-straggler.md).

## A shard has no usable copy

A final that reads other rooms needs every shard's votes, and gets 503 if they are out of reach. That is promised too, and it conflicts with the promise that a lost shard refuses only its own.
The other shards' logs are the same however the lost one voted: `TestTheShardsThatAreLeftCannotTellHowALostShardVoted`. Unlike the rest of this page, that follows from where votes are stored, and is no proof for every design.

I had the owner gather the votes before anybody asked. The gap of `TestAnOwnerNamesTheGapForAsLongAsAShardWithVotesHasNoUsableCopy` then closes, but is back after one notice of a late report, which voids what the owner holds. Its memory also holds only some ten minutes of the votes. A real cure is to store every vote on a second shard, which [was weighed before](owners-of-votes.md), and has not been built.

A late report gets 503 while the owner of its votes is down, though its own shard is well: `TestOnlyALateReportIsRefusedAndOnlyWhileItsOwnerIsDown`. An owner that is dead looks like one beyond a cut, which goes on giving finals. Those [omitted acknowledged reports](bugs/welcome-before-notice.md) when a Welcome confirmed them without the owner.

One common case is gone: a copy that is only seconds behind now gives [a provisional verdict](bugs/provisional-refused.md) on those seconds.

## A session changed relay just before the upgrade

Release 3 let a silent session hold only the relay that it had last named, and has served the other relays' watermarks. So the reports are behind that watermark before the upgrade begins. The upgrade holds it there for the rest of the allowance, which is all that it can do without taking it back: `TestTheUpgradeHoldsTheRelayOfASessionThatMovedUnheardWhereItFoundIt`.

If every session holds every relay from the upgrade on, those reports are not late. But the watermark then goes back by 12.5 s in `TestARelaysWatermarkThatTheTailHadReachedStaysThere`, and reports would change finals that were given without being counted as late. They would have been late without the upgrade too, and `revised` is the truthful answer.
