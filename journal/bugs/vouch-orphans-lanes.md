# After a vouch, acknowledged reports were in no recording

**Found by** an independent test of what is kept and who may see it.

**How it showed.** A vouch took a room's home shard back, and its other shards lost nothing. 24 of 172 reports that got 200 afterwards were in no recording, and a renewal put sessions there twice.

**Cause.** Only the home lists a room's lanes and their sessions, and a further lane takes reports without asking it.

**Fix.** At the start of [each era](../one-shard-goes-back.md), a shard asks the others for its rooms' lanes, and lists them again. It makes the home again if that was lost.

**Test.** `TestAVouchThatTakesOneShardBackLeavesTheShardsAgreed`, the seeded `TestAHomeThatWentBackKeepsEachSessionOfTheOtherShardsInItsPlace`, and the fault harness's drill `rollback`.

**Cost.** See [the design](../one-shard-goes-back.md#cost).
