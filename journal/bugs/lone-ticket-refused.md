# A lone ticket was refused for overload

**How it showed.** `TestVerdictsDependOnTheReportsAlone/lanes_of_3` got a 429 under the race detector on a busy machine. On two cores beside four busy loops it did so at once.

**Cause.** A question may wait a second for a place in a node's queue, and that was counted for each lane. A ticket on 30 lanes queues them all together, and on two cores one room has one place. So its last lanes were refused for waiting behind its first, with no other ticket about.

**Fix.** Once one lane of a request has had a place, the others are not refused for waiting. The ticket's own deadline still holds.

The tests' nodes run in one process and share that queue, so there a call can also wait behind another node's or another test's. That refusal is true, and the test now asks again after one. It compares the same digests and coverage.

**Test.** `TestARequestIsRefusedForOthersWorkAndNotForItsOwn` in `internal/cluster/fanout`.

**Cost.** In an overload, a request that has begun is finished.
