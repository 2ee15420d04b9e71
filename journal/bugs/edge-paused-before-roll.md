# An edge that paused just as a quick roll began was shut out

**Found by** an independent test of the fix for [paused edges](paused-edges-shut-out.md).

**How it showed.** An edge of 5.0.0 was paused, and three nodes were rolled in 2 s. The version rose, and the edge then refused every report.

**Cause.** A restarted node dropped the ports that it recalled as soon as an older node answered, and left them to that one. But a node tells of a port only once it has knocked in vain, and each was restarted before it had.

**Fix.** The restarted node keeps those ports until an older node answers that has had the time to knock, which is 4.5 s in a small cluster. Meanwhile it puts off its own knocks, so a goodbye that it slept through is still not taken for a hang.

**Test.** `TestAnOldEdgeThatPausesAsAQuickRollBeginsIsAwaited` in `internal/cluster/wayin`.

**Cost.** An edge that said goodbye while a node was down can hold the version for those seconds more.
