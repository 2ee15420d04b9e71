# A panic in a seal ended the node

**Cause.** Seals, purges, scrubs, snapshots and the archive's work run on goroutines of their own, and none recovered. Every copy seals the same reports, so all three nodes would end, and again at each start.

**Fix.** A panic in a seal or a purge becomes `panics.ErrBug`, which stops that copy and keeps its log. One in a scrub, a snapshot or the archive's work fails only that, as those leave the shard's state whole.

A seal that has failed now also stays busy. Apply could otherwise miss the failure, see the sealer idle and cut again, and that checkpoint would have let the log go without the failed one's reports.

**Tests.** `seal_failure_test.go` in `internal/cluster/shard`.

**Left.** A panic on one of Pebble's own goroutines cannot be caught, as Go recovers only on the goroutine that panics. Those compact keys as plain bytes, so no report can cause one.
