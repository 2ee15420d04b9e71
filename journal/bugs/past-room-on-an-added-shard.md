# A past room on an added shard left a final incident wrong

**How it showed.** An experiment grew a cluster, and then loaded healthy calls from the time of a relay's final incident. It stayed "3 of 3 viewers", where `diagnose --incidents` found none. On founding shards it was withdrawn.

**Cause.** Readers take an added shard's votes from before its beginning as late. Counting went only by the relay's watermark there, which is 0 until somebody starts it, and so left no note of a change.

**Fix.** From cluster version 4 such a vote leaves that note too.

**Test.** `TestAPastRoomOnAnAddedShardHasItsRelayJudgedAgain` in `internal/cluster/shard`.

**Cost.** None to speak of. An incident that an earlier release left so is mended as [the upgrade judges all again](incidents-across-new-rules.md): `TestAnUpgradeMendsAnIncidentThatAnAddedShardLeftWrong`.
