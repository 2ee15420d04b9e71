# A panic in Apply ended every node that held the shard

And it did so again at each start, as the entry was in the log.

**Cause.** Nothing recovered on the machine's goroutine.

**Fix.** A panic in applying, opening, fetching, restoring or closing a machine halts that copy alone (`multiraft/halt.go`), and so does an error that wraps `panics.ErrBug`, which a seal gives. The machine is taken from readers at once, and closed on a goroutine of its own, as it may have been left locked. The copy keeps its log and its vote, and tries again at growing pauses, by replay or from a peer that has got past the entry.

A panic under a lane's lock first left its readers, and so the close, waiting for ever. Apply now gives those locks up, and a reader who gets one is refused, as the lane may be half changed.

The node stays ready. Otherwise a load balancer would drop all three nodes, and a fixed release could not be rolled out one node at a time.

**Tests.** `TestAPanicInApplyStopsOnlyItsShardAndSkipsNothing` and the others in `membership/halt_test.go` and `shard/halt_test.go`.

**Cost.** Any other lock that a panic leaves held needs a restart, as `status` then says. While one copy is halted alone, its log is not cut. A panic inside the Raft library still ends the process, by design: it means that a rule of consensus is broken, no command's content reaches that code, and a start asks the peers again.
