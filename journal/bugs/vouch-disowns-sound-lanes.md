# A vouch deleted lanes on shards that had lost nothing

**Found by** an independent test of the fix for [orphaned lanes](vouch-orphans-lanes.md), before its release.

**How it showed.** One more node was paused during a vouch that gave data up. When its shards returned, the cluster deleted 10 of their lanes. With rooms of 36,000 it deleted two full ones.

**Cause.** The home listed the lanes of the shards that it had heard, and guessed the shards of those in between. After growth, or in a room with a panel, the guess was wrong. The true lane then found its number taken, and was disowned.

**Fix.** No lane is listed or disowned, and no lane number is given out, [until every shard is heard](../one-shard-goes-back.md#while-another-shard-is-down). A room that was made anew meanwhile takes its old lanes back.

**Test.** The seeded `TestTheLanesOfAnUnheardShardAreNeitherGivenUpNorDoubled`.

**Cost.** A room that is seen to lack lanes answers 503 until the other shard is back.

**Two more ways.** An independent test of this fix found that a home which was made anew could still pass for a later room's, so that the old lanes were deleted. A second vouch moved the time from which newcomers count, and a registration that was refused left an empty home. The shard now keeps the first such time until all are heard, and takes an empty new home for the room's own: `TestAHomeThatWasMadeAnewWhileAShardWasUnheardTakesItsLanesBack`. Nobody else has tested these two changes.
