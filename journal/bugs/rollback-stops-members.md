# `helm rollback` stopped nodes that held copies

**Found by** an independent check of what the chart assumes.

**How it showed.** After growing from three nodes to five, a rollback to an earlier revision stopped two nodes at once, and half of the shards had no leader. Applying the output of `helm template`, as Argo CD does, did the same.

**Cause.** Only the chart's templates refused fewer replicas, and neither way renders them against the cluster.

**Fix.** An admission policy refuses to lower the set's replicas below the number of ready nodes, as a removed node is never ready. The set does not say which are ready, and `kubectl scale` passes it by, so a second policy keeps a surplus pod for as long as it is ready. Scaling to none is allowed.

**Test.** `TestNodesAreAddedAndRemovedWithoutARoll`, on a real API server.

**Cost.** Helm has rolled the edges back by the time that it reaches the set, since a revision's content cannot be judged as it is stored. The release is then `failed` until the next upgrade.

**What is left.** A member that is not ready at that moment is stopped. A rollback that passes to a revision of an earlier chart removes these policies.
