# The overload trial saves too little (open)

**How it shows.** On an idle machine, `triple` saved 69% of its best earlier rate and `quarter` 64%, against a limit of 90%. Nothing was lost or wrong, and tickets and the recovery kept their limits.
Two runs of `both` on 8 cores of a busy machine also failed, on a small room's tickets and on false 503s. After [that fix](busy-is-not-out-of-reach.md), `both` passed on the idle one.

**Cause.** Not examined. 2.0.0 saved 52% in one run of `quarter`. Code between the releases saved 114 to 152% in two runs on a busy machine, where the earlier rate is lower.
So it is not known whether this release's fixes cost it.

**Fix.** None yet. The trial's limits, timing and workload are unchanged.

**Test.** `go run ./test/faults overload`. It measures speed, so it is not among the tests that are marked as expected to fail.
