# `status` said "0 moving" before a removal had begun

**How it showed.** An experiment's script followed the runbook to shrink five nodes to three. The first `status` after each `member remove` had `0 moving`, so it stopped the node. Up to 8 of 20 shards were left without a leader.

**Cause.** Only planned moves were counted. The directory plans up to a second later, and not at all while it has no target.

**Fix.** A shard is moving from when a node of its is being drained or removed, by the latest map that any node has. It also counts while it has no leader, and the directory keeps the count above 0 until it has moved too.

**Also.** The code suggested that `member drain` after `member replace` stops all balancing, as the node keeps its heir and never leaves. It did. Only a node that is being removed now holds balancing up.

**Tests.** `TestAGroupMustMoveFromWhenItsNodeIsToBeEmptied` and `TestADrainAfterAReplaceStopsNoBalancing` in `internal/cluster/placement`, and `TestStatusCountsAllThatMustMove` in `cmd/freezeframe`.

**Cost.** None.
