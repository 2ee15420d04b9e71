# After a false vouch, renewals doubled sessions

**Found by** an independent test of the fix for [orphaned lanes](vouch-orphans-lanes.md).

**How it showed.** A disk that had been rolled back was vouched for while another node was paused. The backend renewed its tokens. In the end 24 sessions and 14 reports were in the recordings twice.

**Cause.** The home served before it had heard every shard, and gave a second place to the sessions of the lanes that it had not heard of.

**Fix.** [Until all are heard](../one-shard-goes-back.md#while-another-shard-is-down), a home takes only the sessions that it knows, and those that joined after the vouch.

**Test.** `TestTheLanesOfAnUnheardShardAreNeitherGivenUpNorDoubled`, and `TestOnlyWhatAnUnheardShardMayHaveWaitsForIt` for what must go on.

**Cost.** While another shard is down after a vouch, true or false, other registrations get 503. That includes a new session without `joined_at`. At other times a registration does two more atomic loads.

**Registered ahead.** A session whose `joined_at` lay ahead at the vouch still passed for a newcomer. Now a newcomer must also be joining just then: at most 5 s ahead or five minutes ago, and with no `left_at` (`TestASessionThatWasRegisteredLongBeforeItJoinsKeepsItsPlaceOnAnUnheardShard`). So registering ahead waits too, while a shard is unheard. A repeat within those five minutes is byte for byte a newcomer's registration, and is still doubled.
