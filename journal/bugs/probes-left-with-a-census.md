# A storm's probes went to copies that had no rasters

**Found by** the profiles of the harder storm on 60,000, read for each node and each 10 s.

**How it showed.** With all nodes well, one to four slices of a run had a p99 of 0.4 to 1.3 s, and their neighbours about 0.1 s. In most of those, making windows took two to five times its usual CPU on all three nodes at once, and rasters were filled that the leaders already had.

**Cause.** A crowd's probes go to its leaders, and its censuses to any copy. But both could join one batch, which takes the copies of one of its rounds, and hands that order on to its tickets' later rounds.
Rounds share a batch only while others are under way. So the followers got probes just when the cores were fullest, and had to make a minute's windows and every raster first.

Two smaller ways led to a cold copy too. A leader that was late with one poll by 100 ms was passed over, even while it answered other calls.
And a failed leader's stand-in was picked by its address, so half the time the election moved the probes on to the third copy.

**Fix.** A batch has one kind of round. A leader is left only once it has answered nothing at all for 100 ms, or no poll for 500. Its stand-in is the copy that stands first for election.

**Test.** `TestAKeynotesProbesNeverLeaveWithACensusForItsCopies`, `TestAHugeRoomLeavesItsUsualCopyOnlyIfThatFailsOrIsFarBehind` and `TestACrowdsProbesGoToTheLeadersOrToThoseWhoWillFollowThem`.

**Cost.** None was measured. [The entry on where tickets are heard](../where-tickets-are-heard.md) has the gain.
