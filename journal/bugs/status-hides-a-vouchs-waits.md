# `status` said nothing of the waits around a vouch

**Found by** an independent test of the fixes to vouches, and a review of them.

**How it showed.** `status` printed a `vouch` command that was then refused for five minutes. And it called a vouched node ready while its `/readyz` was 503, as that node still repeated erasures.

**Cause.** Each wait was added to the code that enforces it, and not to the node's account of itself.

**Fix.** A warning gives what is left of the first wait, and the second is the node's problem.

**Tests.** `TestStatusSaysThatAVouchedNodeStillRepeatsErasures`. The first wait [has since given way](stale-anchor.md#the-fix-the-operator-says-which-run-it-is) to a flag that `status` prints: `TestAVouchMustNameTheAbsentHolderAsStopped`.

**Cost.** None. `status` does not probe the absent node, so the warning also shows where a closed port will end the wait, and says so.
