# A move that was turned back to a dead node never ended

The target was drained just as Raft dropped the dead copy. The map then wanted that copy back, and Raft waited for it for ever.

**Cause.** The planner turned back without looking at the old copy, and never looked at a group that was turned back.

**Fix.** A move from a lost copy to a live one is finished. A group that is turned back and has a lost member takes the leaving copy again if that is live, and otherwise a new one.

**Tests.** `TestAMoveThatIsTurnedBackToADeadNodeStillEnds`, `TestAMoveEndsThoughBothOfItsNodesAreLost`.

**Cost.** A drained node may get a copy, which then moves on. Taking a new target waits for cluster version 3.
