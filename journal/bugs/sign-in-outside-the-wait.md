# A signed-in agent's refusal took 2.3 s

**Found by** an independent test of sign-ins in an outage.

**How it showed.** With two of six nodes dead, a third of the signed-in agents got their 503 after 2.3 s. With the agent key it took 1.8 s.

**Cause.** If a sign-in's own shard is down, others answer for it after half a second. The ticket's wait began only then.

**Fix.** The time that it takes to admit a caller counts towards their ticket's wait.

**Test.** `TestTheCheckOfASignInCountsTowardsItsTicketsWait` in `internal/server/httpapi`.

**Cost.** Those agents' tickets have 1.3 s to be judged during such an outage.
