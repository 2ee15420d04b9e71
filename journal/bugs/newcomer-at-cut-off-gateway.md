# A newcomer whose only gateway had lost the nodes was late

**Found by** the fault harness, whose check `not-early` broke 154 times in one run with seed 7.

**How it showed.** A room whose clients know one edge was registered 0.2 s before that edge was cut off for 16 s, under an allowance of 8 s. Only one of its 24 sessions had delivered by then. The others got 503 throughout, and reports of theirs were late.

**Wrong guesses.** The machine was overloaded, and the clocks had just been [changed for overloaded gateways](overload-holds-strangers.md), so I suspected both. The record shows that neither mattered, and the scene repeats with no overload. Other runs pass because the room seldom begins at a cut.

**Cause.** A session goes by its gateway's clock only once the shard has heard that it is there. Before that it went by the shard's own, which runs while other gateways serve. A cut-off edge [sends such a client away](short-cut-closes-newcomers.md), which does not help one that has nowhere else to go.

**Fix.** The nodes already knock at a gateway that has stopped signalling, and one that has lost them says so in its answer. While one does, the sessions that no gateway has spoken for go by a clock that stands. It lapses as a gateway's does, so the five minutes hold.

**What failed.** An independent test found two gaps. A node that restarted during the cut was told only of ports that hang, and so ended the wait on the shards that it led. And an edge that restarted during its cut no longer said that it was cut off. Nodes now pass such ports on, and an edge says so once it has waited 3 s to join: `TestANodeThatStartsDuringACutLearnsOfIt` and `TestAnEdgeThatHasLongWaitedToJoinSaysThatItIsCutOff`.

**Tests.** `TestANewcomerAtAGatewayThatHasLostTheNodesIsNotLate` and the seeded `TestNewcomersThatStayWithCutOffGatewaysAreNotLateOnAnyCopy` in `internal/cluster/shard`, and `TestEveryNodeLearnsThatAGatewayHasLostThem` in `internal/cluster/wayin`.

**Cost.** During such a cut, any room with a session that was just registered and never comes waits up to two minutes longer: `TestACutOffGatewayDelaysNoRoomWithASessionThatNeverComes` is expected to fail. A shard's state has one more clock meanwhile.

**What is left.** The nodes need about 5 s to find the cut. A session that was registered over an allowance before it joins is not covered, as a lane that has been idle for so long is summed up on the shard's own clock: `TestANewcomerThatWasRegisteredLongAheadIsNotLateAtACutOffGateway` is expected to fail. Nor is a gateway that is dead or out of the nodes' reach, which [is a conflict of two promises](../right-before-quick.md#a-newcomer-at-a-gateway-that-has-failed).
