# A panic in Apply ended every node that held the shard

And it did so again at each start, as the entry was in the log.

**Cause.** Nothing recovered on the machine's goroutine.

**Fix.** A panic in applying, opening, fetching, restoring or closing a machine halts that copy alone (`multiraft/halt.go`), and so does an error that wraps `panics.ErrBug`, which a seal gives. The machine is taken from readers at once, and closed on a goroutine of its own, as it may have been left locked. The copy keeps its log and its vote, and tries again at growing pauses, by replay or from a peer that has got past the entry.

The node stays ready. Otherwise a load balancer would drop all three nodes, and a fixed release could not be rolled out one node at a time.

**Tests.** `TestAPanicInApplyStopsOnlyItsShardAndSkipsNothing` and the others in `membership/halt_test.go`.

**Cost.** If the panic left a lane locked, its readers and the close wait for ever, and the copy needs a restart, as `status` then says. Unlocking would show them a lane that is half changed. While one copy is halted alone, its log is not cut. A panic inside the Raft library still ends the process, by design: it means that a rule of consensus is broken, no command's content reaches that code, and a start asks the peers again.
