# A node that would not stop

**How it showed.** A shard's seal kept failing, and so much log had come that Apply waited for it. The node then never stopped.

**Cause.** Only `Close` ended the seal's retries, and the host closes a machine only once Apply has returned. `Close` in turn waited for a whole scrub or purge, which can take minutes.

**Fix.** The host interrupts the shard as soon as its group stops. That ends the retries, and a scrub, a purge and an expiry at their next step, Pebble's compaction included. A purge first gets 5 s to finish, so that a node which stays down keeps no erased bytes as a rule. The checkpoint records that a purge is owed, so it runs again after the start. The purge with which a copy ends its catching up stops too, and the next attempt resumes.

**Tests.** `TestANodeStopsWhileASealKeepsFailing`, `TestInterruptEndsTheWaitForASealThatKeepsFailing`, `TestLongWorkEndsWhenTheStoreStops`.

**Cost.** None.
