# The webhook's pause is forgotten when the monitor moves

**Found by** an independent test of the connectors. It is open.

**How it showed.** A receiver answered 429 with `Retry-After: 3600`, or 410. A node stood still for 8 s, and the receiver got the post again some 10 s later.

**Cause.** The end of the pause is only in the memory of the monitor, which runs wherever shard 0 is led. No event is lost or reordered.

**What a fix needs.** The pause has to be stored in a shard. A restart is today the only way to end the day's pause after a 410, so an operator would need another.

**Test.** `TestAPauseOutlastsTheMonitorThatWasAskedForIt` is expected to fail.
