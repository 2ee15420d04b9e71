# A vouch undid sign-outs

**Found by** an independent test of what is kept and who may see it.

**How it showed.** 4 to 12 of 40 cookies that had been signed out read names again, though most shards had the record.

**Cause.** A sign-in's own shard has the last word, and it had gone back.

**Fix.** At the start of each era a shard copies the others' sign-outs, and it gives no answer on them until it has.

**Test.** `TestAVouchThatTakesOneShardBackLeavesTheShardsAgreed`.

**Cost.** See [the design](../one-shard-goes-back.md#cost).
