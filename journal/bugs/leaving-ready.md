# A node was ready while its leaving voter was empty

The next restart, made by the runbook's rule, then stopped the shard.

**Cause.** A copy that the map no longer wanted was left out of readiness, though it votes until its successor does.

**Fix.** It counts until it no longer votes, or until it is whole and its successor votes too.

**Tests.** `TestANodeIsNotReadyWhileItsLeavingVoterIsEmpty`.

**Cost.** A draining node that restarts is ready later.
