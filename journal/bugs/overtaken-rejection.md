# Leaders stood again for a loss that had not happened

**Found by** [a run on three overloaded machines](../many-machines-5.md#the-answer-was-no), with no fault of a disk or of power.

**How it showed.** Leaders logged nine times that a follower had lost entries which it had acknowledged, and each time held an election. A link had always just been called broken.

**Cause.** An append is lost with a link, so the follower rejects the next. The gap is mended over another way, and the follower's ack gets to the leader before the rejection does. The leader took any rejection of an acknowledged index for a loss, which holds only if messages keep their order. The simulation reorders them, but counted no elections.
I have no trace of the messages in that run. The test below makes the same log line in this way.

**Options.**

| | |
| --- | --- |
| ignore such rejections, as Raft does | A follower that comes back with an old disk would never be filled again in that term |
| wait for a second one, some ticks later | A stalled link can deliver two |
| go by the heartbeat's flag for a commit that the follower cannot back | It is not set while the lost entries are uncommitted, and they may be unable to commit without that follower |
| **each answer to an append names the follower's run** | A copy loses entries only by a start or a salvage, and both begin a new run. So a rejection from the run that gave the ack is the older of the two |

The number goes in a field that such answers did not use, and that release 4.0.0 does not read. A follower of that release gives none, and is treated as before.

**Tests.** `TestARejectionThatWasOvertakenCostsNoElection` and `TestAFollowerThatHasLostWhatItAcknowledgedIsFilledAgain`.

**Cost.** Five bytes in each ack. The check never decided what is committed, so a mistake in it can only cost an election or leave a copy behind.
