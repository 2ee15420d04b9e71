# Somebody who joined during an outage overturned the finals just after it

Superseded by [a clock for each gateway](../gateway-clocks.md).

**How it showed.** An experiment killed all nodes for 45 s. The backend retried a registration every 5 s, and the room's clients their posts every second. In 10 of 10 rooms a ticket went `final`, and then `revised`.

**Cause.** An outage paused only the allowance. Once the sessions that a lane knew had sent their backlog, its watermark crossed the whole outage, and the registration that had been refused was late.

**Fix.** From cluster version 3, a gap between a shard's ticks keeps all its watermarks, the relays' too, at the gap's start for as long again, up to 30 s or the allowance. Where the shard ran and only the way to it was shut, a lane that was owed reports and got nothing stands still in the same way from its first change.

**Not chosen.** To hold every watermark during any pause. One dead edge pauses the allowance for 10 minutes, and no verdict would be final meanwhile. [Cluster version 4](refused-registration.md) covers the registrations that are refused while the shard runs.

**Tests.** `TestARegistrationThatAnOutageHeldUpIsNotLate` and `TestARoomThatStillReportsIsNotHeldByAPause` in `internal/cluster/shard`, and `TestOutagesNeitherTurnTheHorizonBackNorStopIt` in `internal/lane/watermark`.

**Cost.** Verdicts on an outage's own time are final up to 30 s later. Those on later times wait that long anyway.
