# A room that was silent for the allowance let go of its relay

**How it showed.** A tester had five calls fall silent for 77 s, with an allowance of 70 s. Their reports on a fault were 47 s late at most, and in time in their own rooms. A sixth call's verdict was `final` without them, and then `revised`.

**Cause.** A lane's claim on its relays lapsed one allowance after its last change. The room's watermark went on one allowance behind the clock, and the relay's jumped to the present.

**Fix.** From cluster version 4, the claim of a lane with a session that has neither ended nor left lasts 15 minutes longer.

**A second try.** A tester showed that a client which crashed before it named a relay then held them all. So did a session that was registered hours ahead, for its room's relay. Only named relays are held for longer, and only for sessions that have joined.

**Not chosen.** To keep it for as long as the lane. A client that crashed is silent for good, so one would keep its relay an allowance behind for days, and every ended room would stay in the shard's claims.

**Still open.** A room that comes back later than that is late for its relay: `TestARoomThatIsSilentForLongStillHoldsItsRelay` is expected to fail. A hold of 7 days mended it, but a replayed room with no last report then held its relay too.

**Test.** `TestASilentRoomHoldsItsRelayWhereItsOwnWatermarkIs` in `internal/cluster/shard`.

**Cost.** After a crash with no `left_at`, the relay stays an allowance behind for 15 minutes more. Those lanes' claims are kept and gone through for as long.
