# After a vouch, an erased lane stayed if its room had been used again

**Found by** an independent test of what is kept and who may see it.

**How it showed.** 20 of 160 erased sessions were served by the search for people, with their names.

**Cause.** A repeat that had only hashes stopped when it found a room that was made since, and so never looked for the earlier room's lanes.

**Fix.** The repeat of a room's erasure goes on. It spares the later room by itself, and sweeps the shards.

**Test.** `TestAVouchThatTakesOneShardBackLeavesTheShardsAgreed`.

**Cost.** One sweep for each such erasure.
