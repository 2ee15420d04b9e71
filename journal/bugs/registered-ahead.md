# Sessions that were registered ahead held no relay

Superseded by [a clock for each gateway](../gateway-clocks.md).

**How it showed.** An experiment registered five calls 80 s before they began, with an allowance of 70 s. They delivered 60 s late. A sixth call's verdict was `final` without them, and then `revised`.

**Cause.** The hold of a session that has not reported was dated from its registration, and the claim of a lane that had been idle for the allowance was dropped.

**Fix.** From cluster version 3 a lane's claim lists when such sessions join. Each holds all relays for the allowance from then, and the claim is kept until the last has lapsed.

**Not chosen.** To keep only the first and the last of those times. One meeting next week would then keep every relay an allowance behind until it began.

**Test.** `TestASessionThatIsRegisteredAheadHoldsEveryRelayFromItsJoining` in `internal/cluster/shard`.

**Cost.** A pass over a changed lane's flags at each tick, and 9 bytes of a checkpoint for each time. A session that was registered before version 3 holds in this way once its lane next changes.
