# An emptied copy stopped waiting for a peer that was leaving

A copy was wiped while the only other holder of some writes was down. When `--dead-after` passed, the shard went on without them, with no vouch.

**Cause.** With members that were out of date, the copy asked those that the map wanted. The dead copy had just moved to the map's leaving ones.

**Fix.** It asks every copy in the map, leaving or not.

**Tests.** `TestAnEmptiedCopyWaitsForAPeerThatIsLeaving`, `TestDeadAfterDoesNotEndTheWaitOfAnEmptiedCopy`.

**Cost.** The shard waits for the dead node or an operator, as it did before `--dead-after`.
