# A straggler that met hung gateways was late

**Found by** the fault harness, and [left open](../margin.md) when the margin was added.

**How it showed.** A client came back at the end of its allowance, and lost 11 s at each gateway that hung. Two were enough to make it late and overturn a final, and under an allowance of 48 s one was.

**Cause.** The margin was fixed, so that no failure would delay a room that has no session on the failed gateway.

**The conflict.** Take two rooms with one silent session each. One client has crashed, and the other waits at a hung gateway that has never heard of it. Every log and every live process holds the same of both. So either the first room is delayed by a gateway that it has no session on, or the second gets a final that is overturned. A right answer comes first, and `TestEachHungGatewayDelaysARoomThatIsOwedAReportByOneMargin` has the price.

**Fix.** The nodes knock at the port of a gateway that has stopped signalling, as a client would. The margin is 12 s for each that neither answers nor refuses. That keeps the delay to where it buys something. A gateway that is killed, stopped, full or merely cut off adds nothing, nor does a single hung one at the default allowance. Rooms that are owed no report are never delayed, and the five minutes still hold, as the time counts against the lapse.

**What failed.** At first the count was remembered for 12 s. Two of the wide model's 200 seeds then had a late client: the first of three gateways came back while it was still waiting at the others. A count is now remembered for 12 s per gateway.

I also gave the whole 12 s at any allowance. At 3 s that made the wait five times as long, and failed `TestAGatewaysFailureDelaysOnlyTheRoomsOfItsSessions`, which holds the other side of the conflict. A gateway then added at most twice the allowance, which left a straggler late under an allowance of 6 s. But a client loses the same time whatever its allowance is. `TestAStragglerWithATinyAllowanceThatMeetsAHungGatewayIsNotLate` shows that.

I then gave the whole 12 s above an allowance of 3 s, and nothing below, as that much may run before any fault is noticed. An independent test showed that this is no reason where the hang was noticed long before: at 3 s, a client that was up to date was late. Each gateway now adds 12 s at any allowance: `TestGatewaysThatHaveLongHungWidenTheMarginOfAnyAllowance`. The test of the other side now allows exactly that much while its edge hangs, and nothing once the edge is killed. That is looser, so its old demand stayed as a test that was expected to fail, until P47 took that caveat.

A margin that is always long enough [is worse](../right-before-quick.md#a-straggler-at-a-hung-gateway).

**Tests.** `TestAStragglerThatMeetsTwoHungGatewaysIsNotLate`, `TestAStragglerWithAShortAllowanceThatMeetsAHungGatewayIsNotLate` and `TestHungGatewaysAddOnlyWhatAClientCanLoseAtThem` in `internal/cluster/shard`, and `TestEveryNodeLearnsHowManyGatewaysHang` in `internal/cluster/wayin`. The first two had only a silent client, which nothing could tell from one that is simply late. They now have the hung gateways too.

**Cost.** While gateways hang, a crashed client holds its room for 12 s more for each, whatever the allowance.

**Limits.** The margin allows for one try at each of up to eight gateways, for ten minutes from their last signal. A load balancer that keeps sending a client to the same hung gateway can still use it up.
