# A room that was silent for the allowance let go of its relay

Superseded by [a clock for each gateway](../gateway-clocks.md).

**How it showed.** An experiment had five calls fall silent for 77 s, with an allowance of 70 s. Their reports on a fault were 47 s late at most, and in time in their own rooms. A sixth call's verdict was `final` without them, and then `revised`.

**Cause.** A lane's claim on its relays lapsed one allowance after its last change. The room's watermark went on one allowance behind the clock, and the relay's jumped to the present.

**Fix.** From cluster version 4, the claim of a lane with a session that has neither ended nor left lasts 15 minutes longer.

**A second try.** An experiment showed that a client which crashed before it named a relay then held them all. So did a session that was registered hours ahead, for its room's relay. Only named relays are held for longer, and only for sessions that have joined.

**Not chosen.** To keep it for as long as the lane. A client that crashed is silent for good, so one would keep its relay an allowance behind for days, and every ended room would stay in the shard's claims.

**A third try.** A review showed that a room which came back after those 15 minutes was still late for its relay. A claim of 7 days mended that, but a replayed room with no last report then held its relay too.
Now a claim that lapses leaves one time on each relay that it held, which stays an allowance behind for the 26 hours in which a token may work. Past 4,096 such relays, one time stands for all.

An experiment also showed that any change to the lane ended the hold, such as a repeated registration or a host who went on reporting elsewhere. A lane with a silent session now lets go of none of its relays, as it does not know which was that session's.

An experiment on those fixes found two more. An end that came after the 15 minutes released nothing, so the times are now kept by lane, until a shard has over 4,096.
And a fresh `left_at` released the relay while the room still waited for the reports before it. `TestASilentSessionsEndReleasesItsRelayOnceNothingIsOwed` has both.

An experiment then overturned a final with a `left_at` that was given ahead, as a scheduled end, and with one given just before the 15 minutes ran out. A claim now has the latest `left_at` that is still ahead, and a lane with one leaves its relays deserted like any other, until that is overdue: `TestASessionWithALeftAtHoldsItsRelayWhileItsRoomWaits`.

**What the contract leaves late.** A session that has moved to another relay while it was silent does not hold the new one.

**Tests.** `TestASilentRoomHoldsItsRelayWhereItsOwnWatermarkIs`, `TestARoomThatIsSilentForLongStillHoldsItsRelay`, `TestASilentSessionHoldsItsRelayWhileItsRoomGoesOn` and `TestWhichRelaysAreHeldForADesertedRoom` in `internal/cluster/shard`. The first expected the hold to end after 16 minutes.

**Cost.** After a crash, verdicts that wait for its room's relays are final an allowance later, until its `left_at` or for 26 hours. At the peak every relay is that far behind anyway.
