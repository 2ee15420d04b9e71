# After a vouch, a new meeting met an erased one's tombstones

**Found by** an independent test of what is kept and who may see it.

**How it showed.** A new meeting under an erased room's id got 200, two thirds of its tokens were refused, and the room was 404.

**Cause.** A further lane's name has its home's id, which a shard that had gone back gave out again. The other shards still had that name's tombstone.

**Fix.** Lane ids skip ahead by the clock after a vouch or a restore. That also ends the last way for archived reports that a vouch gave up to escape being overwritten, which needed their lane's id to be used again.

**Test.** `TestAVouchThatTakesOneShardBackLeavesTheShardsAgreed`.

**Cost.** See [the design](../one-shard-goes-back.md#cost).
