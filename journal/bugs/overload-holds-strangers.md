# Overloaded gateways held up rooms whose clients they did not refuse

**Found by** a comparison of the manual's promises with the contract.

**How it showed.** Two edges on slow links kept a crowd waiting for three minutes, under an allowance of 20 s. A client crashed at a third edge that was well, and its room stayed provisional for all the 168 s until the overload ended. So did the room of a client that crashed at a shard's only edge.

**Cause.** A shard could not tell its own overload from its gateways', nor whether a gateway had named all whom it refused. So it waited for everybody.

**Fix.** A gateway says whether it names every session that it keeps waiting, and the shard sees from the spacing of its ticks whether its own log is slow. While it is sure who waits, its own clock runs, and a session that goes unnamed for its allowance and a lapse is no longer awaited. The two rooms are now held for 25 s and 146 s, and no report of the crowd is late. A newcomer whose first reports take over 2 s to be saved is named too, as its allowance used to run until it was refused.

**Tests.** `TestTwoOverloadedGatewaysDelayNoRoomOfAThird`, `TestAFinalComesInTimeThoughItsShardsOnlyGatewayIsOverloaded` and `TestAnOverloadHoldsTheWatermarkForAnybodyWhoMayBeWaiting` in `internal/lane/watermark`. The first two now send the new condition. `TestAnOverloadedGatewayHoldsOnlyTheRoomsOfThoseWhomItRefuses` and `TestNothingIsLateBehindGatewaysThatRefuseByName` run real shards, and `TestASessionWhoseFirstReportsAreStuckOnTheWayIsNamed` a gateway.

**Cost.** A client that stays away from an overloaded gateway for its allowance and another minute can be taken for one that has crashed.

**What failed.** At first every session with a slow post was named. With 150 clients at an edge, the names never caught up, and that alone stopped the shard's clock. Only newcomers are named now: `TestSessionsThatPostAtASlowGatewayAreNotNamedForEachPost`.

## Gateways that cannot name their clients

A gateway cannot name its clients while its entries fail. The shard then waited for everybody, since any of them may be there: `TestAClientOfAQuietGatewayKeepsItsAllowanceWhileTheShardIsSlow`. With links that slow, the third edge's room was held for 97 s.

That delay is now an accepted one, but only within the five minutes. Writing the test of that bound showed that there was none: through ten minutes of such an overload, the room was held for all ten.

**Fix.** If the shard's ticks are prompt, it has refused no entry and some gateway serves, the wait is a doubt, and lapses. The hand that ends the wait for unnamed sessions runs then too, and bounds the shard's own clock. A session that is named every minute is still awaited without end. `TestGatewaysThatCannotNameWhomTheyRefuseDelayOtherRoomsByOneLapse` has all three, and `TestAShardThatMayBeOverloadedItselfAwaitsEverybody` the other side.

**What I rejected.** To let the clocks run at once, as they do beside gateways that name their clients, would make late whoever has just moved to one of the two.

**What is left.** A gateway with over 100 sessions still to name says the same as one whose entry the shard has refused, and that stops the clocks with no lapse. It names 400 a second on each shard, so that lasts only while more than that are newly kept waiting.

## The gap before the first tick

`TestAGatewaysFailureDelaysOnlyTheRoomsOfItsSessions` failed once in CI, with a final verdict while the person's edge hung. I first took it for a race in the test, whose allowance is cut to 3 s, but the gateway's clock had stood all along.

A slow tick was noted as a strain only from cluster version 7 on, and the first tick of that version set the version after it had looked at its own gap. If a gateway had been heard before that tick, the gap counted as a time in which the shard was well and in doubt, so the lapse ran through all of it. In a new shard that gap is all of history, and in an upgraded one it can be an outage. Sessions heard before it lost their gateway's clock, and their reports could be late.

The version is now set first. `TestAGapBeforeTheFirstTickOfRelease5UsesUpNoAllowance` has both cases.
