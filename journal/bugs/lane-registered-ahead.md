# A session that was registered ahead held up its room's finals

**Found by** an independent test of final verdicts.

**How it showed.** A room's first lane was full, and one person was registered for a meeting in an hour. A healthy verdict took 143 s to become final, where 45 s are promised.

**Cause.** Every new lane stood still until its first report, or for a whole allowance. That is meant for a past room that is registered in several calls.

**Fix.** Once a room's watermark has begun to move, a further lane stands still only if its first session joined after that watermark and before the grace. Otherwise it waits just for what its sessions owe.

**Test.** `TestASessionThatOwesNothingHoldsNoRoomByOpeningALane` in `internal/cluster/shard`.

**Cost.** A registration that misses the grace can now be late in a new lane, as it is in any other.

## Again, by an empty lane of the panel

The same scene took 143 s again once rooms had [panels](../panel.md), while the test above passed. A room opens its panel's lane with the first session past its home lane, whether or not that session is picked. A ticket then found the lane absent and made it empty, and an empty lane stood still for a registration that might be on its way. Only a picked session, one in 32, ended that sooner than the allowance.

**Fix.** The ticket says that the lane is the panel's, and it then moves with its room. Opening it only for the first picked session would have put a mixed lane on another shard, which every probe of a keynote would read.

**Test.** `TestAnEmptyLaneOfThePanelHoldsNoWatermark` in `internal/server/node`.
