# A newcomer whose only gateway had lost the nodes was late

**Found by** the fault harness, whose check `not-early` broke 154 times in one run with seed 7.

**How it showed.** A room whose clients know one edge was registered 0.2 s before that edge was cut off for 16 s, under an allowance of 8 s. Only one of its 24 sessions had delivered by then. The others got 503 throughout, and reports of theirs were late.

**Wrong guesses.** The machine was overloaded, and the clocks had just been [changed for overloaded gateways](overload-holds-strangers.md), so I suspected both. The record shows that neither mattered, and the scene repeats with no overload. Other runs pass because the room seldom begins at a cut.

**Cause.** A session goes by its gateway's clock only once the shard has heard that it is there. Before that it went by the shard's own, which runs while other gateways serve. A cut-off edge [sends such a client away](short-cut-closes-newcomers.md), which does not help one that has nowhere else to go.

**Fix.** The nodes already knock at a gateway that has stopped signalling, and one that has lost them says so in its answer. While one does, the sessions that no gateway has spoken for go by a clock that stands. It lapses as a gateway's does, so the five minutes hold.

**What failed.** An independent test found two gaps. A node that restarted during the cut was told only of ports that hang, and so ended the wait on the shards that it led. And an edge that restarted during its cut no longer said that it was cut off. Nodes now pass such ports on, and an edge says so once it has waited 3 s to join: `TestANodeThatStartsDuringACutLearnsOfIt` and `TestAnEdgeThatHasLongWaitedToJoinSaysThatItIsCutOff`.

**Tests.** `TestANewcomerAtAGatewayThatHasLostTheNodesIsNotLate` and the seeded `TestNewcomersThatStayWithFailedGatewaysAreNotLateOnAnyCopy` in `internal/cluster/shard`, and `TestEveryNodeLearnsThatAGatewayHasLostThem` in `internal/cluster/wayin`.

## Dead and hung gateways, and sessions that are registered ahead

The first fix left two cases, since a session that never comes [leaves the same log](../right-before-quick.md#a-newcomer-at-a-gateway-that-has-failed), and its room was promised no delay. That promise now yields, within the five minutes.

**Any missing gateway stops the clock.** The shard's log shows a silent gateway after 3 s, but only one that has clients of that shard. The nodes' knocks cover the rest, and now also tell of a port that refuses: `TestANewcomerWhoseOnlyGatewayDoesNotAnswerIsNotLate` and `TestANewcomerAtAFailedGatewayThatItsShardNeverHeardIsNotLate`. A node that starts learns of such ports from the others. One that ran does not, or a single node that had missed a goodbye would have them all wait.

**A session stays on that clock until an allowance after it joins**, and no longer after its registration: `TestANewcomerThatWasRegisteredLongAheadIsNotLateAtACutOffGateway`. The hard part was the three sums that stand for idle lanes, which all went by the shard's own clock.

| option | why, or why not |
| --- | --- |
| a lane is not idle until its last session has joined | Each meeting that is registered hours ahead would be asked every second |
| all idle lanes go by the newcomers' clock | Every crashed client would delay the relays while any gateway is missing |
| the same, but only while some idle lane has a session yet to join | Chosen for the relays. It takes one stored time. A further lane with such a session does not come to rest, as one with a `left_at` ahead already did not |

**The upgrade.** All of this begins with a shard's first tick of cluster version 7, and the second part only for sessions that are registered after it. A lane that came to rest earlier may have served a watermark by the shard's own clock. The leader tells of a dead gateway only from then on, since a copy of 4.0.0 would drop that word and differ later.

On real processes with an allowance of 5 s, an edge was dead for 30 s as three clients joined. With two nodes of this release and one of 4.0.0, all three said that 54 of 75 reports were late. After the roll none was, nor when the clients were registered 20 s ahead, and no watermark went back.

**Cost.** For ten minutes after a gateway fails, or until it is back, a room with a session that never comes is held for 252 s in place of 132, and so are the relays: `TestAMissingGatewayAddsOneLapseToTheWaitForASessionThatNeverComes`. A shard's state has one more clock meanwhile.

**What is left.** A failure takes 3 to 5 s to find. A gateway that was stopped in good order was not missing until [a later fix](edge-says-goodbye.md).
